#pragma once

#include <algorithm>
#include <cstddef>

#include "runtime/base/executor.h"

namespace fstore {

// Congestion control for store requests. Without it, requests beyond the capacity of the path to the store queue there
// until all of them time out, including those of other priorities and other nodes. The limit converges so that the
// median latency is the target, so a store's ordinary tail does not lower it. Not thread-safe.
class ConcurrencyLimit {
 public:
  struct Options {
    size_t min_count;
    size_t initial_count;  // Also the limit after a period of low demand, which does not measure the capacity.
    size_t max_count;
    Duration target_latency;
  };

  explicit ConcurrencyLimit(const Options& options) : options_(options), count_(options.initial_count) {}

  [[nodiscard]] size_t get_count() const { return count_; }

  // In a round of requests, the limit at most doubles.
  void record_response(Duration latency, size_t running_count) {
    const size_t max_count = std::clamp(2 * running_count, options_.initial_count, options_.max_count);
    count_ = std::clamp(latency <= options_.target_latency ? count_ + 1 : count_ - 1, get_min_count(), max_count);
  }

  // For a sign of overload that a slow store does not give, so it ignores the minimum.
  void reduce_to(size_t count) { count_ = std::clamp<size_t>(count, 1, count_); }

  void increase_by_half() { count_ = std::min(count_ + count_ / 2 + 1, options_.max_count); }

  // Sets the limit to half of the requests in flight, once for all attempts that were in flight together.
  void record_stall(TimePoint start_time, TimePoint now, size_t running_count) {
    if (start_time < decrease_time_) return;
    decrease_time_ = now;
    count_ = std::max(std::min(count_, running_count) / 2, get_min_count());
  }

 private:
  [[nodiscard]] size_t get_min_count() const { return std::min(options_.min_count, count_); }

  Options options_;
  size_t count_;
  TimePoint decrease_time_ = kDistantPast;
};

}  // namespace fstore
