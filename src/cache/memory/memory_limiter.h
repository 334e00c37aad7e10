#pragma once

#include "cache/memory/page_cache.h"

namespace fstore {

// The process's allocator.
class Heap {
 public:
  virtual ~Heap() = default;

  // The memory that live allocations occupy, with the allocator's rounding, fragmentation and metadata. If more than
  // `max_resident_bytes` are resident, it also returns free memory to the operating system.
  virtual size_t measure_and_trim(size_t max_resident_bytes) = 0;
};

// Divides the memory limit. The page cache has a fixed budget, and clients have their own account, so no read load
// changes the cache's size. The rest of the limit is for the overlay, the catalog, fills, checkpoints and all indexes.
// Log application must not stop, so what exceeds that rest is borrowed from the cache, down to a minimum.
class MemoryLimiter {
 public:
  // Live allocations may exceed the limit by this much, so that a small limit still leaves room for pages.
  static constexpr size_t kHeapAllowanceBytes = 48 * kMiB;

  static size_t get_cache_budget_bytes(size_t limit_bytes);

  MemoryLimiter(PageCache& cache, Heap& heap, size_t limit_bytes);

  // Called periodically, when the pages that the previous call evicted have been freed. `client_bytes` are in the
  // clients' account.
  void adjust_capacity(size_t client_bytes);

 private:
  PageCache& cache_;
  Heap& heap_;
  const size_t limit_bytes_;
  size_t other_bytes_ = 0;  // The decaying maximum of the heap outside the cache and the clients' account.
};

}  // namespace fstore
