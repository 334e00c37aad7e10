#include "engine/adoption/hot_keys.h"

#include <algorithm>

namespace fstore {

HotKeys::HotKeys(std::span<const PageKey> pages, const PageCache& cache) {
  for (const PageKey& key : pages) {
    PagePointer page = cache.get_page_use(key) == PageCache::PageUse::kHot ? cache.pin_page(key) : nullptr;
    if (!page || !page->get_view().is_leaf()) continue;
    const PageView leaf = leaves_.emplace_back(std::move(page))->get_view();
    for (size_t index = 0; index < leaf.get_entry_count(); ++index) keys_.push_back(leaf.get_key(index));
  }
  std::ranges::sort(keys_);
}

bool HotKeys::intersects_range(std::string_view first_key, std::string_view last_key) const {
  const auto key = std::ranges::lower_bound(keys_, first_key);
  return key != keys_.end() && *key <= last_key;
}

}  // namespace fstore
