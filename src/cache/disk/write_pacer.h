#pragma once

#include <algorithm>

#include "runtime/base/bytes.h"
#include "runtime/base/executor.h"

namespace fstore {

// Limits the rate of the writes that nothing waits for while the same device is slow for readers. Used on one executor.
class WritePacer {
 public:
  // Returns the time at which a write of `byte_count` bytes may start. `slow_read_count` is a running total.
  TimePoint schedule_write(size_t byte_count, uint64_t slow_read_count, TimePoint now) {
    if (const Duration elapsed = now - adjustment_time_; elapsed >= kAdjustmentInterval) {
      const uint64_t new_count = slow_read_count - std::exchange(slow_read_count_, slow_read_count);
      const bool is_slow = std::cmp_greater(new_count, elapsed / kMinSlowReadInterval);
      time_per_mib_ = is_slow ? std::clamp(2 * time_per_mib_, kMinTimePerMib, kMaxTimePerMib) : time_per_mib_ * 7 / 8;
      adjustment_time_ = now;
    }
    const TimePoint start_time = std::max(next_write_time_, now);
    next_write_time_ = start_time + time_per_mib_ * static_cast<int64_t>(byte_count) / static_cast<int64_t>(kMiB);
    return start_time;
  }

 private:
  static constexpr Duration kAdjustmentInterval = 50ms;
  // 100 slow reads a second are a quarter of what a p99 allows at 40,000 reads a second.
  static constexpr Duration kMinSlowReadInterval = 10ms;
  static constexpr Duration kMinTimePerMib = 2ms;
  // A device that is slow for another reason still gets 100 GiB an hour.
  static constexpr Duration kMaxTimePerMib = 32ms;

  uint64_t slow_read_count_ = 0;
  Duration time_per_mib_{};
  TimePoint adjustment_time_ = kDistantPast;
  TimePoint next_write_time_ = kDistantPast;
};

}  // namespace fstore
