#include "cache/memory/memory_limiter.h"

#include <algorithm>

namespace fstore {
namespace {

// A cache that regrew after every adoption would only evict again a second later.
constexpr size_t kDecayDivisor = 128;
// Below this share, misses would pin more memory than the cache had released.
constexpr size_t kMinCapacityDivisor = 8;
// Free memory that may stay resident for reuse.
constexpr size_t kFreeAllowanceBytes = 32 * kMiB;
// Part of the limit stays unallocated and absorbs the heap's fluctuation. Trimming that instead interrupts the readers.
constexpr size_t kHeadroomDivisor = 8;
constexpr size_t kMaxHeadroomBytes = 64 * kMiB;

}  // namespace

void MemoryLimiter::adjust_capacity() {
  const size_t heap_bytes = heap_.measure_and_trim(limit_bytes_ + kHeapAllowanceBytes + kFreeAllowanceBytes);
  const size_t max_heap_bytes =
      limit_bytes_ + kHeapAllowanceBytes - std::min(limit_bytes_ / kHeadroomDivisor / kMiB * kMiB, kMaxHeadroomBytes);
  const size_t other_bytes = heap_bytes - std::min(heap_bytes, cache_.get_used_bytes());
  reserved_bytes_ = std::max(other_bytes, reserved_bytes_ - reserved_bytes_ / kDecayDivisor);
  cache_.set_capacity_bytes(
      std::max(max_heap_bytes - std::min(max_heap_bytes, reserved_bytes_), limit_bytes_ / kMinCapacityDivisor));
}

}  // namespace fstore
