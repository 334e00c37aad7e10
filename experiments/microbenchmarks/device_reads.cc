// Counts a follower's device reads under the shop workload, in virtual time. The trees, lookups, memory cache and
// warming are the product's; the disk is a map in memory. journal/memory-tiers.md has the results.
//
// The defaults are an eighth of the SSD workload: the same tables, reads and writes per merchant.
#include <absl/container/btree_map.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "admin/bulk_load/tree_builder.h"
#include "engine/adoption/checkpoint_warmer.h"
#include "engine/adoption/row_updater.h"
#include "engine/core/reads.h"
#include "engine/table/table_update.h"
#include "measurement.h"
#include "storage/format/page_compression.h"
#include "support/page_environment.h"
#include "tools/load_generator/dataset.h"
#include "tools/load_generator/values.h"

namespace fstore::experiment {
namespace {

using bench::KeyNumber;
using bench::TableNumber;

constexpr TableLayout kLayout;
constexpr int kStepsPerSecond = 50;

struct Settings {
  bench::Options workload;
  size_t cache_mib = 109;
  size_t aging_seconds = 600;
  size_t measured_seconds = 300;
  size_t report_seconds = 60;
  bool has_random_keys = false;
  bool has_shared_cache = false;
};

void set_peak_rates(bench::Options& workload) {
  workload.read_rate = 10'000;
  workload.write_rate = 6250;
  workload.scattered_write_percent = 50;
  workload.append_percent = 55;
  workload.recent_write_percent = 45;
}

// Holds the live pages, and counts the reads that a disk cache would issue for them.
class CountingDisk final : public CacheSource, public RangeReader, public PageSink {
 public:
  PageReference write_page(std::string_view bytes, PageLifetime lifetime) override {
    const StoredPage stored = encode_page(bytes, buffer_);
    const auto length = static_cast<uint32_t>(stored.bytes.size());
    auto& [pack, offset] = pack_ends_.at(static_cast<size_t>(lifetime));
    if (offset == 0 || offset + length > kMaxPackBytes) std::tie(pack, offset) = std::pair(++pack_count_, 0);
    const PageKey key{next_page_id_++, compute_hash(bytes)};
    pages_.emplace(Location(pack, offset), stored.bytes);
    changes_.updated.push_back({key, pack, std::exchange(offset, offset + length), length, stored.saved_bytes});
    return changes_.updated.back();
  }
  void release_page(const PageReference& reference) override {
    changes_.obsolete.push_back(reference.key);
    released_pages_.emplace_back(reference.pack, reference.offset);
  }
  TablePages take_changes(TableId table) {
    changes_.table = table;
    return std::exchange(changes_, {});
  }
  void finish_checkpoint() {
    pack_ends_ = {};
    for (const Location& location : std::exchange(released_pages_, {})) pages_.erase(location);
  }

  [[nodiscard]] PagePointer load_page(const PageReference& reference) const {
    return CachedPage::decode(reference, pages_.at(Location(reference.pack, reference.offset)),
                              CachedPage::Lifetime::kTransient)
        .value();
  }
  [[nodiscard]] PageTier get_tier() const override { return PageTier::kDisk; }
  [[nodiscard]] bool has_page(const PageReference& /*reference*/) const override { return true; }
  void add_readers(PackId /*pack*/, Priority /*priority*/, RangeReaders& readers) override { readers.push_back(this); }
  [[nodiscard]] std::optional<Duration> estimate_latency(TimePoint /*now*/) const override { return 100us; }
  // No read is cancelled, because all finish before virtual time advances.
  void start_read(RangeRead& read) override {
    ++(read.request->priority == Priority::kBackground ? warming_read_count : client_read_count);
    Executor::get_current().post([this, &read] {
      const auto [offset, length] = read.range;
      range_bytes_.resize(std::max<size_t>(range_bytes_.size(), length));
      for (auto page = pages_.find(Location(read.pack, offset));
           page != pages_.end() && page->first < Location(read.pack, offset + length); ++page) {
        std::ranges::copy(page->second, &range_bytes_[page->first.second - offset]);
      }
      FSTORE_CHECK(!read.finish_read(RangeOutcome::kStoredBytes, {range_bytes_.data(), length}, get_current_time()));
    });
  }

  size_t client_read_count = 0;
  size_t warming_read_count = 0;

