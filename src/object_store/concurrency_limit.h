#pragma once

#include <algorithm>
#include <cstddef>

#include "base/executor.h"

namespace fstore {

// Congestion control for store requests. Without it, requests beyond the capacity of the path to the store queue there
// until all of them time out, including those of other priorities. Starts at `max_count`. Not thread-safe.
class ConcurrencyLimit {
 public:
  ConcurrencyLimit(size_t min_count, size_t max_count, Duration target_latency)
      : min_count_(min_count), max_count_(max_count), count_(max_count), target_latency_(target_latency) {}

  [[nodiscard]] size_t get_count() const { return count_; }

  void record_response(Duration latency) {
    if (latency <= target_latency_) count_ = std::min(count_ + 1, max_count_);
  }

  // Sets the limit to half of the requests in flight, once for all attempts that were in flight together.
  void record_stall(TimePoint start_time, TimePoint now, size_t running_count) {
    if (start_time < decrease_time_) return;
    decrease_time_ = now;
    count_ = std::max(std::min(count_, running_count) / 2, min_count_);
  }

 private:
  size_t min_count_;
  size_t max_count_;
  size_t count_;
  Duration target_latency_;
  TimePoint decrease_time_ = kDistantPast;
};

}  // namespace fstore
