#pragma once

#include <algorithm>

#include "runtime/base/executor.h"

namespace fstore {

// Notices a pause of the machine that the monotonic clock omits, by the step with which the wall clock catches up. Any
// other forward step looks the same, and costs one proof of freshness.
class PauseDetector {
 public:
  explicit PauseDetector(const Executor& clock) : clock_(clock) { read_time(clock.get_time()); }

  // Returns the monotonic time. `earlier_time` is a recent reading of it.
  TimePoint read_time(TimePoint earlier_time) {
    const auto wall_ms = static_cast<int64_t>(clock_.get_wall_time_ms());
    const TimePoint now = clock_.get_time();
    // The thread can be preempted between the readings, so they only bound the offset.
    const int64_t max_offset_ms = wall_ms - to_milliseconds(earlier_time.time_since_epoch());
    const bool has_stepped = wall_ms - to_milliseconds(now.time_since_epoch()) - kMaxUnnoticedStepMs > offset_ms_;
    if (has_stepped) pause_end_time_ = now;
    offset_ms_ = has_stepped ? max_offset_ms : std::min(offset_ms_, max_offset_ms);
    return now;
  }
  // The monotonic clock does not measure the age of an earlier event.
  [[nodiscard]] TimePoint get_pause_end_time() const { return pause_end_time_; }

 private:
  static constexpr int64_t kMaxUnnoticedStepMs = 10;

  const Executor& clock_;
  int64_t offset_ms_ = INT64_MAX;  // An upper bound of the wall clock minus the monotonic one.
  TimePoint pause_end_time_ = kDistantPast;
};

}  // namespace fstore
