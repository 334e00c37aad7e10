#pragma once

#include <optional>

#include "cluster/primary/write_time.h"
#include "runtime/base/executor.h"
#include "storage/format/log_segment.h"

namespace fstore {

// Simultaneous readings. All `_ms` values are Unix times.
struct ClockReadings {
  TimePoint time;
  uint64_t wall_ms = 0;
  std::optional<uint64_t> min_store_ms;  // See ObjectStore::find_min_clock_time_ms().
  uint64_t max_store_ms = UINT64_MAX;    // See ObjectStore::get_max_clock_time_ms().
};

// A primary's source of log time. A clock that is ahead expires rows early. So does one that is behind, because the
// deadlines that count from it are too early once it is corrected. This one therefore runs at the rate of the monotonic
// clock, never runs backward, and steps forward only to a time on which the wall clock and the store agree.
class LogClock {
 public:
  // `log_time_ms` is that of the end of the log.
  explicit LogClock(uint64_t log_time_ms)
      : is_in_use_(log_time_ms > 0), time_(std::chrono::milliseconds(log_time_ms)) {}

  WriteTime read_time(const ClockReadings& readings);
  // Called when a record has the time. Until then no deadline depends on the clock, so it may run backward.
  void mark_in_use() { is_in_use_ = true; }
  // Called for each record with deadlines. If they count from an unconfirmed time, no step passes them.
  void note_deadlines(const LogRecord& record);

 private:
  void start_clock(const ClockReadings& readings);
  void advance_clock(Duration elapsed, std::optional<uint64_t> agreed_ms);

  bool is_in_use_;
  bool is_confirmed_ = false;      // The wall clock and the store have agreed on `time_`.
  bool may_be_behind_ = false;     // It has started at the earlier of the two clocks, which have not agreed since.
  bool is_store_behind_ = false;   // At that start, the store's clock was before the log time.
  bool uses_later_clock_ = false;  // The last reading has counted deadlines from a time after `time_`.
  uint64_t max_unconfirmed_deadline_ms_ = 0;
  Duration time_;  // Since the Unix epoch.
  std::optional<TimePoint> last_reading_time_;
};

}  // namespace fstore
