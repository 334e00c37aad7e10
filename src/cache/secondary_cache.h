#pragma once

#include <vector>

#include "base/future.h"
#include "cache/cached_page.h"
#include "object_store/object_store.h"

namespace fstore {

struct SecondaryCacheStatistics {
  uint64_t capacity_bytes = 0;  // 0 while the cache is unusable.
  uint64_t used_bytes = 0;
  uint64_t hit_count = 0;
  uint64_t written_bytes = 0;
  uint64_t error_count = 0;  // Failed system calls, and pages that failed verification.
};

// A larger and slower cache between memory and the store. It may lose any page at any time. All methods are
// thread-safe, and none waits for I/O.
class SecondaryCache {
 public:
  virtual ~SecondaryCache() = default;

  // True while pages from before a restart are still being indexed.
  [[nodiscard]] virtual bool is_loading() const = 0;
  [[nodiscard]] virtual bool contains_page(const PageKey& key) const = 0;
  // Returns verified pages in the order of `references`, and null for each miss. It may never complete.
  virtual Future<std::vector<PagePointer>> read_pages(std::vector<PageReference> references, Priority priority) = 0;
  // Stores the page unless the cache is busy. If it is stored already, `is_hot` protects it from the next eviction.
  virtual void offer_page(const PagePointer& page, bool is_hot) = 0;
  virtual void erase_page(const PageKey& key) = 0;

  [[nodiscard]] virtual SecondaryCacheStatistics get_statistics() const = 0;
};

}  // namespace fstore
