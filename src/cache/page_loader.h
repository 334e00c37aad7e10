#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "cache/page_fetcher.h"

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

  // Returns an empty view, and notes the page as missing, if it is not in memory.
  PageView find_page(const PageReference& reference) {
    if (mode_ == Mode::kReader && pinned_.empty()) {
      if (const PageView page = cache_.find_page(reference.key)) return page;
    }
    return find_page_slowly(reference);
  }
  void prefetch_page(const PageReference& reference) const { cache_.prefetch_slot(reference.key); }
  // For Mode::kBackground, after find_page() returned the page.
  [[nodiscard]] const PagePointer& get_pinned_page(const PageKey& key) const { return pinned_.at(key); }

  [[nodiscard]] bool has_missing_pages() const { return !missing_.empty(); }
  [[nodiscard]] size_t get_missing_bytes() const;
  // Fails with kUnavailable at `deadline`.
  Task<Status> fetch_missing_pages(TimePoint deadline = kNoDeadline);
  // Starts fetching the missing pages into the cache, and forgets them.
  void request_missing_pages();

  void pin_page(PagePointer page);
  void release_pages();

 private:
  PageView find_page_slowly(const PageReference& reference);
  Future<PageFetcher::Pages> start_fetch();

  PageFetcher& fetcher_;
  const PageCache& cache_;
  Mode mode_;
  boost::unordered_flat_map<PageKey, PagePointer> pinned_;
  std::vector<PageReference> missing_;
};

}  // namespace fstore
