#pragma once

#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace fstore {

// Spreads a batch of background work over a period, in short slices with pauses between them. A thread that runs the
// batch in one piece keeps a CPU for whole scheduler slices of milliseconds, whatever its priority, and readers that
// wake up there wait that long. Work that is behind the schedule does not pause. See journal/reader-stalls.md.
class Pacer {
 public:
  static constexpr Duration kSliceDuration = 200us;
  static constexpr Duration kPauseDuration = 1ms;

  Pacer(size_t step_count, Duration period) : step_count_(step_count), period_(period) {}

  // Called before each step. If it returns true, the caller awaits end_slice().
  [[nodiscard]] bool count_step();
  Task<> end_slice();

 private:
  size_t step_count_;
  Duration period_;
  size_t step_index_ = 0;
  TimePoint start_time_ = get_current_time();
  TimePoint slice_start_time_ = start_time_;
};

// Gives each run of a recurring batch a share of the time since the previous run, so frequent runs pause less.
class PacingSchedule {
 public:
  Duration start_run();

 private:
  TimePoint previous_start_time_ = kDistantPast;
};

}  // namespace fstore
