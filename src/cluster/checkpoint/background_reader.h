#pragma once

#include <set>

#include "cache/fetch/page_loader.h"
#include "runtime/base/task_group.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Fetches pages for work that runs beside the checkpoints. It keeps no more requests in flight than the store client
// has background connections, so a checkpoint's own requests never queue behind thousands of them.
//
// It also tracks the packs that the store fails to deliver. Such a read lasts until its timeout, so checkpoints do not
// wait for these packs, and their reads have a separate, small limit.
class BackgroundReader {
 public:
  BackgroundReader(PageFetcher& fetcher, ObjectStore& store) : fetcher_(fetcher), store_(store) {}

  // As PageLoader::fetch_missing_pages(), but with kNotFound only for a pack that a listing omits.
  Task<Status> fetch_missing_pages(PageLoader& loader,
                                   PageCache::Admission admission = PageCache::Admission::kProbation);
  Task<> wait_for_capacity();

  // Each of their packs counts as failing until a retry of its `pages` succeeds or gets a definite error.
  void report_failed_read(std::span<const PageReference> pages);
  [[nodiscard]] bool is_pack_failing(PackId pack) const { return failing_packs_.contains(pack); }

 private:
  Task<PageFetcher::Pages> fetch_range(std::vector<PageReference> pages, PageCache::Admission admission);
  Task<> retry_failed_read(std::vector<PageReference> pages);

  PageFetcher& fetcher_;
  ObjectStore& store_;
  std::set<PackId> failing_packs_;
  TaskGroup requests_;
  TaskGroup failing_pack_requests_;
  TaskGroup retries_;
};

}  // namespace fstore
