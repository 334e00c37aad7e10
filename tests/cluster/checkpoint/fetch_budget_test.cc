#include "cluster/checkpoint/fetch_budget.h"

#include <gtest/gtest.h>

#include <random>

#include "support/scheduler.h"

namespace fstore {
namespace {

constexpr size_t kLimitBytes = 1000;
constexpr size_t kMaxRequestBytes = 100;
constexpr size_t kRequestCount = 3;

struct ConcurrentTasks {
  Task<> run_task() {
    FetchBudget::Reservation reservation(budget);
    size_t own_bytes = 0;
    for (size_t request = 0; request < kRequestCount; ++request) {
      const size_t byte_count = 1 + random() % kMaxRequestBytes;
      co_await reservation.reserve_bytes(byte_count);
      own_bytes += byte_count;
      held_bytes += byte_count;
      max_held_bytes = std::max(max_held_bytes, held_bytes);
      co_await sleep_for(1ms * (1 + random() % 10));
    }
    held_bytes -= own_bytes;
  }

  Task<> run_tasks(size_t task_count) {
    TaskGroup tasks;
    for (size_t index = 0; index < task_count; ++index) tasks.spawn(run_task());
    co_await tasks.join();
  }

  FetchBudget budget{kLimitBytes};
  std::mt19937_64 random{1};
  size_t held_bytes = 0;
  size_t max_held_bytes = 0;
};

TEST(FetchBudgetTest, TasksThatHoldBytesWhileWaitingFinishWithinTheLimitPlusOneTask) {
  ConcurrentTasks tasks;
  Scheduler scheduler;
  scheduler.run_task(scheduler.create_executor(), tasks.run_tasks(200));
  EXPECT_GT(tasks.max_held_bytes, kLimitBytes - kMaxRequestBytes);
  EXPECT_LE(tasks.max_held_bytes, kLimitBytes + kRequestCount * kMaxRequestBytes);
}

}  // namespace
}  // namespace fstore
