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

// Gives the page cache whatever the rest of the process leaves of the memory limit. The rest is measured instead of
// accounted for, so it includes the overlay, pinned snapshots and pages, fetches, client buffers and all indexes.
class MemoryLimiter {
 public:
  // The heap may exceed the limit by this much, so that a small limit still leaves room for pages.
  static constexpr size_t kHeapAllowanceBytes = 32 * kMiB;

  MemoryLimiter(PageCache& cache, Heap& heap, size_t limit_bytes)
      : cache_(cache), heap_(heap), limit_bytes_(limit_bytes) {}

  // Called periodically, when the pages that the previous call evicted have been freed.
  void adjust_capacity();

 private:
  PageCache& cache_;
  Heap& heap_;
  const size_t limit_bytes_;
  size_t reserved_bytes_ = 0;  // The decaying maximum of the heap outside the cache.
};

}  // namespace fstore
