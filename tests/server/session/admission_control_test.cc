#include "server/session/admission_control.h"

#include <gtest/gtest.h>

#include <functional>

namespace fstore {
namespace {

constexpr Duration kTurnInterval = 20ms;
constexpr Duration kLongDelay = 500ms;

class OverloadDetectorTest : public testing::Test {
 public:
  // Gives the session a turn every kTurnInterval. Returns whether it was overloading at any of them.
  bool run_turns(size_t turn_count, const std::function<size_t(size_t)>& get_backlog_bytes,
                 Duration delay = kLongDelay) {
    bool was_overloading = false;
    for (size_t index = 1; index <= turn_count; ++index) {
      now += kTurnInterval;
      detector.record_arrival(get_backlog_bytes(index), now);
      detector.record_turn(get_backlog_bytes(index), delay, now);
      was_overloading = was_overloading || detector.is_overloading(now);
    }
    return was_overloading;
  }

  void grow_backlog_during_wait() {
    detector.start_backlog(100, now);
    for (size_t index = 1; index <= 20; ++index) detector.record_arrival(index * 2000, now += kTurnInterval);
    detector.record_wait();
  }

  TimePoint now = TimePoint() + 1h;
  OverloadDetector detector;
};

TEST_F(OverloadDetectorTest, GrowingBacklogIsOverloadUntilItStopsGrowing) {
  detector.start_backlog(1000, now);
  EXPECT_TRUE(run_turns(5, [](size_t index) { return 1000 + 500 * index; }));
  now += 1s;
  EXPECT_FALSE(run_turns(500, [](size_t) { return 3500; }));
}

TEST_F(OverloadDetectorTest, ShortDelayIsNoOverload) {
  detector.start_backlog(1000, now);
  EXPECT_FALSE(run_turns(20, [](size_t index) { return 1000 + 500 * index; }, 10ms));
}

TEST_F(OverloadDetectorTest, SlidingWindowIsNoOverload) {
  detector.start_backlog(8000, now);
  EXPECT_FALSE(run_turns(1000, [](size_t index) { return 8000 + index * 7919 % 4000; }));
}

TEST_F(OverloadDetectorTest, WindowThatIsRefilledInStepsIsNoOverload) {
  detector.start_backlog(8000, now);
  for (int round = 0; round < 100; ++round) {
    detector.start_backlog(50, now);
    ASSERT_FALSE(run_turns(20, [](size_t index) { return std::min<size_t>(1000 * index, 8050); })) << round;
  }
  EXPECT_TRUE(run_turns(5, [](size_t index) { return 8000 + 1000 * index; }));
}

TEST_F(OverloadDetectorTest, EarlierBurstDelaysOnlyOneDetection) {
  detector.start_backlog(kMaxBacklogBytes, now);
  detector.start_backlog(1000, now);
  EXPECT_TRUE(run_turns(16, [](size_t index) { return kMaxBacklogBytes / 16 * index; }));
  detector.start_backlog(1000, now += 1s);
  EXPECT_TRUE(run_turns(5, [](size_t index) { return 1000 + 500 * index; }));
}

TEST_F(OverloadDetectorTest, OldBurstDelaysNoDetection) {
  detector.start_backlog(kMaxBacklogBytes, now);
  detector.start_backlog(1000, now += 10s);
  EXPECT_TRUE(run_turns(5, [](size_t index) { return 1000 + 500 * index; }));
}

TEST_F(OverloadDetectorTest, BulkPipelineIsNoOverload) {
  detector.start_backlog(6000, now);
  EXPECT_FALSE(run_turns(1000, [](size_t index) { return kMaxBacklogBytes + index * 1000; }));
}

TEST_F(OverloadDetectorTest, BacklogThatDrainsAfterWaitIsNoOverload) {
  grow_backlog_during_wait();
  EXPECT_FALSE(run_turns(39, [](size_t index) { return 40'000 - 1000 * index; }));
}

TEST_F(OverloadDetectorTest, BacklogThatStaysAfterWaitIsOverload) {
  grow_backlog_during_wait();
  EXPECT_TRUE(run_turns(5, [](size_t) { return kMaxBacklogBytes; }));
}

TEST_F(OverloadDetectorTest, ClientThatDoesNotReadIsNoOverload) {
  grow_backlog_during_wait();
  detector.record_blocked_send(40'000);
  EXPECT_FALSE(run_turns(100, [](size_t) { return kMaxBacklogBytes; }));
}

class TurnQuotaTest : public testing::Test {
 public:
  void record_polls(int count, Duration wait_duration, Duration dispatch_duration) {
    for (; count > 0; --count)
      quota.record_poll({wait_duration, dispatch_duration, now += wait_duration + dispatch_duration});
  }

  TimePoint now = TimePoint() + 1h;
  TurnQuota quota;
};

TEST_F(TurnQuotaTest, IsNeverExhaustedOnThreadWithIdleTime) {
  record_polls(1000, 150us, 850us);
  EXPECT_FALSE(quota.is_exhausted(kTurnBytes, 1h));
  record_polls(1, 0us, 500ms);
  EXPECT_FALSE(quota.is_exhausted(kTurnBytes, 1h));
  record_polls(100, 0us, 1ms);
  EXPECT_TRUE(quota.is_exhausted(kTurnBytes, 1h));
  record_polls(1, 3ms, 1ms);
  EXPECT_FALSE(quota.is_exhausted(kTurnBytes, 1h));
}

TEST_F(TurnQuotaTest, ShrinksWhilePollsAreLongAndRecovers) {
  record_polls(200, 0us, 1ms);
  EXPECT_FALSE(quota.is_exhausted(kTurnBytes, 0ms));
  EXPECT_TRUE(quota.is_exhausted(kTurnBytes, 2 * TurnQuota::kTargetDelay));
  record_polls(100, 0us, 2 * TurnQuota::kTargetDelay);
  EXPECT_TRUE(quota.is_exhausted(2 * kKiB, 0ms));
  EXPECT_FALSE(quota.is_exhausted(0, 1h));  // The first read of a turn is always served.
  record_polls(100, 0us, 1ms);
  EXPECT_FALSE(quota.is_exhausted(kTurnBytes, 0ms));
}

}  // namespace
}  // namespace fstore
