#include "cache/memory/memory_limiter.h"

#include <algorithm>

namespace fstore {
namespace {

// The cache's hash tables and the allocator's overhead grow with the cache. The catalog and the overlay do not.
constexpr size_t kOverheadPercent = 8;
constexpr size_t kFixedReserveBytes = 64 * kMiB;
// Up to this limit, the heap allowance is the only reserve.
constexpr size_t kMaxUnreservedLimitBytes = 128 * kMiB;
// A cache that regrew after every adoption would only evict again a second later.
constexpr size_t kDecayDivisor = 128;
// Below this share, misses would pin more memory than the cache had released.
constexpr size_t kMinCapacityDivisor = 8;
// Resident memory beyond the live allocations: code, stacks, and free memory. Returning the latter interrupts the
// readers and splits huge pages. Clients use it first, so that free memory does not add to their peak.
constexpr size_t kResidentAllowanceBytes = 152 * kMiB;

size_t subtract_saturating(size_t minuend, size_t subtrahend) { return minuend - std::min(minuend, subtrahend); }

}  // namespace

size_t MemoryLimiter::get_cache_budget_bytes(size_t limit_bytes) {
  return std::max(subtract_saturating(limit_bytes, limit_bytes / 100 * kOverheadPercent + kFixedReserveBytes),
                  std::min(limit_bytes, kMaxUnreservedLimitBytes));
}

MemoryLimiter::MemoryLimiter(PageCache& cache, Heap& heap, size_t limit_bytes)
    : cache_(cache), heap_(heap), limit_bytes_(limit_bytes) {
  cache_.set_capacity_bytes(get_cache_budget_bytes(limit_bytes));
}

void MemoryLimiter::adjust_capacity(size_t client_bytes) {
  const size_t max_live_bytes = limit_bytes_ + kHeapAllowanceBytes;
  const size_t live_bytes = heap_.measure_and_trim(max_live_bytes + kResidentAllowanceBytes);
  other_bytes_ = std::max(subtract_saturating(live_bytes, cache_.get_used_bytes() + client_bytes),
                          other_bytes_ - other_bytes_ / kDecayDivisor);
  cache_.set_capacity_bytes(std::clamp(subtract_saturating(max_live_bytes, other_bytes_),
                                       limit_bytes_ / kMinCapacityDivisor, get_cache_budget_bytes(limit_bytes_)));
  cache_.relocate_entries(get_entry_heap().release_evacuated_chunks());
}

}  // namespace fstore
