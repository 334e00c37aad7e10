// Runs a real primary in virtual time under a scaled-down shop workload of JSON rows, and counts the bytes that it
// writes to the store, garbage collection included. journal/write-amplification.md has the results.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "simulation/cluster.h"
#include "storage/metadata/stored_objects.h"
#include "tools/load_generator/dataset.h"
#include "tools/load_generator/values.h"

namespace fstore::experiment {
namespace {

constexpr size_t kFullDataBytes = 12 * kGiB;
constexpr size_t kFullWriteRate = 10'000;
constexpr size_t kReportCount = 3;

class ShopWriter {
 public:
  ShopWriter(const bench::Options& options, const simulation::ClusterOptions& cluster_options)
      : dataset_(options), values_(options), cluster_(cluster_options) {
    cluster_.start_all_nodes();
    for (bench::TableNumber table = 0; table < dataset_.get_table_count(); ++table) {
      Transaction transaction{{Mutation::Type::kCreateTable, get_table_name(table)}};
      next_keys_.push_back(dataset_.get_initial_row_count(table));
      for (bench::KeyNumber key = 0; key < next_keys_.back(); ++key) transaction.push_back(make_put({table, key}));
      commit_transaction(std::move(transaction));
    }
    cluster_.get_scheduler().run_for(10s);
  }

  void report_period(size_t second_count, size_t write_rate) {
    Node& node = cluster_.get_node(0).get_node();
    const uint64_t start_log_bytes = node.get_engine().get_applied_log_bytes();
    const uint64_t start_written_bytes = node.get_status().store_traffic.bytes_written;
    for (size_t second = 0; second < second_count; ++second, elapsed_ += 1s) {
      Transaction transaction;
      while (transaction.size() < write_rate) {
        const uint32_t merchant = dataset_.draw_merchant(random_, elapsed_, history::Traffic::kShop);
        const history::Row row = dataset_.draw_row_write(random_, merchant, next_keys_).row;
        dataset_.set_row_count(row.table, next_keys_[row.table]);
        transaction.push_back(make_put(row));
      }
      commit_transaction(std::move(transaction));
      cluster_.get_scheduler().run_for(1s);
    }
    const auto written_bytes = static_cast<double>(node.get_status().store_traffic.bytes_written - start_written_bytes);
    const auto log_bytes = static_cast<double>(node.get_engine().get_applied_log_bytes() - start_log_bytes);
    fmt::print("minute {}: {:.2f} bytes written per log byte", elapsed_ / 1min, written_bytes / log_bytes);
    print_space();
  }

 private:
  static std::string get_table_name(bench::TableNumber table) {
    return fmt::format("bench:{:08}:{}", table / bench::kTablesPerMerchant, table % bench::kTablesPerMerchant);
  }
  Mutation make_put(const history::Row& row) {
    return {Mutation::Type::kPutRow, get_table_name(row.table), fmt::format("{:012}", row.key),
            std::string(values_.generate_value(row.table))};
  }
  void commit_transaction(Transaction transaction) {
    Node& node = cluster_.get_node(0).get_node();
    const Future<WriteResult> result =
        node.submit_write(1, std::move(transaction), kAnyTerm, node.get_control_executor().get_time(), /*token=*/0);
    FSTORE_CHECK(cluster_.get_scheduler().wait_for_future(result).outcome == WriteResult::Outcome::kCommitted);
  }
  void print_space() {
    MemoryObjectStore store(cluster_.get_bucket());
    const Root root = decode_object<Root>(*cluster_.get_bucket().get_object({std::string(kRootKey)})->body).value();
    const Catalog catalog =
        cluster_.get_scheduler().run_task(cluster_.get_executor(), read_catalog(store, root)).value();
    uint64_t total_bytes = 0;
    uint64_t live_bytes = 0;
    for (const auto& [pack, usage] : catalog.packs) {
      total_bytes += usage.total_bytes;
      live_bytes += usage.live_bytes;
    }
    size_t run_count = 0;
    for (const auto& [table, entry] : catalog.tables) run_count += entry.descriptor.runs.size();
    fmt::print("; {} packs of {} MiB, {} MiB live; {} runs in {} tables\n", catalog.packs.size(), total_bytes / kMiB,
               live_bytes / kMiB, run_count, catalog.tables.size());
  }

  bench::Dataset dataset_;
  bench::ValueGenerator values_;
  bench::Random random_{1, 0};
  simulation::Cluster cluster_;
  std::vector<uint32_t> next_keys_;
  Duration elapsed_{};
};

int run_program(int argc, char** argv) {
  bench::Options options{.value_format = bench::ValueFormat::kJson, .schema_change_rate = 0};
  size_t divisor = 16;
  size_t minute_count = 30;
  int hot_set_period_s = 0;
  int retention_s = 10;
  CLI::App app("Counts the bytes that a primary writes per log byte.");
  app.add_option("--divisor", divisor, "Of the merchants, data, writes, memory and pack size")
      ->check(CLI::Range(1, 500));
  app.add_option("--minutes", minute_count)->check(CLI::PositiveNumber);
  app.add_option("--zipf", options.zipf_exponent);
  app.add_option("--hot-set-seconds", hot_set_period_s);
  app.add_option("--retention-seconds", retention_s, "The default is that of bench/run.py --no-history");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::warn);
  options.merchant_count /= divisor;
  options.data_size = kFullDataBytes / divisor;
  options.hot_set_period = std::chrono::seconds(hot_set_period_s);
  simulation::ClusterOptions cluster_options{.roles = {StartupRole::kPrimary}};
  cluster_options.node.memory_cache_bytes = kGiB / divisor;
  cluster_options.node.primary.checkpoint.pack_bytes /= divisor;
  cluster_options.node.primary.checkpoint.retention = std::chrono::seconds(retention_s);
  ShopWriter writer(options, cluster_options);
  for (size_t report = 0; report < kReportCount; ++report)
    writer.report_period(minute_count * 60 / kReportCount, kFullWriteRate / divisor);
  return 0;
}

}  // namespace
}  // namespace fstore::experiment

int main(int argc, char** argv) { return fstore::experiment::run_program(argc, argv); }
