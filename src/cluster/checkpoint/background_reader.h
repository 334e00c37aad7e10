#pragma once

#include "cache/fetch/page_loader.h"
#include "runtime/base/task_group.h"

namespace fstore {

// Fetches pages for work that runs beside the checkpoints. It keeps no more requests in flight than the store client
// has background connections, so a checkpoint's own requests never queue behind thousands of them.
class BackgroundReader {
 public:
  explicit BackgroundReader(PageFetcher& fetcher) : fetcher_(fetcher) {}

  // As PageLoader::fetch_missing_pages().
  Task<Status> fetch_missing_pages(PageLoader& loader);

 private:
  Task<PageFetcher::Pages> fetch_range(std::vector<PageReference> pages);

  PageFetcher& fetcher_;
  TaskGroup requests_;
};

}  // namespace fstore
