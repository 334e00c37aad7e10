// Times both phases of adoption on the real Engine, with cold CPU caches. journal/adoption.md has the results.
#include <fmt/core.h>
#include <jemalloc/jemalloc.h>

#include <CLI/CLI.hpp>

#include "cluster/checkpoint/catalog_tables.h"
#include "engine/core/engine.h"
#include "measurement.h"
#include "runtime/base/event_loop.h"
#include "tools/load_generator/random.h"

// Sanitizer builds are not linked with jemalloc.
#pragma weak mallctl

namespace fstore::experiment {
namespace {

constexpr size_t kTablesPerMerchant = 8;
constexpr size_t kCacheLineBytes = 64;

struct Options {
  size_t adoption_count = 500;
  size_t max_table_count = 1'000'000;
  size_t eviction_mib = 64;
};

// The bytes that this thread has allocated and not freed, rounded up to size classes. 0 without jemalloc.
uint64_t get_live_bytes() {
  const auto read_counter = [](const char* name) {
    uint64_t value = 0;
    size_t size = sizeof value;
    if (&mallctl != nullptr) mallctl(name, &value, &size, nullptr, 0);
    return value;
  };
  return read_counter("thread.allocated") - read_counter("thread.deallocated");
}

std::string format_table_name(size_t index) {
  return fmt::format("merchant:{:07}:table{}", index / kTablesPerMerchant, index % kTablesPerMerchant);
}

// A base and two runs, which differ from those of any other `version`.
CatalogEntry make_entry(TableId table, size_t index, uint64_t version) {
  const Tree tree{.row_count = version};
  return {table, format_table_name(index), {tree, {tree, tree}}};
}

class AdoptionBenchmark {
 public:
  AdoptionBenchmark(const Options& options, size_t table_count)
      : options_(options), eviction_buffer_(options.eviction_mib * kMiB), table_ids_(table_count) {
    const auto get_bytes_per_table = [&] { return get_live_bytes() / table_ids_.size(); };
    Catalog catalog{.checkpoint = {1, {.next_table_id = table_count + 1}}};
    for (size_t index = 0; index < table_count; ++index) {
      table_ids_[index] = index + 1;
      catalog.tables[index + 1] = make_entry(index + 1, index, 1);
    }
    const size_t initial_bytes = get_bytes_per_table();
    engine_.restart_from_checkpoint(catalog);
    snapshot_bytes_ = get_bytes_per_table() - initial_bytes;
    CatalogTables checkpointer_tables;
    for (const Manifest& shard : catalog.split_into_shards(table_count)) {
      checkpointer_tables.apply_manifest(shard, *engine_.get_snapshot());
    }
    checkpointer_bytes_ = get_bytes_per_table() - initial_bytes - snapshot_bytes_;
  }

  // Prints one table row. The tables of `merchant_count` merchants are dropped between the phases of each adoption.
  void measure_adoptions(size_t changed_count, size_t merchant_count) {
    std::vector<Duration> prepare_times;
    std::vector<Duration> lock_times;
    for (size_t count = 0; count < options_.adoption_count; ++count) {
      const Catalog changes = cut_checkpoint(changed_count);
      AdoptionPlan plan;
      evict_cpu_caches();
      prepare_times.push_back(
          measure_cpu_time([&] { plan = AdoptionPlan::prepare(*engine_.get_snapshot(), changes); }));
      FSTORE_CHECK(plan.replaced_handle_count == changed_count);

      const size_t first_merchant = random_.draw_below(table_ids_.size() / kTablesPerMerchant - merchant_count);
      change_merchants(OperationType::kDropTable, first_merchant, merchant_count);
      const Duration earlier_lock_time = engine_.get_adoption_statistics().get_summary().lock_time_total;
      evict_cpu_caches();
      FSTORE_CHECK(engine_.commit_adoption(std::move(plan)));
      lock_times.push_back(engine_.get_adoption_statistics().get_summary().lock_time_total - earlier_lock_time);

      FSTORE_CHECK(merchant_count == 0 ||
                   engine_.get_snapshot()->handles.find(table_ids_[first_merchant * kTablesPerMerchant]) == nullptr);
      change_merchants(OperationType::kCreateTable, first_merchant, merchant_count);
      reclaimer_.collect();
    }
    fmt::print("| {} | {} | {} | {:.0f} | {:.1f} | {:.1f} | {} | {} |\n", table_ids_.size(), changed_count,
               merchant_count * kTablesPerMerchant, get_percentile_us(prepare_times, 50),
               get_percentile_us(lock_times, 50), get_percentile_us(lock_times, 99), snapshot_bytes_,
               checkpointer_bytes_);
  }

