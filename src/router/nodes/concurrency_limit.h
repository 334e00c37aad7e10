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
  [[nodiscard]] bool is_reached(size_t outstanding_count) const { return outstanding_count >= limit_; }

  // `delay` is the latency of a short read beyond the round trip, or 0 if the node has idle time.
  void record_reply(Duration delay, size_t outstanding_count, TimePoint now) {
    min_delay_ = std::min(min_delay_, delay);
    const bool has_backlog = now - backlog_time_ < kBacklogLifetime;
    if (now - interval_start_time_ < (has_backlog ? kBacklogInterval : kInterval)) return;
    interval_start_time_ = now;
    if (std::exchange(min_delay_, Duration::max()) > kTargetDelay) {
      limit_ = std::max(kMinLimit, std::min(limit_, outstanding_count) * 3 / 4);
      queue_time_ = now;
    } else if (now - queue_time_ > kLimitLifetime && !has_backlog) {
      limit_ = SIZE_MAX;
    } else if (2 * outstanding_count >= limit_) {  // A limit that was not tried would admit a burst.
      limit_ += 1 + limit_ / (has_backlog ? 32 : 8);
    }
  }

  // For a short read of a client that keeps sending. A backlog behind a disk, a peer or the store leaves the node idle
  // time, but no network is this slow. Reads that were sent before the last reduction do not show its effect.
  void record_open_loop_reply(TimePoint send_time, size_t outstanding_count, TimePoint now) {
    if (now - send_time < kBacklogDelay || send_time < backlog_time_) return;
    limit_ = std::max(kMinLimit, outstanding_count / static_cast<size_t>((now - send_time) / kBacklogTarget));
    backlog_time_ = now;
  }

 private:
  static constexpr Duration kInterval = 10ms;
  static constexpr Duration kTargetDelay = 1500us;
  static constexpr size_t kMinLimit = 8;
  static constexpr Duration kLimitLifetime = 1s;
  static constexpr Duration kBacklogDelay = 1s;
  static constexpr Duration kBacklogTarget = 250ms;
  // After a backlog the limit grows slowly, because an excess shows only after kBacklogDelay.
  static constexpr Duration kBacklogInterval = 100ms;
  static constexpr Duration kBacklogLifetime = 10s;

  size_t limit_ = SIZE_MAX;
  Duration min_delay_ = Duration::max();
  TimePoint queue_time_ = kDistantPast;  // When a queue last stood.
  TimePoint backlog_time_ = kDistantPast;
  TimePoint interval_start_time_ = kDistantPast;
};

}  // namespace fstore::router
