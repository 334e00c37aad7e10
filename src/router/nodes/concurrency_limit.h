#pragma once

#include <algorithm>
#include <utility>

#include "runtime/base/executor.h"

namespace fstore::router {

// How many reads one thread can have outstanding on a node before they only queue there.
//
// As in CoDel, a queue stands if even the quickest reply of an interval was delayed. Cold reads and single deep
// pipelines do not count, since the node serves other reads before them. Nor does any delay on a node with idle time:
// it is that of the network or the store, and a limit would only lower the throughput.
class ConcurrencyLimit {
 public:
  [[nodiscard]] bool is_reached(size_t outstanding_count) const {
    return outstanding_count >= std::min(limit_, rate_limit_);
  }
  [[nodiscard]] bool has_found_queue() const { return limit_ != SIZE_MAX; }

  // `delay` is the latency of a short read beyond the round trip, or 0 if the node has idle time.
  void record_delay(Duration delay, size_t outstanding_count, TimePoint now) {
    min_delay_ = std::min(min_delay_, delay);
    if (now - interval_start_time_ < kInterval) return;
    interval_start_time_ = now;
    if (std::exchange(min_delay_, Duration::max()) > kTargetDelay) {
      limit_ = std::max(kMinLimit, std::min(limit_, outstanding_count) * 3 / 4);
      queue_time_ = now;
    } else if (now - queue_time_ > kLimitLifetime) {
      limit_ = SIZE_MAX;
    } else if (2 * outstanding_count >= limit_) {  // A limit that was not tried would admit a burst.
      limit_ += 1 + limit_ / 8;
    }
  }

  void count_reply() { ++reply_count_; }
  // Called after each `period`. Returns the recent replies per second.
  double update_rate(std::chrono::duration<double> period) {
    return rate_ += (std::exchange(reply_count_, 0) / period.count() - rate_) / 4;
  }
  // Also limits the reads to those that the node answers within `latency`, unless that is 0.
  void set_target_latency(std::chrono::duration<double> latency) {
    rate_limit_ = latency > 0s ? kMinLimit + static_cast<size_t>(rate_ * latency.count()) : SIZE_MAX;
  }

 private:
  static constexpr Duration kInterval = 10ms;
  static constexpr Duration kTargetDelay = 750us;
  static constexpr size_t kMinLimit = 2;
  static constexpr Duration kLimitLifetime = 1s;

  size_t limit_ = SIZE_MAX;
  size_t rate_limit_ = SIZE_MAX;
  double reply_count_ = 0;
  double rate_ = 0;
  Duration min_delay_ = Duration::max();
  TimePoint queue_time_ = kDistantPast;  // When a queue last stood.
  TimePoint interval_start_time_ = kDistantPast;
};

}  // namespace fstore::router
