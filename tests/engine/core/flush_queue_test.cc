#include <gtest/gtest.h>

#include "engine/core/test_database.h"

namespace fstore {
namespace {

// A thread on busy CPUs. What another thread posts to it starts after `wakeup_delay`.
class DelayedExecutor final : public Executor {
 public:
  DelayedExecutor(Scheduler& scheduler, Duration wakeup_delay)
      : executor_(scheduler.create_executor()), wakeup_delay_(wakeup_delay) {}

  [[nodiscard]] TimePoint get_time() const override { return executor_.get_time(); }
  [[nodiscard]] uint64_t get_wall_time_ms() const override { return executor_.get_wall_time_ms(); }
  void post(Callback callback) override { executor_.start_timer(get_time() + wakeup_delay_, std::move(callback)); }
  TimerId start_timer(TimePoint time, Callback callback) override {
    return executor_.start_timer(time, std::move(callback));
  }
  void cancel_timer(TimerId timer) override { executor_.cancel_timer(timer); }

 private:
  VirtualExecutor& executor_;
  Duration wakeup_delay_;
};

TEST(FlushQueueTest, CheckpointOfManyTablesWaitsForFewWakeupsOfItsWorker) {
  constexpr int kTableCount = 4000;
  constexpr Duration kWakeupDelay = 5ms;
  TestDatabase database;
  DelayedExecutor worker(database.pages.scheduler, kWakeupDelay);
  for (int index = 0; index < kTableCount; ++index) {
    database.create_table(std::to_string(index));
    database.write_row(std::to_string(index), "key", "value");
  }
  const TimePoint start_time = worker.get_time();
  database.write_checkpoint({.flush = {&worker}});
  EXPECT_LE((worker.get_time() - start_time) / kWakeupDelay, kTableCount / 200);
  database.catch_up();
  database.check_follower();
}

// Returns the tables that have runs after a checkpoint in which the merges of all 700 are due.
ptrdiff_t count_deferred_merges(Duration wakeup_delay) {
  constexpr int kTableCount = 700;
  TestDatabase database;
  DelayedExecutor worker(database.pages.scheduler, wakeup_delay);
  for (int table = 0; table < kTableCount; ++table) database.create_table(std::to_string(table));
  for (const int row_count : {20, 4, 1}) {
    for (int table = 0; table < kTableCount; ++table) {
      for (int row = 0; row < row_count; ++row) database.write_row(std::to_string(table), std::to_string(row), "v");
    }
    database.write_checkpoint({.flush = {&worker}});
  }
  database.catch_up();
  database.check_follower();
  return std::ranges::count_if(database.get_catalog().tables,
                               [](const auto& entry) { return !entry.second.descriptor.runs.empty(); });
}

TEST(FlushQueueTest, LateCheckpointLeavesMergesToCompactions) {
  EXPECT_EQ(count_deferred_merges(1ms), 0);
  EXPECT_GT(count_deferred_merges(200ms), 100);
}

TEST(FlushQueueTest, WorkersStopAtTheLimitOfStagedBytes) {
  constexpr size_t kTableCount = 100;
  constexpr size_t kValueBytes = 1000;
  constexpr size_t kMaxStagedCount = 10;
  TestDatabase database;
  for (size_t index = 0; index < kTableCount; ++index) {
    database.create_table(std::to_string(index));
    database.write_row(std::to_string(index), "key", std::string(kValueBytes, 'v'));
  }
  database.commit_segment(true);
  database.apply_log();
  const auto inputs = std::make_shared<FlushInputs>(
      database.follower.get_snapshot()->get_frozen_memtables(0, UINT64_MAX), TableLayout(), kMiB, 0);
  PageEnvironment& pages = database.pages;
  const Executor::Scope scope(pages.executor);
  FlushQueue queue({&pages.scheduler.create_executor()}, kMaxStagedCount * kValueBytes);
  std::vector<std::shared_ptr<TableFlush>> flushes;
  std::vector<Future<bool>> results;
  for (const auto& [name, table] : database.get_model()) {
    StagedPages staged_pages(std::make_shared<std::atomic<uint64_t>>(1), /*compresses_pages=*/false);
    flushes.push_back(
        std::make_shared<TableFlush>(inputs, table.id, TableDescriptor(), 0, pages.fetcher, staged_pages));
    results.push_back(queue.submit_flush(flushes.back()));
  }
  for (size_t index = 0; index < kTableCount; ++index) {
    pages.scheduler.run_for(0s);
    ASSERT_EQ(std::ranges::count_if(results, &Future<bool>::is_ready), std::min(index + kMaxStagedCount, kTableCount));
    queue.release_staged_bytes(*flushes[index]);
  }
}

}  // namespace
}  // namespace fstore
