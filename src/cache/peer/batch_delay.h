#pragma once

#include <algorithm>
#include <utility>

#include "runtime/base/executor.h"

namespace fstore {

// Decides how long a link's requests wait for others. Networks and their drivers saturate by packets, so a link whose
// requests queue anyway trades part of that time for fewer messages. See journal/peer-congestion.md.
class BatchDelay {
 public:
  // `latency` includes the delay.
  void record_latency(Duration latency) {
    min_latency_ = std::min(min_latency_, latency);
    queueing_time_ += (std::min(latency - min_latency_, kMaxQueueingTime) - queueing_time_) / kAverageWeight;
  }
  void record_request(TimePoint now) {
    const Duration interval = std::min(now - std::exchange(request_time_, now), kMaxQueueingTime);
    request_interval_ += (interval - request_interval_) / kAverageWeight;
  }
  // Zero unless the link is congested, and another request is likely to arrive meanwhile.
  [[nodiscard]] Duration get_delay() const {
    return queueing_time_ >= std::max(kMinQueueingTime, request_interval_) ? queueing_time_ / 2 : Duration::zero();
  }

 private:
  // Timers have a resolution of 1 ms.
  static constexpr Duration kMinQueueingTime = 2ms;
  static constexpr Duration kMaxQueueingTime = 12ms;
  // A short stall does not count as congestion.
  static constexpr int kAverageWeight = 128;

  Duration min_latency_ = Duration::max();
  Duration queueing_time_{};  // The average of what latencies exceed the minimum by.
  Duration request_interval_ = kMaxQueueingTime;
  TimePoint request_time_ = kDistantPast;
};

}  // namespace fstore
