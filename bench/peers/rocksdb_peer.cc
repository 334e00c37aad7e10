// A RocksDB primary or secondary with one column family per table, and the data and requests of `fstore bench`.
//
// Both roles print "ready" once they are open and loaded. Then each line of input, a number of milliseconds, runs the
// workload for that long and prints a JSON object. Tables are not created or dropped, because a secondary ignores new
// column families.
#include <fmt/core.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <future>
#include <iostream>
#include <thread>

#include "admin/cli/options.h"
#include "tools/history/commands.h"
#include "tools/load_generator/dataset.h"
#include "tools/load_generator/histogram.h"
#include "tools/load_generator/values.h"

namespace fstore::bench {
namespace {

constexpr Duration kCatchUpInterval = 1s;
constexpr Duration kWriteBatchInterval = 10ms;  // See journal/peers.md.
constexpr uint64_t kWriterRandomStream = 2;
constexpr uint64_t kFirstReaderRandomStream = 16;

void check_status(const rocksdb::Status& status, std::string_view action) {
  if (status.ok()) return;
  fmt::print(stderr, "cannot {}: {}\n", action, status.ToString());
  std::_Exit(EXIT_FAILURE);
}

void print_line(std::string_view line) { std::cout << line << '\n' << std::flush; }

std::string format_key(KeyNumber key) { return fmt::format("{:0{}}", key, history::CommandCodec::kKeyDigitCount); }

std::string format_histogram(const Histogram& histogram) {
  const auto get_ms = [&](double percent) { return histogram.get_percentile(percent) / 1.0ms; };
  return fmt::format(R"({{"count":{},"p50_ms":{:.4f},"p99_ms":{:.4f},"p999_ms":{:.4f}}})", histogram.get_count(),
                     get_ms(50), get_ms(99), get_ms(99.9));
}

rocksdb::Options tune_options(size_t data_size, bool is_secondary) {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table_options.block_cache = rocksdb::HyperClockCacheOptions((2 * data_size) + kGiB, 0).MakeSharedCache();
  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  options.compression = rocksdb::kNoCompression;
  options.create_if_missing = true;
  options.create_missing_column_families = true;
  // Nothing is flushed after the load, so a catch-up only replays the log, which is its cheapest form.
  options.max_total_wal_size = 16 * kGiB;
  options.write_buffer_size = 256 * kMiB;
  options.atomic_flush = true;
  options.max_background_jobs = 8;
  // These costs are per column family.
  options.arena_block_size = 16 * kKiB;
  options.max_file_opening_threads = 1;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.info_log_level = rocksdb::WARN_LEVEL;
  // The primary already has a descriptor for each column family that it created.
  options.max_open_files = is_secondary ? -1 : 1000;
  return options;
}

class RocksdbPeer {
 public:
  RocksdbPeer(const Options& options, const std::string& directory, bool is_secondary)
      : options_(options), dataset_(options), values_(options), random_(options.seed, kWriterRandomStream) {
    const rocksdb::Options tuning = tune_options(options.data_size, is_secondary);
    std::vector<rocksdb::ColumnFamilyDescriptor> families;
    for (TableNumber table = 0; table < dataset_.get_table_count(); ++table) {
      families.emplace_back(std::to_string(table), tuning);
      next_keys_.push_back(dataset_.get_initial_row_count(table));
    }
    families.emplace_back(rocksdb::kDefaultColumnFamilyName, tuning);
    check_status(is_secondary ? rocksdb::DB::OpenAsSecondary(tuning, directory, directory + "-secondary", families,
                                                             &tables_, &database_)
                              : rocksdb::DB::Open(tuning, directory, families, &tables_, &database_),
                 "open " + directory);
  }

  void load_rows() {
    rocksdb::WriteOptions unlogged;
    unlogged.disableWAL = true;
    for (TableNumber table = 0; table < dataset_.get_table_count(); ++table) {
      rocksdb::WriteBatch batch;
      for (KeyNumber key = 0; key < dataset_.get_initial_row_count(table); ++key) add_put(batch, {table, key});
      check_status(database_->Write(unlogged, &batch), "load");
    }
    check_status(database_->Flush({}, tables_), "flush");
  }

  void warm_cache() {
    for (TableNumber table = 0; table < dataset_.get_table_count(); ++table) {
      const std::unique_ptr<rocksdb::Iterator> row(database_->NewIterator({}, tables_[table]));
      for (row->SeekToFirst(); row->Valid();) row->Next();
      check_status(row->status(), "scan");
    }
  }

  std::string run_writes(Duration duration) {
    const TimePoint start_time = BootClock::now();
    size_t write_count = 0;
    ArrivalProcess arrivals(options_.write_rate, start_time, random_);
    for (TimePoint time = start_time; time < start_time + duration; time += kWriteBatchInterval) {
      std::this_thread::sleep_for(time - BootClock::now());
      rocksdb::WriteBatch batch;
      for (; arrivals.get_next_time() <= time; arrivals.take_arrival(random_)) {
        add_put(batch, dataset_.draw_row_write(random_, draw_merchant(random_), next_keys_).row);
      }
      check_status(database_->Write({}, &batch), "write");
      write_count += batch.Count();
    }
    return fmt::format(R"({{"answered_per_second":{:.0f}}})",
                       static_cast<double>(write_count) / ((BootClock::now() - start_time) / 1.0s));
  }

