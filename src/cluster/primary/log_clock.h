#pragma once

#include <optional>

#include "cluster/primary/write_time.h"
#include "runtime/base/executor.h"
#include "storage/object_store/date_tracker.h"

namespace fstore {

// Simultaneous readings.
struct ClockReadings {
  TimePoint time;
  uint64_t wall_ms = 0;
  std::optional<TimeRange> store;
};

// A primary's source of log time. It keeps a range that contains the true time if the wall clock or the store's clock
// is right. Rows expire by the start of that range, and new deadlines count from its end. So no row expires early, even
// under a later primary, and the width of the range is the delay of an expiry. If the clocks agree, the width is 0.
//
// The range advances with the monotonic clock. Readings narrow it at once, but move it only as fast as a clock drifts,
// unless both clocks are far ahead of it.
//
// A few replies of the store bound its clock only to a second, so a wall clock that is ahead by less seems right. A
// primary that inherits deadlines therefore *calibrates* first: until further replies have narrowed those bounds, the
// range starts at the lower one.
class LogClock {
 public:
  // `log_time_ms` is that of the end of the log.
  explicit LogClock(uint64_t log_time_ms)
      : is_in_use_(log_time_ms > 0),
        calibration_end_time_(is_in_use_ ? kNoDeadline : kDistantPast),
        min_time_(std::chrono::milliseconds(log_time_ms)) {}

  WriteTime read_time(const ClockReadings& readings);
  // Called when a record has the time. Until then no deadline depends on the clock, so it may run backward.
  void mark_in_use() { is_in_use_ = true; }
  [[nodiscard]] Duration get_uncertainty() const { return max_time_ - min_time_; }
  // True if the last reading had only that reason for a range of more than one value.
  [[nodiscard]] bool is_calibrating() const { return is_calibrating_; }

 private:
  bool is_in_use_;
  bool is_calibrating_ = false;
  TimePoint calibration_end_time_;
  // Both are since the Unix epoch, as of `last_reading_time_`.
  Duration min_time_;
  Duration max_time_ = min_time_;
  std::optional<TimePoint> last_reading_time_;
};

}  // namespace fstore
