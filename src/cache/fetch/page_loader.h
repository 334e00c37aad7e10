#pragma once

#include <boost/container/small_vector.hpp>
#include <utility>
#include <vector>

#include "cache/fetch/page_fetcher.h"
#include "cache/fetch/pinned_pages.h"
#include "cache/memory/page_encoding.h"

namespace fstore {

// The pages of one operation. Tree algorithms are synchronous: they run against whatever is in memory and note what is
// missing. The caller then awaits fetch_missing_pages() and runs them again. Fetched pages stay pinned, so every
// round makes progress however small the cache is. Construction allocates nothing.
class PageLoader {
 public:
  enum class Mode : uint8_t {
    kReader,      // Lock-free. Needs an open ReadSection, and views of cache hits are valid only inside it.
    kBackground,  // Pins every page that it returns, and does not count hits.
  };

  PageLoader(PageFetcher& fetcher, Mode mode) : fetcher_(fetcher), cache_(fetcher.get_cache()), mode_(mode) {}

  // Returns null if the page is not in memory. In Mode::kReader it may be encoded.
  [[gnu::always_inline]] const CachedPage* peek_entry(const PageKey& key) {
    return is_first_pass() ? count_hit(cache_.find_entry(key)) : find_pinned_or_cached_entry(key);
  }
  // Returns null unless the cache has the page encoded, and the mode is Mode::kReader. It counts no hit.
  [[nodiscard]] const CachedPage* find_encoded_entry(const PageKey& key) const {
    const CachedPage* entry = mode_ == Mode::kReader ? cache_.find_entry(key) : nullptr;
    return entry != nullptr && entry->is_encoded() ? entry : nullptr;
  }
  // Returns the plain page, or an empty view if it is not in memory.
  PageView peek_page(const PageReference& reference) {
    const CachedPage* entry = peek_entry(reference.key);
    if (entry == nullptr) return {};
    return entry->is_encoded() ? decode_to_section_buffer(*entry) : entry->get_view();
  }
  // The same, but it notes the page as missing.
  PageView find_page(const PageReference& reference) {
    const PageView page = peek_page(reference);
    if (!page) note_missing_page(reference);
    return page;
  }
  void note_missing_page(const PageReference& reference) { missing_.push_back(reference); }
  void forget_missing_pages() { missing_.clear(); }
  // For a caller that fetches and pins them itself.
  std::vector<PageReference> take_missing_pages();
  [[nodiscard]] const PageCache& get_cache() const { return cache_; }
  [[nodiscard]] bool needs_store(const PageReference& reference) const { return fetcher_.needs_store(reference); }
  [[nodiscard]] bool is_page_pinned(const PageKey& key) const { return pinned_.find_page(key) != nullptr; }
  [[nodiscard]] bool has_pinned_pages() const { return !pinned_.is_empty(); }
  // Requires is_page_pinned(), which holds in Mode::kBackground after find_page() returned the page.
  [[nodiscard]] const PagePointer& get_pinned_page(const PageKey& key) const;

  [[nodiscard]] bool has_missing_pages() const { return !missing_.empty(); }
  [[nodiscard]] std::span<const PageReference> get_missing_pages() const { return {missing_.data(), missing_.size()}; }
  [[nodiscard]] size_t get_missing_bytes() const;
  [[nodiscard]] size_t get_pinned_bytes() const { return pinned_.get_byte_count(); }
  // Fetches and pins the missing pages, together. Fails with kUnavailable at the request's deadline.
  Task<Status> fetch_missing_pages(RequestContext request, FetchObserver* observer = nullptr);
  // The same, in the class that corresponds to the loader's mode.
  Task<Status> fetch_missing_pages(TimePoint deadline = kNoDeadline) {
    return fetch_missing_pages({get_priority(), deadline});
  }

  // True if the caller may use find_row().
  [[nodiscard]] bool can_find_rows() const { return mode_ == Mode::kReader && cache_.has_rows(); }
  // The cached version of a row in the trees of checkpoint `checkpoint_id`. Nothing means a miss.
  std::optional<Row> find_row(TableId table, const HashedKey& key, uint64_t checkpoint_id) {
    CachedPage* entry = cache_.find_row_entry(table, key, checkpoint_id);
    if (entry == nullptr) return std::nullopt;
    if (is_first_pass()) count_hit(entry);
    const CachedRow row(*entry);
    return Row{key.bytes, row.get_value(), false, row.get_deadline_ms()};
  }
  // For an operation that looks up single rows: the cache then prefers them to their pages.
  void prefer_rows() { admission_ = PageCache::Admission::kRowsFirst; }
  // Offers the cache a row of checkpoint `checkpoint_id`, if `leaf` was read from a cache source for this operation.
  void offer_row(TableId table, const HashedKey& key, const Row& row, const CachedPage& leaf, uint64_t checkpoint_id) {
    constexpr auto kTransient = CachedPage::Lifetime::kTransient;
    if (leaf.get_lifetime() != kTransient || !fetcher_.get_cache().should_admit_row(table, key, row)) return;
    fetcher_.insert_later(CachedRow::create(table, key, row.value, checkpoint_id, kTransient, row.deadline_ms));
  }

  void pin_page(PagePointer page);
  // Pins a copy of `page`, the decoded form of the cache entry `key`, so that the next round need not decode it again.
  void pin_decoded_page(const PageKey& key, PageView page);
  // Replaces its pinned and missing pages with those of `other`.
  void take_pages(PageLoader& other) {
    pinned_ = std::exchange(other.pinned_, {});
    missing_ = other.missing_;
  }
  void release_pages() { pinned_.clear(); }

 private:
  // False once an operation repeats its lookups after a fetch. Only the first pass of a reader counts hits.
  [[nodiscard]] bool is_first_pass() const { return mode_ == Mode::kReader && pinned_.is_empty(); }
  [[gnu::always_inline]] CachedPage* count_hit(CachedPage* entry) {
    if (entry != nullptr && cache_.count_hit(*entry)) [[unlikely]] {
      decode_later(*entry);
    }
    return entry;
  }
  void decode_later(CachedPage& entry);
  const CachedPage* find_pinned_or_cached_entry(const PageKey& key);
  [[nodiscard]] Priority get_priority() const {
    return mode_ == Mode::kReader ? Priority::kRead : Priority::kBackground;
  }

  PageFetcher& fetcher_;
  const PageCache& cache_;
  Mode mode_;
  PageCache::Admission admission_ = PageCache::Admission::kProbation;
  boost::container::small_vector<PageReference, 4> missing_;
  PinnedPages pinned_;
};

}  // namespace fstore
