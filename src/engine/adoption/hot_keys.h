#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "cache/memory/page_cache.h"

namespace fstore {

// The keys in those of some pages that readers have hit. A new leaf counts as hot if it holds one of them.
class HotKeys {
 public:
  HotKeys(std::span<const PageKey> pages, const PageCache& cache);

  // Both bounds are inclusive.
  [[nodiscard]] bool intersects_range(std::string_view first_key, std::string_view last_key) const;

 private:
  std::vector<PagePointer> leaves_;
  std::vector<std::string_view> keys_;  // Sorted. They point into leaves_.
};

}  // namespace fstore
