#include "tools/load_generator/benchmark.h"
#include "runtime/net/connect.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <future>
#include <thread>

#include "admin/bulk_load/database_client.h"
#include "tools/history/history_file.h"
#include "tools/load_generator/json_rows.h"
#include "tools/load_generator/loader.h"
#include "tools/load_generator/reader.h"
#include "tools/load_generator/scanner.h"
#include "tools/load_generator/statistics.h"
#include "tools/load_generator/writer.h"

namespace fstore::bench {
namespace {

constexpr Duration kCollectionInterval = 2ms;
constexpr Duration kConnectTime = 200ms;  // Sessions connect before the first read is due.
constexpr uint64_t kFirstReaderRandomStream = 16;

Status validate_options(const Options& options) {
  const auto reject = [](std::string_view message) { return make_error(ErrorCode::kInvalidArgument, "{}", message); };
  if (options.primary.empty() && (!options.has_null_target || options.followers.empty())) {
    return reject("--primary or --store is required, except with --null-target and --followers");
  }
  if (options.min_value_size > options.max_value_size) return reject("--min-value-size exceeds --max-value-size");
  if (options.scan_percent + options.multi_get_percent + options.list_percent > 100) {
    return reject("--scan-percent, --mget-percent and --list-percent add up to more than 100");
  }
  if (options.append_percent + options.recent_write_percent > 100) {
    return reject("--append-percent and --recent-write-percent add up to more than 100");
  }
  // The largest table has less than 0.3 / sqrt(merchant count) of the rows.
  const size_t row_count = options.data_size / (options.min_value_size + options.max_value_size) * 2;
  if (static_cast<double>(row_count) / std::sqrt(options.merchant_count) > 0x1p33) {
    return reject("a table would have close to 2^32 rows; raise --merchants or the value sizes, or lower --data-size");
  }
  if (options.shard_index >= options.shard_count) return reject("--shard-index must be below --shard-count");
  if (options.has_imported_dataset() && options.min_value_size < history::ValueStamp::kSize) {
    return reject(fmt::format("--store needs a --min-value-size of at least {}", history::ValueStamp::kSize));
  }
  if (options.value_format == ValueFormat::kJson && options.min_value_size < kMinJsonRowSize) {
    return reject(fmt::format("--value-format json needs a --min-value-size of at least {}", kMinJsonRowSize));
  }
  if (options.cas_percent > 0 && options.scattered_write_percent == 0) {
    return reject("--cas-percent needs --scattered-write-percent");
  }
  if (options.peer == Peer::kNone) return {};
  if (options.expiring_percent > 0) return reject("--peer needs --expiring-percent to be 0");
  if (options.has_cas_writes()) return reject("--peer needs --cas-percent and --cas-clients to be 0");
  if (options.name_formats.keys != history::KeyFormat::kDecimal) return reject("--peer needs --key-format decimal");
  if (options.scan_percent + options.multi_get_percent + options.list_percent + options.delete_percent > 0) {
    return reject("--peer needs --scan-percent, --mget-percent, --list-percent and --delete-percent to be 0");
  }
  if (options.min_value_size < kRowChecksumSize) {
    return reject(fmt::format("--peer needs a --min-value-size of at least {}", kRowChecksumSize));
  }
  return {};
}

// Runs the phases of a benchmark on other threads, while the calling thread consumes their events.
class Benchmark {
 public:
  Benchmark(const Options& options, std::vector<SocketAddress> addresses, const std::atomic<bool>& is_interrupted,
            std::optional<history::HistoryWriter> history_writer)
      : options_(options),
        is_interrupted_(is_interrupted),
        context_(options, std::move(addresses)),
        monitor_(context_),
        write_client_(context_, monitor_),
        checker_(options.checker),
        history_writer_(std::move(history_writer)) {}

