// Runs the real TableUpdate over the shop workload's tables for several layouts, counts the page bytes written, and
// times reads of the result. It needs up to 12 GiB of memory. journal/table-layout.md has the results.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <list>
#include <map>
#include <numeric>

#include "engine/core/reads.h"
#include "engine/table/table_update.h"
#include "measurement.h"
#include "support/page_environment.h"
#include "tools/load_generator/dataset.h"

namespace fstore::experiment {
namespace {

using bench::KeyNumber;
using bench::TableNumber;

constexpr size_t kCacheBytes = 2 * kGiB;
constexpr uint32_t kRecentRowCount = 100;
constexpr int kReadPassCount = 12;

struct Workload {
  std::string_view name;
  uint32_t merchant_count;
  size_t data_size;
  size_t writes_per_checkpoint;
  size_t warmup_checkpoint_count;
  size_t measured_checkpoint_count;
  size_t read_count = 20'000;
};

// "small" is an eighth of the shop workload: the same mean table size and writes per table. "medium" has tables of 1
// to 18 MiB, and "large" of 11 to 90 MiB. "smoke" only shows that the program works.
constexpr std::array<Workload, 4> kWorkloads = {{{"small", 250, 256 * kMiB, 1250, 200, 200},
                                                 {"medium", 8, 256 * kMiB, 400, 400, 800},
                                                 {"large", 2, 512 * kMiB, 200, 800, 2000},
                                                 {"smoke", 2, kMiB, 20, 2, 20, 100}}};

std::string format_key(KeyNumber key) { return fmt::format("{:012}", key); }

class LayoutBenchmark final : public PageSink {
 public:
  LayoutBenchmark(const Workload& workload, bool is_scattered, const TableLayout& layout)
      : workload_(workload),
        options_{.merchant_count = workload.merchant_count,
                 .data_size = workload.data_size,
                 .scattered_write_percent = is_scattered ? 100.0 : 0.0,
                 .schema_change_rate = 0},
        layout_(layout),
        value_bytes_(options_.max_value_size, 'v') {}

  void measure_writes() {
    for (TableNumber table = 0; table < dataset_.get_table_count(); ++table) {
      std::vector<KeyNumber> keys(dataset_.get_row_count(table));
      std::iota(keys.begin(), keys.end(), 0);
      update_table(table, std::move(keys));
    }
    write_checkpoints(workload_.warmup_checkpoint_count);
    log_bytes_ = written_bytes_ = 0;
    write_time_ = measure_cpu_time([&] { write_checkpoints(workload_.measured_checkpoint_count); });
    // Frees most obsolete pages. A page is charged for its header and its allocation's rounding too.
    pages_.cache.set_capacity_bytes(live_bytes_ * 3 / 2 + kMiB);
    pages_.reclaimer.collect();
  }

  // One pass with new keys. The fastest pass counts.
  void measure_reads() {
    get_time_ = std::min(get_time_, measure_read_pass(&LayoutBenchmark::get_row));
    scan_time_ = std::min(scan_time_, measure_read_pass(&LayoutBenchmark::scan_rows));
  }

  void print_measurements() const {
    const size_t write_count = workload_.measured_checkpoint_count * workload_.writes_per_checkpoint;
    fmt::print("| {} | {} | {} | {} | {} | {:.1f} | {:.1f} | {} | {} |\n", workload_.name,
               options_.scattered_write_percent > 0 ? "scattered" : "shop", layout_.page_bytes / kKiB,
               layout_.max_run_count, layout_.merge_threshold_bytes / kKiB,
               static_cast<double>(written_bytes_) / static_cast<double>(log_bytes_),
               static_cast<double>(write_time_ / 1us) / static_cast<double>(write_count), get_time_.count(),
               scan_time_.count());
  }

  PageReference write_page(std::string_view bytes, PageLifetime /*lifetime*/) override {
    const PageKey key{next_page_id_++, compute_hash(bytes)};
    pages_.cache.insert_page(CachedPage::create(key, bytes), PageCache::Admission::kProtected);
    written_bytes_ += bytes.size();
    live_bytes_ += bytes.size();
    return {.key = key, .length = static_cast<uint32_t>(bytes.size())};
  }
  void release_page(const PageReference& reference) override {
    pages_.cache.mark_obsolete(reference.key);
    live_bytes_ -= reference.length;
  }

 private:
  TableNumber draw_table(bool is_uniform) {
    const uint32_t merchant = is_uniform ? static_cast<uint32_t>(random_.draw_below(dataset_.get_merchant_count()))
                                         : dataset_.draw_merchant(random_, {}, history::Traffic::kShop);
    return bench::Dataset::draw_table(random_, merchant);
  }

  KeyNumber draw_written_key(TableNumber table) {
    const uint32_t row_count = dataset_.get_row_count(table);
    const double percent = options_.scattered_write_percent > 0 ? 100 : random_.draw_fraction() * 100;
    if (percent < options_.append_percent) {
      dataset_.set_row_count(table, row_count + 1);
      return row_count;
    }
    const bool is_recent = percent < options_.append_percent + options_.recent_write_percent;
    return row_count - 1 - random_.draw_below(is_recent ? std::min(row_count, kRecentRowCount) : row_count);
  }

  void write_checkpoints(size_t checkpoint_count) {
    for (size_t count = 0; count < checkpoint_count; ++count) {
      std::map<TableNumber, std::vector<KeyNumber>> keys_by_table;
      for (size_t index = 0; index < workload_.writes_per_checkpoint; ++index) {
        const TableNumber table = draw_table(options_.scattered_write_percent > 0);
        keys_by_table[table].push_back(draw_written_key(table));
      }
      for (auto& [table, keys] : keys_by_table) update_table(table, std::move(keys));
      pages_.reclaimer.collect();
    }
  }

