#include "checkpoint/fetch_budget.h"

#include <gtest/gtest.h>

#include <random>

#include "support/scheduler.h"

namespace fstore {
namespace {

TEST(FetchBudgetTest, TasksThatHoldBytesWhileWaitingFinishWithinTheLimitPlusOneTask) {
  constexpr size_t kLimitBytes = 1000;
  constexpr size_t kMaxRequestBytes = 100;
  constexpr size_t kRequestCount = 3;
  FetchBudget budget(kLimitBytes);
  std::mt19937_64 random(1);
  size_t held_bytes = 0;
  size_t max_held_bytes = 0;
  const auto run_task = [&]() -> Task<> {
    FetchBudget::Reservation reservation(budget);
    size_t own_bytes = 0;
    for (size_t request = 0; request < kRequestCount; ++request) {
      const size_t byte_count = 1 + random() % kMaxRequestBytes;
      co_await reservation.reserve_bytes(byte_count);
      own_bytes += byte_count;
      max_held_bytes = std::max(max_held_bytes, held_bytes += byte_count);
      co_await sleep_for(1ms * (1 + random() % 10));
    }
    held_bytes -= own_bytes;
  };
  const auto run_tasks = [&]() -> Task<> {
    TaskGroup tasks;
    for (int index = 0; index < 200; ++index) tasks.spawn(run_task());
    co_await tasks.join();
  };
  Scheduler scheduler;
  scheduler.run_task(scheduler.create_executor(), run_tasks());
  EXPECT_GT(max_held_bytes, kLimitBytes - kMaxRequestBytes);
  EXPECT_LE(max_held_bytes, kLimitBytes + kRequestCount * kMaxRequestBytes);
}

}  // namespace
}  // namespace fstore