  Result<Report> run_phases() {
    Result<std::vector<bool>> is_present;
    if (!options_.has_null_target) {
      is_present = run_phase([&] { return prepare_dataset(context_, monitor_, write_client_); });
      FSTORE_RETURN_IF_ERROR(is_present);
    }
    if (options_.loads_only) return Report();
    Schedule& schedule = context_.schedule;
    schedule.start_time = BootClock::now() + kConnectTime;
    schedule.measurement_start_time = schedule.start_time + options_.warmup;
    schedule.end_time = schedule.measurement_start_time + options_.duration;
    statistics_ = std::make_unique<Statistics>(context_, monitor_);
    run_phase([&] {
      run_workload(std::move(*is_present));
      return true;
    });
    Report report{.statistics = std::exchange(statistics_, nullptr)->finish_report()};
    report.statistics["seed"] = options_.seed;
    report.statistics["measurement_start_boot_ms"] =
        to_milliseconds(schedule.measurement_start_time.time_since_epoch());
    if (malformed_reply_count_ > 0) report.error = fmt::format("{} answers were wrong", malformed_reply_count_);
    if (options_.has_fstore_nodes() && !options_.skips_verification) {
      const Status status = run_phase([&] { return verify_all_rows(); });
      if (!status) report.error = "the final verification is incomplete: " + status.error().message;
    }
    if (history_writer_) {
      if (const Status status = history_writer_->finish_file(); !status) report.error = status.error().message;
    }
    if (!options_.has_fstore_nodes()) return report;
    checker_.finish_history();
    report.verdict = checker_.get_verdict();
    return report;
  }

 private:
  template <typename Function>
  std::invoke_result_t<Function> run_phase(Function function) {
    auto result = std::async(std::launch::async, function);
    for (bool is_finished = false; !is_finished;) {
      is_finished = result.wait_for(kCollectionInterval) == std::future_status::ready;
      consume_events();
    }
    return result.get();
  }

  void consume_events() {
    const TimePoint now = BootClock::now();
    if (is_interrupted_ && !context_.is_interrupted.exchange(true)) {
      context_.schedule.end_time = std::min(context_.schedule.end_time.load(), now);
    }
    for (EventBatch& batch : context_.events.take_batches()) {
      for (history::Event& event : batch) {
        if (statistics_) statistics_->add_event(event);
        if (history_writer_) history_writer_->append_event(event);
        if (options_.has_imported_dataset()) record_overwritten_rows(event);
        check_event(std::move(event));
      }
      batch = {};
    }
    if (statistics_) statistics_->advance_to(now);
    log_new_violations();
  }

  void record_overwritten_rows(const history::Event& event) {
    const auto* write = std::get_if<history::WriteRequest>(&event);
    if (write == nullptr || options_.skips_verification) return;
    for (const auto& [kind, row] : write->operations) {
      if (kind == history::OperationKind::kPut && row.key < context_.dataset.get_first_scanned_key(row.table)) {
        overwritten_rows_.emplace(row.table, row.key);
      }
    }
  }

  void check_event(history::Event&& event) {
    const auto* read = std::get_if<history::Read>(&event);
    const bool is_skipped =
        read != nullptr && read->traffic == history::Traffic::kShop && read->session % options_.check_stride != 0;
    if (options_.has_fstore_nodes() && !is_skipped) {
      checker_.add_event(std::move(event));
    } else if (read != nullptr && read->outcome == history::Outcome::kMalformed) {
      ++malformed_reply_count_;
    }
  }

  void log_new_violations() {
    for (size_t index = 0; index < history::kCheckCount; ++index) {
      const auto check = static_cast<history::Check>(index);
      const std::vector<std::string>& messages = checker_.get_verdict().get_result(check).messages;
      for (size_t& count = logged_message_counts_.at(index); count < messages.size(); ++count) {
        spdlog::error("{} violated: {}", get_check_name(check), messages[count]);
      }
    }
  }