  // Catches up on the first of the reader CPUs, and reads on each of the others.
  std::string run_reads(Duration duration) {
    const TimePoint start_time = BootClock::now() + 10ms;
    const TimePoint end_time = start_time + duration;
    std::vector<std::future<std::vector<TimedRead>>> readers;
    for (size_t index = 1; index < options_.reader_cpus.size(); ++index) {
      readers.push_back(std::async(std::launch::async, &RocksdbPeer::read_rows, this, index,
                                   Random(random_(), kFirstReaderRandomStream + index), start_time, end_time));
    }
    pin_current_thread(options_.reader_cpus, 0);
    Histogram catch_ups;
    std::map<TimePoint, TimePoint> catch_up_starts;  // By end time.
    for (TimePoint time = start_time; time < end_time; time = std::max(time + kCatchUpInterval, BootClock::now())) {
      std::this_thread::sleep_for(time - BootClock::now());
      check_status(database_->TryCatchUpWithPrimary(), "catch up");
      catch_ups.record_duration(BootClock::now() - time);
      catch_up_starts[BootClock::now()] = time;
    }

    Histogram reads;
    Histogram catch_up_reads;
    for (auto& reader : readers) {
      for (const auto& [intended_time, latency] : reader.get()) {
        reads.record_duration(latency);
        const auto catch_up = catch_up_starts.upper_bound(intended_time);
        if (catch_up != catch_up_starts.end() && catch_up->second <= intended_time) {
          catch_up_reads.record_duration(latency);
        }
      }
    }
    return fmt::format(R"({{"reads":{},"reads_during_catch_up":{},"catch_ups":{}}})", format_histogram(reads),
                       format_histogram(catch_up_reads), format_histogram(catch_ups));
  }

 private:
  struct TimedRead {
    TimePoint intended_time;
    Duration latency;
  };

  uint32_t draw_merchant(Random& random) const { return dataset_.draw_merchant(random, {}, history::Traffic::kShop); }

  void add_put(rocksdb::WriteBatch& batch, const history::Row& row) {
    check_status(
        batch.Put(tables_[row.table], format_key(row.key), add_row_checksum(row, values_.generate_value(row.table))),
        "add a row to a batch");
  }

  std::vector<TimedRead> read_rows(size_t cpu_index, Random random, TimePoint start_time, TimePoint end_time) const {
    pin_current_thread(options_.reader_cpus, cpu_index);
    const double rate = options_.read_rate / static_cast<double>(options_.reader_cpus.size() - 1);
    std::vector<TimedRead> reads;
    reads.reserve(static_cast<size_t>(2 * rate * ((end_time - start_time) / 1.0s)));
    for (ArrivalProcess arrivals(rate, start_time, random); arrivals.get_next_time() < end_time;) {
      const history::Row row = dataset_.draw_read_row(random, draw_merchant(random), {});
      const std::string key = format_key(row.key);
      const TimePoint intended_time = arrivals.take_arrival(random);
      while (BootClock::now() < intended_time) std::this_thread::yield();
      rocksdb::PinnableSlice value;
      check_status(database_->Get({}, tables_[row.table], key, &value), "read an initial row");
      reads.push_back({intended_time, BootClock::now() - intended_time});
      if (!has_row_checksum(row, value.ToStringView())) check_status(rocksdb::Status::Corruption(key), "verify a row");
    }
    return reads;
  }

  const Options& options_;
  Dataset dataset_;
  ValueGenerator values_;
  Random random_;
  std::vector<uint32_t> next_keys_;
  std::unique_ptr<rocksdb::DB> database_;
  std::vector<rocksdb::ColumnFamilyHandle*> tables_;
};

[[noreturn]] void serve_commands(const Options& options, const std::string& directory, bool is_secondary) {
  prctl(PR_SET_TIMERSLACK, 1);
  RocksdbPeer peer(options, directory, is_secondary);
  is_secondary ? peer.warm_cache() : peer.load_rows();
  print_line("ready");
  for (int64_t milliseconds = 0; std::cin >> milliseconds;) {
    const std::chrono::milliseconds duration(milliseconds);
    print_line(is_secondary ? peer.run_reads(duration) : peer.run_writes(duration));
  }
  std::_Exit(EXIT_SUCCESS);  // The data is disposable, and closing thousands of column families is slow.
}

}  // namespace
}  // namespace fstore::bench

int main(int argument_count, char** arguments) {
  CLI::App app("Run the shop workload's gets and puts on RocksDB");
  fstore::bench::Options options;
  std::string directory;
  app.add_option("--data-dir", directory, "The primary's directory")->required();
  app.add_option("--seed", options.seed, "Seed of the data and the requests");
  app.add_option("--merchants", options.merchant_count, "Merchants, with 8 tables each")->check(CLI::Range(4, 100'000));
  app.add_option("--write-rate", options.write_rate, "Writes per second")->check(CLI::NonNegativeNumber);
  fstore::add_size_option(app, "--data-size", options.data_size, "Total size of the initial values", 1);
  fstore::add_cpu_list_option(app, "--secondary-cpus", options.reader_cpus,
                              "Be the secondary: catch up on the first of these, and read on the others");
  CLI11_PARSE(app, argument_count, arguments);
  if (options.reader_cpus.size() == 1) return app.exit(CLI::ValidationError("--secondary-cpus needs at least 2 CPUs"));
  fstore::bench::serve_commands(options, directory, !options.reader_cpus.empty());
}
