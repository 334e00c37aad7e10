#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "cache/memory/cached_page.h"

namespace fstore {

// A set of pages by key. It allocates nothing for the few pages of a short read.
class PinnedPages {
 public:
  [[nodiscard]] bool is_empty() const { return first_pages_.empty(); }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  // Null if the page is absent. Valid until the next change.
  [[nodiscard]] const PagePointer* find_page(const PageKey& key) const {
    for (const auto& [page_key, page] : first_pages_) {
      if (page_key == key) return &page;
    }
    if (!further_pages_) return nullptr;
    const auto entry = further_pages_->find(key);
    return entry != further_pages_->end() ? &entry->second : nullptr;
  }
  // Returns false, and does nothing, if the set has a page with the same key.
  bool add_page(PagePointer page) {
    const PageKey key = page->get_key();
    if (find_page(key) != nullptr) return false;
    byte_count_ += page->get_bytes().size();
    if (first_pages_.size() < kInlinePageCount) {
      first_pages_.emplace_back(key, std::move(page));
      return true;
    }
    if (!further_pages_) further_pages_ = std::make_unique<PageMap>();
    further_pages_->emplace(key, std::move(page));
    return true;
  }
  void clear() {
    first_pages_.clear();
    further_pages_.reset();
    byte_count_ = 0;
  }

 private:
  using PageMap = boost::unordered_flat_map<PageKey, PagePointer>;
  static constexpr size_t kInlinePageCount = 8;

  size_t byte_count_ = 0;
  std::unique_ptr<PageMap> further_pages_;
  boost::container::static_vector<std::pair<PageKey, PagePointer>, kInlinePageCount> first_pages_;
};

}  // namespace fstore