  void run_workload(std::vector<bool> is_present) {
    prctl(PR_SET_TIMERSLACK, 1);  // New threads inherit it. The default would delay each send by 50 us.
    std::vector<std::jthread> readers;
    for (const std::vector<ReadStream>& streams : assign_read_streams(options_)) {
      readers.emplace_back([this, streams, index = readers.size()] {
        // The threads for other traffic come last, and must not share a measured thread's CPU.
        if (index < std::max<size_t>(options_.thread_count, options_.reader_cpus.size()))
          pin_current_thread(options_.reader_cpus, index);
        run_reader(context_, streams, Random(options_.seed, kFirstReaderRandomStream + index));
      });
      pthread_setname_np(readers.back().native_handle(), "bench-reader");
    }
    pthread_setname_np(pthread_self(), "bench-writer");
    if (!options_.has_null_target) run_writer(context_, write_client_, std::move(is_present));
  }

  Status verify_all_rows() {
    spdlog::info("verifying all {}rows on the primary", options_.has_imported_dataset() ? "written " : "");
    const auto record_answer = [&](history::Read&& answer) { context_.events.push_event(std::move(answer)); };
    const auto tables = list_tables(context_, monitor_, record_answer);
    FSTORE_RETURN_IF_ERROR(tables);
    FSTORE_RETURN_IF_ERROR(scan_tables(context_, monitor_, *tables, record_answer));
    std::vector<history::Row> rows;
    rows.reserve(overwritten_rows_.size());
    for (const auto& [table, key] : overwritten_rows_) rows.push_back({table, key});
    return get_rows(context_, monitor_, rows, record_answer);
  }

  const Options& options_;
  const std::atomic<bool>& is_interrupted_;
  Context context_;
  Monitor monitor_;
  WriteClient write_client_;
  history::Checker checker_;
  std::optional<history::HistoryWriter> history_writer_;
  std::unique_ptr<Statistics> statistics_;                               // Exists while the workload runs.
  absl::btree_set<std::pair<TableNumber, KeyNumber>> overwritten_rows_;  // Those that the final scan skips.
  std::array<size_t, history::kCheckCount> logged_message_counts_{};
  uint64_t malformed_reply_count_ = 0;  // Among the reads that the checker does not get.
};

// A node that is down gets the first address of its name.
Result<SocketAddress> resolve_target(std::string_view address) {
  const Result<SocketAddress> reachable = resolve_reachable_address(address, 1s);
  return reachable ? reachable : resolve_address(address);
}

}  // namespace

Result<Report> run_benchmark(Options options, const std::atomic<bool>& is_interrupted) {
  if (options.primary.empty() && options.has_imported_dataset() && !options.has_null_target) {
    const Result<std::string> primary =
        DatabaseClient::open({{options.store_url}, options.connector, options.setup_timeout}, is_interrupted)
            .and_then(&DatabaseClient::find_primary_address);
    FSTORE_RETURN_IF_ERROR(primary);
    options.primary = *primary;
  }
  FSTORE_RETURN_IF_ERROR(validate_options(options));
  if (options.primary.empty()) options.primary = options.followers.front();
  if (!options.has_fstore_nodes()) options.roaming_session_count = 0;
  std::vector<SocketAddress> addresses;
  for (uint32_t node = 0; node < options.get_node_count(); ++node) {
    const Result<SocketAddress> address = resolve_target(options.get_node_address(node));
    FSTORE_RETURN_IF_ERROR(address);
    addresses.push_back(*address);
  }
  for (const std::string& router : options.routers) {
    const Result<SocketAddress> address = resolve_target(router);
    FSTORE_RETURN_IF_ERROR(address);
    addresses.push_back(*address);
    options.checker.are_reads_routed = true;
  }
  std::optional<history::HistoryWriter> history_writer;
  if (!options.history_path.empty()) {
    Result<history::HistoryWriter> writer = history::HistoryWriter::create_file(options.history_path);
    FSTORE_RETURN_IF_ERROR(writer);
    history_writer.emplace(std::move(*writer));
  }
  return Benchmark(options, std::move(addresses), is_interrupted, std::move(history_writer)).run_phases();
}

}  // namespace fstore::bench
