#pragma once

#include <algorithm>
#include <utility>

#include "runtime/base/executor.h"

namespace fstore::router {

// How many reads one thread can have outstanding on a node before they only queue there.
//
// As in CoDel, a queue stands if even the quickest reply of an interval was delayed. Cold reads and single deep
// pipelines do not count, since the node serves other reads before them.
class ConcurrencyLimit {
 public:
  [[nodiscard]] bool is_reached(size_t outstanding_count) const { return outstanding_count >= limit_; }

  // `delay` is the latency of a short read beyond the round trip.
  void record_reply(Duration delay, size_t outstanding_count, TimePoint now) {
    min_delay_ = std::min(min_delay_, delay);
    if (now - interval_start_time_ < kInterval) return;
    interval_start_time_ = now;
    const Duration min_delay = std::exchange(min_delay_, Duration::max());
    // A delay that remains with so few reads, such as that of the store, is no queue of this thread.
    if (limit_ > kMinLimit || outstanding_count > kMinLimit) busy_time_ = now;
    if (min_delay < base_delay_ || now - min_delay > busy_time_ + kInterval)
      base_delay_ = std::max<Duration>(min_delay, 0s);
    if (min_delay > kTargetDelay + base_delay_ * 3 / 2) {
      limit_ = std::max(kMinLimit, std::min(limit_, outstanding_count) * 3 / 4);
      queue_time_ = now;
    } else if (now - queue_time_ > kLimitLifetime) {
      limit_ = SIZE_MAX;
    } else if (2 * outstanding_count >= limit_) {  // A limit that was not tried would admit a burst.
      limit_ += 1 + limit_ / 8;
    }
  }

 private:
  static constexpr Duration kInterval = 10ms;
  static constexpr Duration kTargetDelay = 1500us;
  static constexpr size_t kMinLimit = 8;
  static constexpr Duration kLimitLifetime = 1s;

  size_t limit_ = SIZE_MAX;
  Duration base_delay_{};
  Duration min_delay_ = Duration::max();
  TimePoint busy_time_ = kDistantPast;   // When more than the minimum was last allowed or outstanding.
  TimePoint queue_time_ = kDistantPast;  // When a queue last stood.
  TimePoint interval_start_time_ = kDistantPast;
};

}  // namespace fstore::router
