#include "cache/fetch/store_limiter.h"

#include <gtest/gtest.h>

#include "support/scheduler.h"

namespace fstore {
namespace {

// 2,000 clients send one request after another. The store throttles those beyond `max_running_count_`.
class StoreLimiterTest : public testing::Test {
 protected:
  StoreLimiterTest() {
    for (int index = 0; index < 2000; ++index) clients_.spawn(send_requests());
  }

  Task<> send_requests() {
    for (const RequestContext request{.priority = Priority::kRead};;) {
      const auto permit = co_await limiter_.acquire_permit(request, 4096);
      const TimePoint start_time = get_current_time();
      if (++running_count_ > max_running_count_) ++throttled_count_;
      co_await sleep_for(latency_ + 10us * (++request_count_ * 7919 % 1000));
      --running_count_;
      limiter_.record_response(start_time, 4096, throttled_count_);
    }
  }

  Scheduler scheduler_;
  Executor::Scope scope_{scheduler_.create_executor()};
  StoreLimiter limiter_;
  Duration latency_ = 100ms;
  size_t running_count_ = 0;
  size_t max_running_count_ = SIZE_MAX;
  int64_t request_count_ = 0;
  uint64_t throttled_count_ = 0;
  TaskGroup clients_;
};

TEST_F(StoreLimiterTest, FollowsAThrottlingStoreAndRecovers) {
  max_running_count_ = 40;
  scheduler_.run_for(10s);
  const uint64_t earlier_count = throttled_count_;
  request_count_ = 0;
  scheduler_.run_for(10s);
  EXPECT_GT(request_count_, 3500);
  EXPECT_LT(throttled_count_ - earlier_count, request_count_ / 20);
  max_running_count_ = SIZE_MAX;
  EXPECT_TRUE(scheduler_.run_until([&] { return limiter_.get_limit() == 2048; }, 10s));
}

TEST_F(StoreLimiterTest, StallsKeepFurtherReadsInTheQueue) {
  latency_ = 2s;
  scheduler_.run_for(15s);
  EXPECT_EQ(running_count_, 64);
  latency_ = 100ms;
  EXPECT_TRUE(scheduler_.run_until([&] { return limiter_.get_limit() == 2048; }, 5s));
}

}  // namespace
}  // namespace fstore