 private:
  using Location = std::pair<PackId, uint64_t>;  // With the offset.

  absl::btree_map<Location, std::string> pages_;
  std::vector<Location> released_pages_;
  std::string range_bytes_;
  std::array<std::pair<PackId, uint32_t>, 2> pack_ends_{};  // By PageLifetime.
  PackId pack_count_ = 0;
  uint64_t next_page_id_ = uint64_t{1} << 60;
  TablePages changes_;
  std::string buffer_;
};

class FollowerModel {
 public:
  explicit FollowerModel(const Settings& settings) : settings_(settings) {
    snapshot_.memtables.push_back(memtable_);
    TreeBuilder builder(disk_);
    for (TableNumber table = 0; table < dataset_.get_table_count(); ++table) {
      const uint32_t row_count = next_keys_.emplace_back(dataset_.get_row_count(table));
      for (KeyNumber key = 0; key < row_count; ++key) builder.add_row({format_key(key), values_.generate_value(table)});
      snapshot_.handles.insert_or_assign(get_table_id(table), new TableHandle({builder.finish_tree()}));
      disk_.take_changes(table);
    }
    for (size_t second = 0; second < settings.aging_seconds; ++second) {
      write_rows(static_cast<size_t>(workload_.write_rate));
      adopt_checkpoint();
    }
  }

  void run_reads() {
    cache_.emplace(settings_.cache_mib * kMiB, primary_.reclaimer);
    cache_->set_database_bytes(workload_.data_size);
    fetcher_.emplace(primary_.executor, primary_.executor, primary_.store, *cache_, std::vector<CacheSource*>{&disk_});
    fmt::print("| Second | Device reads per read | Of scans | Of warming | CPU, µs per read | Of adoption |\n");
    for (size_t second = 1; second <= settings_.measured_seconds; ++second) {
      for (int step = 0; step < kStepsPerSecond; ++step) {
        write_rows(static_cast<size_t>(workload_.write_rate) / kStepsPerSecond);
        read_time_ += measure_cpu_time([&] {
          primary_.scheduler.run_task(primary_.executor, serve_reads(std::chrono::seconds(second - 1)));
          primary_.scheduler.run_for(Duration(1s) / kStepsPerSecond);
          primary_.reclaimer.collect();
        });
      }
      adopt_checkpoint();
      if (second % settings_.report_seconds == 0) print_interval(second);
    }
  }

 private:
  static TableId get_table_id(TableNumber table) { return table + 1; }

  // A random key keeps the order of the numbers in its first 8 digits, as UUIDs do once they are sorted.
  [[nodiscard]] std::string format_key(KeyNumber key) const {
    if (!settings_.has_random_keys) return fmt::format("{:012}", key);
    bench::Random random(key, 0);
    return fmt::format("{:08x}-{:04x}-{:04x}-{:04x}-{:012x}", key << 10 | random() >> 54, random() >> 48,
                       random() >> 48, random() >> 48, random() >> 16);
  }

  uint32_t draw_merchant() { return dataset_.draw_merchant(random_, elapsed_, history::Traffic::kShop); }

  void write_rows(size_t row_count) {
    for (size_t count = 0; count < row_count; ++count) {
      const bool is_scattered = random_.draw_with_percent(workload_.scattered_write_percent);
      const auto merchant =
          is_scattered ? static_cast<uint32_t>(random_.draw_below(dataset_.get_merchant_count())) : draw_merchant();
      const history::Row row = dataset_.draw_row_write(random_, merchant, next_keys_, is_scattered).row;
      const SharedBytes value = share_bytes(std::string(values_.generate_value(row.table)));
      memtable_->retain_segment(value);
      memtable_->add_row({OperationType::kPutRow, get_table_id(row.table), format_key(row.key), *value},
                         ++snapshot_.point.position);
      dataset_.set_row_count(row.table, next_keys_[row.table]);
    }
  }

