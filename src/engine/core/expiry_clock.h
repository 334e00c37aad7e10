#pragma once

#include <algorithm>
#include <atomic>

#include "runtime/base/executor.h"

namespace fstore {

// What a node knows of the clock by which writes see rows as expired. The log time lags behind that clock, so a read
// that must be current compares deadlines with both. Thread-safe.
class ExpiryClock {
 public:
  // The clock showed `clock_ms` at `time`, on this node's monotonic clock, or later.
  void record_reading(TimePoint time, uint64_t clock_ms) {
    offset_ms_ = static_cast<int64_t>(clock_ms) - to_milliseconds(time.time_since_epoch());
  }
  // Returns 0 before the first reading.
  [[nodiscard]] uint64_t get_time_ms(TimePoint time) const {
    const int64_t offset_ms = offset_ms_;
    return offset_ms == kNoOffset ? 0 : std::max<int64_t>(offset_ms + to_milliseconds(time.time_since_epoch()), 0);
  }

  // A read waits for a log time after `deadline_ms`. The next probe passes that on to the primary.
  void request_expiry(uint64_t deadline_ms) {
    for (uint64_t previous = requested_deadline_ms_; previous < deadline_ms;) {
      if (requested_deadline_ms_.compare_exchange_weak(previous, deadline_ms)) return;
    }
  }
  // Returns the latest deadline that was requested since the last call, or 0.
  uint64_t take_requested_deadline_ms() { return requested_deadline_ms_.exchange(0); }

 private:
  static constexpr int64_t kNoOffset = INT64_MIN;

  alignas(64) std::atomic<int64_t> offset_ms_ = kNoOffset;
  std::atomic<uint64_t> requested_deadline_ms_ = 0;
};

}  // namespace fstore
