#pragma once

#include <vector>

#include "cache/fetch/page_fetcher.h"

namespace fstore {

// Fetches pages for one adoption, and decides which of them it need not wait for.
//
// A page that only the store has would cost a reader tens of milliseconds, so the adoption waits for it. A reader gets
// a page from a disk quickly by itself, so such pages are warmed only until `disk_deadline`. That bounds the first
// phase however little CPU time and disk bandwidth the readers leave it.
class NewPageFetcher {
 public:
  // A fetch pins its pages until the last has arrived, so it takes at most about this many bytes.
  static constexpr size_t kMaxBatchBytes = 32 * kMiB;

  NewPageFetcher(PageFetcher& fetcher, TimePoint disk_deadline) : fetcher_(fetcher), disk_deadline_(disk_deadline) {}

  [[nodiscard]] PageFetcher& get_page_fetcher() const { return fetcher_; }
  // True if a disk holds the page, and its deadline has passed.
  [[nodiscard]] bool should_skip_page(const PageReference& page);
  [[nodiscard]] bool has_skipped_pages() const { return has_skipped_pages_; }

  // Returns the pages that were not skipped, in any order. Fails with kUnavailable if the store has not delivered its
  // pages at `store_deadline`.
  Task<PageFetcher::Pages> fetch_pages(std::vector<PageReference> references, PageCache::Admission admission,
                                       TimePoint store_deadline);
  // The same for any number of pages, which it only caches.
  Task<Status> warm_pages(std::vector<PageReference> references, PageCache::Admission admission,
                          TimePoint store_deadline);

 private:
  PageFetcher& fetcher_;
  const TimePoint disk_deadline_;
  bool has_skipped_pages_ = false;
};

}  // namespace fstore
