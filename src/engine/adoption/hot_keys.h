#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "cache/fetch/page_loader.h"

namespace fstore {

// The keys in those of some pages that readers have hit.
class HotKeys {
 public:
  // `loader` is in Mode::kBackground, and outlives this object.
  HotKeys(std::span<const PageKey> pages, PageLoader& loader);

  // The stored size of their rows in a range. `end_key` is exclusive.
  [[nodiscard]] size_t count_bytes(std::string_view first_key, std::optional<std::string_view> end_key) const;

 private:
  struct Entry {
    std::string_view key;  // It points into one of the loader's pages.
    size_t row_bytes;
  };
  std::vector<Entry> entries_;  // Sorted by key.
};

}  // namespace fstore
