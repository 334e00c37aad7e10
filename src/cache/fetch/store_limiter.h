#pragma once

#include <atomic>

#include "admission/fair_semaphore.h"
#include "storage/object_store/concurrency_limit.h"

namespace fstore {

// The one limit on the store requests of a node's clients, and the fair queue in front of it. The limit falls when
// replies are slow, when the store throttles any request, and when background work is displaced.
//
// It is used on one executor, except where noted.
class StoreLimiter {
 public:
  StoreLimiter();

  FairSemaphore::Awaiter acquire_permit(const RequestContext& request, uint64_t byte_count);
  // While the request still has its permit. `throttled_count` is from ObjectStore::get_throttled_count().
  void record_response(TimePoint start_time, uint64_t byte_count, uint64_t throttled_count);
  // SIZE_MAX removes it.
  void set_max_count(size_t max_count);
  // Lowers the limit to `factor` times the requests in flight, if that is below 1. In any case it then grows slowly.
  void reduce_limit(double factor);

  // These two are thread-safe.
  [[nodiscard]] size_t get_limit() const { return limit_.load(std::memory_order_relaxed); }
  [[nodiscard]] QueueStatistics get_statistics() const { return semaphore_.get_statistics(); }

 private:
  void apply_limit();

  uint64_t throttled_count_ = 0;
  ConcurrencyLimit concurrency_;
  TimePoint reduction_time_ = kDistantPast;
  size_t response_count_ = 0;
  size_t max_count_ = SIZE_MAX;
  std::atomic<size_t> limit_ = concurrency_.get_count();
  FairSemaphore semaphore_;
};

}  // namespace fstore