  // Freezes the current memtable, and adopts the checkpoint of the previous one.
  void adopt_checkpoint() {
    ++snapshot_.point.next_slot.sequence;
    std::exchange(memtable_, std::make_shared<Memtable>())->freeze(snapshot_.point);
    snapshot_.memtables.insert(snapshot_.memtables.begin(), memtable_);
    if (snapshot_.memtables.size() < 3) return;
    Manifest manifest{{snapshot_.checkpoint.id + 1, snapshot_.memtables.back()->get_end()}};
    PageList pages{kLayout};
    std::vector<TableId> tables = snapshot_.memtables.back()->get_written_tables();
    std::ranges::sort(tables);
    for (const TableId table : tables) {
      manifest.tables.push_back({table, {}, update_table(table)});
      pages.tables.push_back(disk_.take_changes(table));
    }
    if (cache_) {
      adoption_time_ +=
          measure_cpu_time([&] { primary_.scheduler.run_task(primary_.executor, warm_checkpoint(manifest, pages)); });
    }
    for (CatalogEntry& entry : manifest.tables) {
      const ReadHistory& reads = snapshot_.handles.find(entry.id)->reads;
      snapshot_.handles.insert_or_assign(entry.id, new TableHandle(std::move(entry.descriptor), reads));
    }
    snapshot_.checkpoint = manifest.checkpoint;
    snapshot_.memtables.pop_back();
    disk_.finish_checkpoint();
  }

  TableDescriptor update_table(TableId table) {
    PageLoader loader(primary_.fetcher, PageLoader::Mode::kBackground);
    TableUpdate update(snapshot_.handles.find(table)->descriptor, snapshot_.memtables.back()->collect_rows(table),
                       kLayout, loader);
    while (!update.load_inputs()) {
      for (const PageReference& reference : loader.take_missing_pages()) loader.pin_page(disk_.load_page(reference));
    }
    return update.write_pages(disk_);
  }

  Task<> warm_checkpoint(const Manifest& manifest, const PageList& pages) {
    CheckpointWarmer warmer(snapshot_, *fetcher_, settings_.has_shared_cache ? PageTier::kPeer : PageTier::kDisk);
    Catalog changes{.checkpoint = snapshot_.checkpoint};
    co_await warmer.rebuild_pages(changes, manifest, pages, {});
    changes.apply_manifest(manifest);
    FSTORE_CHECK(co_await warmer.fetch_remaining_pages(changes, kNoDeadline));
    co_await update_cached_rows(snapshot_, manifest.checkpoint, *cache_, {});
    co_await warmer.mark_replaced_pages_obsolete({});
  }

  Task<> serve_reads(Duration elapsed) {
    elapsed_ = elapsed;
    for (size_t count = 0; count < static_cast<size_t>(workload_.read_rate) / kStepsPerSecond; ++count) {
      const double percent = random_.draw_fraction() * 100 - workload_.scan_percent;
      if (percent < 0) {
        co_await scan_rows(draw_merchant());
      } else {
        co_await get_rows(draw_merchant(), percent < workload_.multi_get_percent ? workload_.multi_get_key_count : 1);
      }
    }
  }

  [[nodiscard]] TableTrees resolve_trees(TableId table) const {
    const TableHandle& handle = *snapshot_.handles.find(table);
    handle.reads.record_read(snapshot_.checkpoint.id);
    return get_table_trees(handle.descriptor);
  }

  Task<> get_rows(uint32_t merchant, size_t row_count) {
    std::vector<std::string> keys(row_count);
    std::vector<RowQuery> queries;
    for (std::string& key : keys) {
      const history::Row row = dataset_.draw_read_row(random_, bench::Dataset::draw_table(random_, merchant), elapsed_);
      const TableId table = get_table_id(row.table);
      key = format_key(row.key);
      queries.push_back({{table, resolve_trees(table)}, HashedKey(key)});
    }
    PageLoader loader(*fetcher_, PageLoader::Mode::kReader);
    loader.prefer_rows();
    for (std::span<RowQuery> remaining = queries; !remaining.empty();) {
      if (loader.has_missing_pages()) FSTORE_CHECK(co_await loader.fetch_missing_pages());
      const ReadSection section(primary_.reader);
      get_row_values(snapshot_, remaining, loader);
      for (; !remaining.empty() && !remaining.front().result.is_missing_page; remaining = remaining.subspan(1)) {
        FSTORE_CHECK(remaining.front().result.value.value_or("").size() >= workload_.min_value_size);
      }
    }
  }

