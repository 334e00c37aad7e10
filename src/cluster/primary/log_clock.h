#pragma once

#include <optional>

#include "cluster/primary/write_time.h"
#include "runtime/base/executor.h"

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
  // Called when a record has the time. Until then no deadline depends on the clock, so each reading sets it anew.
  void mark_in_use() { is_in_use_ = true; }

 private:
  void start_clock(const ClockReadings& readings);

  bool is_in_use_;
  bool may_be_behind_ = false;  // The store's clock is ahead of it, and has never agreed with the wall clock.
  Duration time_;               // Since the Unix epoch.
  std::optional<TimePoint> last_reading_time_;
};

}  // namespace fstore
