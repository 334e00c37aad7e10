#include "admission/load_shedder.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <utility>

namespace fstore {
namespace {

class LoadShedderTest : public testing::Test {
 protected:
  // Each millisecond changes the delay by `growth`. Returns whether the thread was overloaded at any time.
  bool run_turns(Duration duration, Duration growth) {
    bool was_overloaded = false;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      delay_ = std::max(delay_ + growth, Duration::zero());
      const auto byte_count = static_cast<size_t>(delay_ / 1us);
      shedder_.replace_backlog_bytes(std::exchange(backlog_bytes_, byte_count), byte_count);
      shedder_.record_backlog(delay_, false, now_);
      was_overloaded = was_overloaded || shedder_.is_overloaded(now_);
    }
    return was_overloaded;
  }
  void stall_thread(Duration duration) {
    now_ += duration;
    delay_ += duration;
  }

  TimePoint now_{1h};
  LoadShedder shedder_{now_};
  Duration delay_{};
  size_t backlog_bytes_ = 0;
};

TEST_F(LoadShedderTest, AGrowingBacklogIsOverloadWhileReadsAreRefused) {
  now_ += 1min;
  EXPECT_FALSE(run_turns(2050ms, 666us));
  EXPECT_TRUE(run_turns(50ms, 666us));
  shedder_.record_refusal(now_ + 900ms);
  EXPECT_TRUE(shedder_.is_overloaded(now_ + 1800ms));
  EXPECT_FALSE(shedder_.is_overloaded(now_ + 2s));
}

TEST_F(LoadShedderTest, RareRefusalsDoNotExtendOverload) {
  now_ += 1min;
  ASSERT_TRUE(run_turns(2100ms, 666us));
  for (const auto& [served_per_refusal, is_overloaded] : {std::pair(10, true), std::pair(50, false)}) {
    for (int step = 0; step < 3000; ++step) {
      for (int index = 0; index < served_per_refusal; ++index) shedder_.record_work(7, 1, 1000);
      shedder_.record_refusal(now_ += 1ms);
    }
    EXPECT_EQ(shedder_.is_overloaded(now_), is_overloaded);
  }
}

TEST_F(LoadShedderTest, ABacklogThatGrowsForASecondAfterAStallIsNoOverload) {
  now_ += 1min;
  stall_thread(2s);
  EXPECT_FALSE(run_turns(1s, 500us));
  EXPECT_FALSE(run_turns(30s, -100us));
}

TEST_F(LoadShedderTest, StallsAndBurstsThatDrainAreNoOverload) {
  now_ += 1min;
  EXPECT_FALSE(run_turns(200ms, 666us));
  EXPECT_FALSE(run_turns(3s, -100us));
  for (const Duration duration : {300ms, 1000ms, 3000ms}) {
    stall_thread(duration);
    EXPECT_FALSE(run_turns(2s, -50us));
  }
}

TEST_F(LoadShedderTest, AStartingNodeMayFallBehindForLonger) {
  stall_thread(350ms);
  EXPECT_FALSE(run_turns(8s, 200us));
  EXPECT_TRUE(run_turns(5s, 200us));
}

// The CPU does 100 reads of 10 KB per millisecond, and is congested while it has more than that queued.
TEST_F(LoadShedderTest, FloodsShareByWeightWhatTheOtherTenantsLeave) {
  constexpr size_t kReadBytes = 10'000;
  std::mt19937 random(1);
  int queued_count = 0;
  std::map<TenantId, int> served_counts;
  // Tenants 1 and 2 have those weights. 40 others offer one read each.
  const auto run_millisecond = [&](size_t first_count, size_t second_count) {
    std::vector<TenantId> tenants(first_count, 1);
    tenants.resize(first_count + second_count, 2);
    for (TenantId tenant = 100; tenant < 140; ++tenant) tenants.push_back(tenant);
    std::ranges::shuffle(tenants, random);
    queued_count = std::max(queued_count - 100, 0);
    for (const TenantId tenant : tenants) {
      if (!shedder_.try_admit_read(tenant, queued_count >= 100)) {
        EXPECT_LE(tenant, 2);
        continue;
      }
      shedder_.record_work(tenant, tenant == 2 ? 2 : 1, kReadBytes);
      ++served_counts[tenant];
      ++queued_count;
    }
  };
  for (int step = 0; step < 10; ++step) run_millisecond(250, 100);
  served_counts.clear();
  for (int step = 0; step < 1000; ++step) {
    run_millisecond(250, 100);
    ASSERT_LT(queued_count, 250);
  }
  EXPECT_NEAR(served_counts[1], 20'000, 500);
  EXPECT_NEAR(served_counts[2], 40'000, 500);
  for (int step = 0; step < 3; ++step) run_millisecond(0, 0);
  served_counts.clear();
  run_millisecond(60, 0);
  EXPECT_EQ(served_counts[1], 60);
}

}  // namespace
}  // namespace fstore