  Task<> scan_rows(uint32_t merchant) {
    const TableNumber table = bench::Dataset::draw_table(random_, merchant);
    const bool is_reverse = random_.draw_with_percent(workload_.recent_read_percent);
    TableScan scan(get_table_id(table),
                   {is_reverse ? "" : format_key(dataset_.draw_popular_key(random_, table, elapsed_))},
                   is_reverse ? Direction::kReverse : Direction::kForward, workload_.scan_row_count);
    PageLoader loader(*fetcher_, PageLoader::Mode::kReader);
    const size_t earlier_count = disk_.client_read_count;
    for (auto progress = TableScan::Progress::kBudgetExhausted; progress != TableScan::Progress::kFinished;) {
      if (loader.has_missing_pages()) FSTORE_CHECK(co_await loader.fetch_missing_pages());
      const ReadSection section(primary_.reader);
      progress = scan.run_slice(snapshot_, resolve_trees(get_table_id(table)), loader, kMiB,
                                [](std::string_view, std::string_view) {});
    }
    scan_read_count_ += disk_.client_read_count - earlier_count;
  }

  void print_interval(size_t second) {
    const double read_count = workload_.read_rate * static_cast<double>(settings_.report_seconds);
    const auto divide = [&](auto count) { return static_cast<double>(count) / read_count; };
    fmt::print("| {} | {:.3f} | {:.3f} | {:.3f} | {:.1f} | {:.1f} |\n", second,
               divide(disk_.client_read_count + disk_.warming_read_count), divide(scan_read_count_),
               divide(disk_.warming_read_count), divide((read_time_ + adoption_time_) / 1us),
               divide(adoption_time_ / 1us));
    disk_.client_read_count = disk_.warming_read_count = scan_read_count_ = 0;
    read_time_ = adoption_time_ = {};
  }

  const Settings& settings_;
  const bench::Options& workload_ = settings_.workload;
  bench::Dataset dataset_{workload_};
  bench::ValueGenerator values_{workload_};
  bench::Random random_{1, 0};
  std::vector<uint32_t> next_keys_;
  Duration elapsed_{};
  CountingDisk disk_;
  PageEnvironment primary_;
  std::optional<PageCache> cache_;
  std::optional<PageFetcher> fetcher_;
  std::shared_ptr<Memtable> memtable_ = std::make_shared<Memtable>();
  Snapshot snapshot_;
  size_t scan_read_count_ = 0;
  Duration read_time_{};
  Duration adoption_time_{};
};

}  // namespace
}  // namespace fstore::experiment

int main(int argc, char** argv) try {
  using fstore::bench::ValueFormat;
  fstore::experiment::Settings settings;
  fstore::bench::Options& workload = settings.workload;
  workload.merchant_count = 250;
  workload.read_rate = 5000;
  workload.write_rate = 1250;
  workload.seed = 1;
  size_t data_mib = 1536;
  size_t hot_set_seconds = 0;
  bool has_random_values = false;
  CLI::App app("Counts the device reads of a follower under the shop workload");
  app.option_defaults()->always_capture_default();
  app.add_option("--merchants", workload.merchant_count);
  app.add_option("--data-mib", data_mib);
  app.add_option("--cache-mib", settings.cache_mib, "The capacity of the cache, not the memory limit");
  app.add_option("--read-rate", workload.read_rate);
  app.add_option("--write-rate", workload.write_rate);
  app.add_flag_callback(
      "--peak", [&] { fstore::experiment::set_peak_rates(workload); }, "An eighth of the peak workload");
  app.add_option("--aging-seconds", settings.aging_seconds, "Writes before the follower starts");
  app.add_option("--seconds", settings.measured_seconds);
  app.add_option("--report-seconds", settings.report_seconds)->check(CLI::PositiveNumber);
  app.add_option("--hot-set-seconds", hot_set_seconds, "Move the hot set this often; 0 is never");
  app.add_flag("--random-values", has_random_values);
  app.add_flag("--random-keys", settings.has_random_keys);
  app.add_flag("--shared-cache", settings.has_shared_cache, "Rebuild new pages, like a node that owns only some packs");
  CLI11_PARSE(app, argc, argv);
  workload.data_size = data_mib * fstore::kMiB;
  workload.hot_set_period = std::chrono::seconds(hot_set_seconds);
  workload.value_format = has_random_values ? ValueFormat::kRandom : ValueFormat::kJson;
  fstore::experiment::FollowerModel(settings).run_reads();
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return EXIT_FAILURE;
}
