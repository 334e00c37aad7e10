#include "runtime/base/pacer.h"

#include <gtest/gtest.h>

#include "support/scheduler.h"

namespace fstore {
namespace {

// Each step takes `step_duration` of virtual time.
Task<Duration> run_steps(size_t step_count, Duration step_duration, Duration period) {
  const TimePoint start_time = get_current_time();
  Pacer pacer(step_count, period);
  for (size_t index = 0; index < step_count; ++index) {
    if (pacer.count_step()) co_await pacer.end_slice();
    co_await sleep_for(step_duration);
  }
  co_return get_current_time() - start_time;
}

Duration time_steps(size_t step_count, Duration step_duration, Duration period) {
  Scheduler scheduler;
  return scheduler.run_task(scheduler.create_executor(), run_steps(step_count, step_duration, period));
}

TEST(PacerTest, SpreadsWorkOverThePeriod) {
  const Duration elapsed = time_steps(1000, 100us, 300ms);
  EXPECT_GT(elapsed, 295ms);
  EXPECT_LT(elapsed, 301ms);
}

TEST(PacerTest, DoesNotDelayWorkThatExceedsThePeriod) { EXPECT_EQ(time_steps(1000, 400us, 300ms), 400ms); }

TEST(PacerTest, PausesOncePerSliceOfLittleWork) {
  EXPECT_EQ(time_steps(10, 100us, 300ms), 1ms + 4 * Pacer::kPauseDuration);
}

}  // namespace
}  // namespace fstore
