#include "runtime/base/busy_poller.h"

#include <gtest/gtest.h>

namespace fstore {
namespace {

class PollingPolicyTest : public testing::Test {
 public:
  // Returns the percentage of `duration` for which the thread polls. Meanwhile it waits for a CPU for `delay_percent`.
  int64_t simulate_thread(Duration duration, Duration wait_time, int delay_percent) {
    Duration polled_time{};
    for (const TimePoint end_time = now + duration; now < end_time; now += wait_time) {
      if (policy.should_poll(now) && policy.needs_run_delay(now)) policy.record_run_delay(total_delay, now);
      if (policy.should_poll(now)) polled_time += wait_time;
      policy.record_wait(wait_time);
      total_delay += wait_time * delay_percent / 100;
      if (interruption > 0s && policy.should_poll(now) && total_delay >= reported_delay + interruption) {
        policy.record_interruption(interruption);
        reported_delay = total_delay;
      }
    }
    return 100 * polled_time / duration;
  }

  PollingPolicy policy{200us};
  TimePoint now = TimePoint() + 1h;
  Duration total_delay = 1s;
  Duration interruption{};  // Unless it is 0, the delay consists of interruptions of this length.
  Duration reported_delay = total_delay;
};

TEST_F(PollingPolicyTest, PollsOnlyWhileWaitsAreShort) {
  EXPECT_EQ(simulate_thread(1s, 300us, 0), 0);
  EXPECT_GE(simulate_thread(1s, 50us, 1), 99);
  EXPECT_EQ(simulate_thread(1s, 300us, 0), 0);
}

TEST_F(PollingPolicyTest, StopsWhileTheCpuIsContendedAndResumesAfterwards) {
  EXPECT_LE(simulate_thread(30s, 100us, 10), 1);
  simulate_thread(8s, 100us, 0);
  EXPECT_EQ(simulate_thread(1s, 100us, 0), 100);
}

TEST_F(PollingPolicyTest, OnlyLongInterruptionsAreContention) {
  interruption = 20us;
  EXPECT_GE(simulate_thread(1s, 100us, 10), 99);
  interruption = 1ms;
  EXPECT_LE(simulate_thread(30s, 100us, 10), 1);
}

TEST_F(PollingPolicyTest, ContinuesWithinItsToleratedDelay) {
  policy = PollingPolicy(200us, 30);
  EXPECT_GE(simulate_thread(1s, 100us, 10), 99);
  EXPECT_LE(simulate_thread(30s, 100us, 50), 1);
}

TEST_F(PollingPolicyTest, OneLongDelayStopsPollingBriefly) {
  simulate_thread(1s, 100us, 0);
  total_delay += 90ms;
  const int64_t polled_percent = simulate_thread(1s, 100us, 0);
  EXPECT_GE(polled_percent, 70);
  EXPECT_LT(polled_percent, 100);
}

TEST(BusyPoller, ReturnsEventsAndBlocksOnceThePollTimeIsOver) {
  std::atomic<Duration> polled_time{};
  BusyPoller poller(1ms, polled_time);
  for (int count = 1; count < 100; ++count) EXPECT_EQ(poller.wait_for_events([&](bool) { return count; }), count);
  EXPECT_EQ(poller.wait_for_events([](bool may_block) { return may_block ? 7 : 0; }), 7);
}

}  // namespace
}  // namespace fstore
