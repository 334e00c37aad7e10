#pragma once

#include <algorithm>
#include <atomic>

#include "runtime/base/executor.h"

namespace fstore {

// What a node knows of the clock by which writes see rows as expired. The log time lags behind that clock, so a read
// that must be current compares deadlines with both. Thread-safe.
class ExpiryClock {
 public:
  // The primary's clock showed `clock_ms` at `time`, on this node's monotonic clock, or later.
  void record_reading(TimePoint time, uint64_t clock_ms) {
    const int64_t offset_ms = compute_offset_ms(time, clock_ms);
    primary_offset_ms_ = offset_ms;
    offset_ms_ = offset_ms;
    time_to_live_offset_ms_ = offset_ms;
  }
  // The primary of a later term has another clock.
  void discard_reading() { primary_offset_ms_ = kNoOffset; }
  // For a proof without a reading: other clocks show from `min_ms` to `max_ms`, and the last reading decides between
  // them. If there was none, rows are overdue by the later clock, and times to live count from the earlier one.
  void record_range(TimePoint time, uint64_t min_ms, uint64_t max_ms) {
    const int64_t min_offset_ms = compute_offset_ms(time, min_ms);
    const int64_t max_offset_ms = compute_offset_ms(time, max_ms);
    const int64_t primary_offset_ms = primary_offset_ms_;
    const int64_t offset_ms = std::clamp(primary_offset_ms, min_offset_ms, max_offset_ms);
    offset_ms_ = primary_offset_ms == kNoOffset ? max_offset_ms : offset_ms;
    time_to_live_offset_ms_ = offset_ms;
  }
  // Both return 0 before the first reading or range.
  [[nodiscard]] uint64_t get_time_ms(TimePoint time) const { return add_offset(time, offset_ms_); }
  [[nodiscard]] uint64_t get_time_to_live_start_ms(TimePoint time) const {
    return add_offset(time, time_to_live_offset_ms_);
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

  static int64_t compute_offset_ms(TimePoint time, uint64_t clock_ms) {
    return static_cast<int64_t>(clock_ms) - to_milliseconds(time.time_since_epoch());
  }
  static uint64_t add_offset(TimePoint time, int64_t offset_ms) {
    return offset_ms == kNoOffset ? 0 : std::max<int64_t>(offset_ms + to_milliseconds(time.time_since_epoch()), 0);
  }

  alignas(64) std::atomic<int64_t> offset_ms_ = kNoOffset;
  std::atomic<int64_t> time_to_live_offset_ms_ = kNoOffset;
  std::atomic<int64_t> primary_offset_ms_ = kNoOffset;
  std::atomic<uint64_t> requested_deadline_ms_ = 0;
};

}  // namespace fstore
