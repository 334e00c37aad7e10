#pragma once

#include <absl/container/btree_map.h>

#include <utility>

#include "storage/format/page_reference.h"

namespace fstore {

// The pages that relocation has replaced: copied to another pack, or rewritten with new locations of their children.
// A replacement has the same rows below it, and the same plain length. No page returns to an earlier location.
class PageMoves {
 public:
  void add_move(const PageReference& old_page, const PageReference& new_page) {
    new_pages_.emplace(std::pair(old_page.pack, old_page.offset), new_page);
  }
  void add_moves(const PageMoves& other) { new_pages_.insert(other.new_pages_.begin(), other.new_pages_.end()); }
  // Returns the last replacement of `page`, or `page` if it has none.
  [[nodiscard]] PageReference find_current_page(PageReference page) const {
    while (true) {
      const auto entry = new_pages_.find({page.pack, page.offset});
      if (entry == new_pages_.end()) return page;
      page = entry->second;
    }
  }

 private:
  absl::btree_map<std::pair<PackId, uint32_t>, PageReference> new_pages_;  // By the old pack and offset.
};

}  // namespace fstore
