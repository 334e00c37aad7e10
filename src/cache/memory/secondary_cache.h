#pragma once

#include <vector>

#include "cache/memory/cached_page.h"
#include "runtime/base/future.h"
#include "storage/object_store/object_store.h"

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
  // A busy cache refuses pages in this order.
  enum class Urgency : uint8_t {
    kLow,     // The caller can offer the page again.
    kNormal,  // The page leaves memory.
    kHigh,    // The page is hot. If it is stored already, this protects it from the next eviction.
  };

  virtual ~SecondaryCache() = default;

  // True while pages from before a restart are still being indexed.
  [[nodiscard]] virtual bool is_loading() const = 0;
  [[nodiscard]] virtual bool contains_page(const PageKey& key) const = 0;
  // Returns the verified, transient page if that takes only microseconds, and otherwise null.
  virtual PagePointer try_read_page(const PageReference& reference) = 0;
  // Returns verified pages in the order of `references`, and null for each miss. It may never complete.
  virtual Future<std::vector<PagePointer>> read_pages(std::vector<PageReference> references, Priority priority) = 0;
  // Returns false if the cache is too busy to take the page.
  virtual bool offer_page(const PagePointer& page, Urgency urgency) = 0;
  virtual void erase_page(const PageKey& key) = 0;

  [[nodiscard]] virtual SecondaryCacheStatistics get_statistics() const = 0;
};

}  // namespace fstore
