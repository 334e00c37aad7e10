#include "engine/adoption/hot_keys.h"

#include <algorithm>

namespace fstore {

HotKeys::HotKeys(std::span<const PageKey> pages, PageLoader& loader) {
  for (const PageKey& key : pages) {
    if (loader.get_cache().get_page_use(key) != PageCache::PageUse::kHot) continue;
    const CachedPage* page = loader.peek_entry(key);
    if (page == nullptr || page->get_kind() != EntryKind::kLeaf) continue;
    const PageView leaf = page->get_view();
    for (size_t index = 0; index < leaf.get_entry_count(); ++index) keys_.push_back(leaf.get_key(index));
  }
  std::ranges::sort(keys_);
}

bool HotKeys::intersects_range(std::string_view first_key, std::optional<std::string_view> end_key) const {
  const auto key = std::ranges::lower_bound(keys_, first_key);
  return key != keys_.end() && (!end_key || *key < *end_key);
}

}  // namespace fstore