 private:
  void apply_segment(SegmentBuilder& builder, bool ends_with_cut) {
    const LogPoint point = engine_.get_snapshot()->point;
    const SharedBytes bytes = builder.finish_segment({0, point.next_slot, point.position, ends_with_cut});
    FSTORE_CHECK(engine_.apply_segment(decode_segment(bytes).value()));
  }

  // The changed tables are spread evenly over the ids, so they share as few map nodes as possible.
  Catalog cut_checkpoint(size_t changed_count) {
    SegmentBuilder builder;
    apply_segment(builder, true);
    const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
    Catalog changes{.checkpoint = {snapshot->checkpoint.id + 1, snapshot->point}};
    const size_t stride = table_ids_.size() / changed_count;
    for (size_t index = random_.draw_below(stride); index < table_ids_.size(); index += stride) {
      changes.tables[table_ids_[index]] = make_entry(table_ids_[index], index, changes.checkpoint.id);
    }
    return changes;
  }

  void change_merchants(OperationType type, size_t first_merchant, size_t merchant_count) {
    SegmentBuilder builder;
    TableId next_table_id = engine_.get_snapshot()->point.next_table_id;
    for (size_t merchant = first_merchant; merchant < first_merchant + merchant_count; ++merchant) {
      std::array<std::string, kTablesPerMerchant> names;
      LogRecord record;
      for (size_t index = merchant * kTablesPerMerchant; std::string & name : names) {
        name = format_table_name(index);
        if (type == OperationType::kCreateTable) table_ids_[index] = next_table_id++;
        record.push_back({type, table_ids_[index++], name});
      }
      builder.add_record(record);
    }
    apply_segment(builder, false);
  }

  void evict_cpu_caches() {
    for (size_t index = 0; index < eviction_buffer_.size(); index += kCacheLineBytes) ++eviction_buffer_[index];
  }

  const Options& options_;
  std::vector<uint8_t> eviction_buffer_;
  std::vector<TableId> table_ids_;  // Indexed like the names.
  bench::Random random_{1, 0};
  EventLoop clock_;
  Reclaimer reclaimer_;
  Engine engine_{reclaimer_, clock_};
  size_t checkpointer_bytes_ = 0;
  size_t snapshot_bytes_ = 0;
};

void run_benchmarks(const Options& options) {
  fmt::print(
      "| Tables | Changed | Dropped between the phases | Prepare p50, us | Locked p50, us | Locked p99, us "
      "| Snapshot, B/table | Checkpointer, B/table |\n| --- | --- | --- | --- | --- | --- | --- | --- |\n");
  constexpr std::array<std::pair<size_t, size_t>, 5> kCases = {
      {{1000, 10}, {16'000, 160}, {16'000, 16'000}, {160'000, 1600}, {1'000'000, 10'000}}};
  for (const auto& [table_count, changed_count] : kCases) {
    if (table_count > options.max_table_count) continue;
    for (const size_t merchant_count : {0, 1, 10}) {
      AdoptionBenchmark(options, table_count).measure_adoptions(changed_count, merchant_count);
    }
  }
}

}  // namespace
}  // namespace fstore::experiment

int main(int argc, char** argv) {
  fstore::experiment::Options options;
  CLI::App app("Times both phases of adoption, with cold CPU caches.");
  app.option_defaults()->always_capture_default();
  app.add_option("--adoptions", options.adoption_count, "Adoptions per row")->check(CLI::Range(1, 1'000'000));
  app.add_option("--max-tables", options.max_table_count, "Skips the rows with more tables");
  app.add_option("--eviction-mib", options.eviction_mib, "Memory written before each phase; 0 leaves the caches warm")
      ->check(CLI::Range(0, 4096));
  CLI11_PARSE(app, argc, argv);
  fstore::experiment::run_benchmarks(options);
}
