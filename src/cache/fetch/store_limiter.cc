#include "cache/fetch/store_limiter.h"

#include "runtime/base/bytes.h"

namespace fstore {
namespace {

// The maximum is the store client's connections for readers.
constexpr ConcurrencyLimit::Options kConcurrency = {
    .min_count = 64, .initial_count = 512, .max_count = 2048, .target_latency = 250ms};
constexpr Duration kStallLatency = 6 * kConcurrency.target_latency;
constexpr Duration kTargetDelay = 10ms;
// For this long after a reduction, only one in this many replies raises the limit. So 3% of the requests are throttled.
constexpr Duration kSlowGrowthTime = 1s;
constexpr size_t kSlowGrowthDivisor = 32;
// A store may also reply 503 for reasons other than load.
constexpr size_t kMinThrottledCount = 16;
// A longer request counts as several, and may take that many times as long.
constexpr uint64_t kBytesPerRequest = kMiB;

uint64_t get_cost(uint64_t byte_count) { return 1 + byte_count / kBytesPerRequest; }

}  // namespace

StoreLimiter::StoreLimiter()
    : concurrency_(kConcurrency), semaphore_("the store", get_limit(), {.target_delay = kTargetDelay}) {}

FairSemaphore::Awaiter StoreLimiter::acquire_permit(const RequestContext& request, uint64_t byte_count) {
  return semaphore_.acquire_permit(request, get_cost(byte_count));
}

void StoreLimiter::record_response(TimePoint start_time, uint64_t byte_count, uint64_t throttled_count) {
  const TimePoint now = get_current_time();
  const Duration latency = (now - start_time) / static_cast<int64_t>(get_cost(byte_count));
  const size_t running_count = semaphore_.get_used_cost();
  if (now - reduction_time_ > kSlowGrowthTime || ++response_count_ % kSlowGrowthDivisor == 0) {
    concurrency_.record_response(latency, running_count);
  }
  if (latency > kStallLatency) concurrency_.record_stall(start_time, now, running_count);
  const uint64_t previous_count = std::exchange(throttled_count_, throttled_count);
  if (const uint64_t new_count = throttled_count_ - previous_count; new_count > 0) {
    const size_t count = std::min(concurrency_.get_count(), std::max(running_count, kConcurrency.min_count));
    concurrency_.reduce_to(std::max(count - std::min(new_count, count / 2), kMinThrottledCount));
    reduction_time_ = now;
  }
  apply_limit();
}

void StoreLimiter::set_max_count(size_t max_count) {
  max_count_ = max_count;
  apply_limit();
}

void StoreLimiter::reduce_limit(double factor) {
  const size_t count = std::min(concurrency_.get_count(), semaphore_.get_used_cost());
  reduction_time_ = get_current_time();
  if (count > 0 && factor < 1) concurrency_.reduce_to(static_cast<size_t>(factor * static_cast<double>(count)));
  apply_limit();
}

void StoreLimiter::apply_limit() {
  limit_.store(std::min(concurrency_.get_count(), max_count_), std::memory_order_relaxed);
  semaphore_.set_capacity(get_limit());
}

}  // namespace fstore
