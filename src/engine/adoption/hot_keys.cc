#include "engine/adoption/hot_keys.h"

#include <algorithm>

namespace fstore {

HotKeys::HotKeys(std::span<const PageKey> pages, PageLoader& loader) {
  for (const PageKey& key : pages) {
    if (loader.get_cache().get_page_use(key) != PageCache::PageUse::kHot) continue;
    const CachedPage* page = loader.peek_entry(key);
    if (page == nullptr || page->get_kind() != EntryKind::kLeaf) continue;
    const PageView leaf = page->get_view();
    for (size_t index = 0; index < leaf.get_entry_count(); ++index) {
      const Row row = leaf.get_row(index);
      entries_.push_back({row.key, get_stored_size(row)});
    }
  }
  std::ranges::sort(entries_, {}, &Entry::key);
}

size_t HotKeys::count_bytes(std::string_view first_key, std::optional<std::string_view> end_key) const {
  size_t byte_count = 0;
  for (auto entry = std::ranges::lower_bound(entries_, first_key, {}, &Entry::key);
       entry != entries_.end() && (!end_key || entry->key < *end_key); ++entry) {
    byte_count += entry->row_bytes;
  }
  return byte_count;
}

}  // namespace fstore