  void update_table(TableNumber table, std::vector<KeyNumber> keys) {
    std::ranges::sort(keys);
    std::vector<std::string> key_texts;
    std::ranges::transform(keys, std::back_inserter(key_texts), format_key);
    std::vector<Row> rows;
    SegmentBuilder segment;
    for (const std::string& key : key_texts) {
      const size_t value_size =
          options_.min_value_size + random_.draw_below(options_.max_value_size - options_.min_value_size + 1);
      const Row row{key, {value_bytes_.data(), value_size}};
      segment.add_record({{OperationType::kPutRow, table, row.key, row.value}});
      if (rows.empty() || rows.back().key != key) rows.push_back(row);
    }
    log_bytes_ += segment.get_byte_count();

    const TableHandle* handle = snapshot_.handles.find(table);
    PageLoader loader(pages_.fetcher, PageLoader::Mode::kBackground);
    TableUpdate update(handle != nullptr ? handle->descriptor : TableDescriptor(), std::move(rows), layout_, loader);
    FSTORE_CHECK(update.load_inputs());
    snapshot_.handles.insert_or_assign(table, new TableHandle(update.write_pages(*this)));
  }

  // Returns the time per read.
  Duration measure_read_pass(void (LayoutBenchmark::*read)(TableNumber, KeyNumber, PageLoader&)) {
    std::vector<std::pair<TableNumber, KeyNumber>> targets(workload_.read_count);
    for (auto& [table, key] : targets) {
      table = draw_table(false);
      key = random_.draw_with_percent(options_.recent_read_percent) ? dataset_.draw_recent_key(random_, table)
                                                                    : dataset_.draw_popular_key(random_, table, {});
    }
    const ReadSection section(pages_.reader);
    PageLoader loader(pages_.fetcher, PageLoader::Mode::kReader);
    const Duration time = measure_cpu_time([&] {
      for (const auto& [table, key] : targets) (this->*read)(table, key, loader);
    });
    return time / workload_.read_count;
  }

  void get_row(TableNumber table, KeyNumber key, PageLoader& loader) {
    const ValueLookup lookup = get_row_value(snapshot_, table, format_key(key), loader);
    FSTORE_CHECK(!lookup.is_missing_page && lookup.value);
    reply_.assign(lookup.value.value_or(""));
  }

  void scan_rows(TableNumber table, KeyNumber key, PageLoader& loader) {
    reply_.clear();
    size_t row_count = 0;
    TableScan scan(table, {format_key(key)}, Direction::kForward, options_.scan_row_count);
    scan.run_slice(snapshot_, loader, kMiB, [&](std::string_view row_key, std::string_view value) {
      reply_.append(row_key).append(value);
      ++row_count;
    });
    FSTORE_CHECK(row_count == std::min<size_t>(options_.scan_row_count, dataset_.get_row_count(table) - key));
  }

  const Workload& workload_;
  const bench::Options options_;
  const TableLayout layout_;
  const std::string value_bytes_;
  bench::Dataset dataset_{options_};
  bench::Random random_{1, 0};
  PageEnvironment pages_{kCacheBytes};
  Snapshot snapshot_;
  std::string reply_;
  uint64_t next_page_id_ = 1;
  size_t log_bytes_ = 0;
  size_t written_bytes_ = 0;
  size_t live_bytes_ = 0;
  Duration write_time_{};
  Duration get_time_ = Duration::max();
  Duration scan_time_ = Duration::max();
};

// The default layout, and then each parameter varied by itself.
std::vector<TableLayout> list_layouts() {
  std::vector<TableLayout> layouts(1);
  const auto vary_parameter = [&](uint32_t TableLayout::* parameter, std::initializer_list<uint32_t> values) {
    for (const uint32_t value : values) {
      if (value != TableLayout().*parameter) layouts.emplace_back().*parameter = value;
    }
  };
  vary_parameter(&TableLayout::merge_threshold_bytes, {0, 256 * kKiB, kMiB, 4 * kMiB});
  vary_parameter(&TableLayout::max_run_count, {1, 2, 4, 8});
  vary_parameter(&TableLayout::page_bytes, {4 * kKiB, 8 * kKiB, 16 * kKiB, 32 * kKiB});
  return layouts;
}

void run_benchmarks(const Workload& workload) {
  fmt::print(
      "| Tables | Writes | Page, KiB | Runs | Threshold, KiB | Page bytes per log byte | CPU per write, us | Get, ns "
      "| Scan, ns |\n| --- | --- | --- | --- | --- | --- | --- | --- | --- |\n");
  for (const bool is_scattered : {false, true}) {
    // All layouts stay in memory and are read alternately, so that a noisy machine affects them alike.
    std::list<LayoutBenchmark> benchmarks;
    for (const TableLayout& layout : list_layouts()) {
      benchmarks.emplace_back(workload, is_scattered, layout).measure_writes();
    }
    for (int pass = 0; pass < kReadPassCount; ++pass)
      std::ranges::for_each(benchmarks, &LayoutBenchmark::measure_reads);
    std::ranges::for_each(benchmarks, &LayoutBenchmark::print_measurements);
  }
}

}  // namespace
}  // namespace fstore::experiment

int main(int argc, char** argv) {
  std::string name;
  CLI::App app("Compares table layouts by the bytes that checkpoints write and by the time of reads.");
  app.add_option("workload", name)->required()->check(CLI::IsMember({"small", "medium", "large", "smoke"}));
  CLI11_PARSE(app, argc, argv);
  for (const auto& workload : fstore::experiment::kWorkloads) {
    if (workload.name == name) fstore::experiment::run_benchmarks(workload);
  }
}
