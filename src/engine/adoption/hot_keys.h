#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "cache/fetch/page_loader.h"

namespace fstore {

// The keys in those of some pages that readers have hit. A new leaf counts as hot if it holds one of them.
class HotKeys {
 public:
  // `loader` is in Mode::kBackground, and outlives this object.
  HotKeys(std::span<const PageKey> pages, PageLoader& loader);

  // `end_key` is exclusive.
  [[nodiscard]] bool intersects_range(std::string_view first_key, std::optional<std::string_view> end_key) const;

 private:
  std::vector<std::string_view> keys_;  // Sorted. They point into the loader's pages.
};

}  // namespace fstore
