#include "server/session/open_loop_detector.h"

#include <gtest/gtest.h>

#include <functional>

namespace fstore {
namespace {

constexpr Duration kTurnInterval = 20ms;

class OpenLoopDetectorTest : public testing::Test {
 public:
  // Gives the session a turn every kTurnInterval. Returns whether it was open-loop at any of them.
  bool run_turns(size_t turn_count, const std::function<size_t(size_t)>& get_backlog_bytes) {
    bool was_open_loop = false;
    for (size_t index = 1; index <= turn_count; ++index) {
      now += kTurnInterval;
      detector.record_arrival(get_backlog_bytes(index), now);
      was_open_loop = was_open_loop || detector.is_open_loop();
    }
    return was_open_loop;
  }

  void grow_backlog() {
    detector.start_backlog(100, now);
    for (size_t index = 1; index <= 20; ++index) detector.record_arrival(index * 2000, now += kTurnInterval);
  }

  TimePoint now = TimePoint() + 1h;
  OpenLoopDetector detector;
};

TEST_F(OpenLoopDetectorTest, GrowingBacklogIsOpenLoopAndAConstantOneIsNot) {
  detector.start_backlog(1000, now);
  EXPECT_TRUE(run_turns(5, [](size_t index) { return 1000 + 500 * index; }));
  detector.forget_history(3500);
  EXPECT_FALSE(run_turns(500, [](size_t) { return 3500; }));
}

TEST_F(OpenLoopDetectorTest, WindowThatFillsGraduallyIsClosedLoopOnceItIsFull) {
  detector.start_backlog(40, now);
  run_turns(75, [](size_t index) { return std::min<size_t>(160 * index, 5120); });
  EXPECT_FALSE(run_turns(500, [](size_t) { return 5120; }));
}

TEST_F(OpenLoopDetectorTest, BacklogThatGrowsAtAConstantRateStaysOpenLoop) {
  detector.start_backlog(40, now);
  for (size_t index = 1; index <= 3000; ++index) {
    detector.record_arrival(40 * index, now += kTurnInterval);
    ASSERT_TRUE(index < 10 || detector.is_open_loop()) << index;
  }
}

TEST_F(OpenLoopDetectorTest, SlidingWindowIsClosedLoop) {
  detector.start_backlog(8000, now);
  EXPECT_FALSE(run_turns(1000, [](size_t index) { return 8000 + index * 7919 % 4000; }));
}

TEST_F(OpenLoopDetectorTest, WindowThatIsRefilledInStepsIsClosedLoop) {
  detector.start_backlog(8000, now);
  for (int round = 0; round < 100; ++round) {
    detector.start_backlog(50, now);
    ASSERT_FALSE(run_turns(20, [](size_t index) { return std::min<size_t>(1000 * index, 8050); })) << round;
  }
  EXPECT_TRUE(run_turns(5, [](size_t index) { return 8000 + 1000 * index; }));
}

TEST_F(OpenLoopDetectorTest, EarlierBurstDelaysOnlyOneDetection) {
  detector.start_backlog(kMaxBacklogBytes, now);
  detector.start_backlog(1000, now);
  EXPECT_TRUE(run_turns(16, [](size_t index) { return kMaxBacklogBytes / 16 * index; }));
  detector.forget_history(0);
  detector.start_backlog(1000, now += 1s);
  EXPECT_TRUE(run_turns(5, [](size_t index) { return 1000 + 500 * index; }));
}

TEST_F(OpenLoopDetectorTest, OldBurstDelaysNoDetection) {
  detector.start_backlog(kMaxBacklogBytes, now);
  detector.start_backlog(1000, now += 10s);
  EXPECT_TRUE(run_turns(5, [](size_t index) { return 1000 + 500 * index; }));
}

TEST_F(OpenLoopDetectorTest, BulkPipelineIsClosedLoop) {
  detector.start_backlog(6000, now);
  EXPECT_FALSE(run_turns(1000, [](size_t index) { return kMaxBacklogBytes + index * 1000; }));
}

TEST_F(OpenLoopDetectorTest, ClientThatDoesNotReadIsClosedLoop) {
  grow_backlog();
  detector.record_blocked_send(40'000);
  EXPECT_FALSE(run_turns(100, [](size_t) { return kMaxBacklogBytes; }));
}

}  // namespace
}  // namespace fstore
