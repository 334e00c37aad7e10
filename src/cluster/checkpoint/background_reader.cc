#include "cluster/checkpoint/background_reader.h"

#include <deque>

namespace fstore {
namespace {
constexpr size_t kMaxRequestCount = 128;
}  // namespace

Task<Status> BackgroundReader::fetch_missing_pages(PageLoader& loader) {
  std::vector<PackRange> ranges = coalesce_pages(loader.take_missing_pages(), kDefaultMaxGapBytes);
  std::deque<Future<PageFetcher::Pages>> fetches;
  for (auto range = ranges.begin(); range != ranges.end() || !fetches.empty();) {
    if (range != ranges.end() && (fetches.empty() || !fetches.front().is_ready())) {
      co_await requests_.wait_for_task_count(kMaxRequestCount - 1);
      fetches.push_back(requests_.spawn(fetch_range(std::move(range++->pages))));
      continue;
    }
    PageFetcher::Pages pages = co_await fetches.front();
    fetches.pop_front();
    FSTORE_CO_RETURN_IF_ERROR(pages);
    for (PagePointer& page : *pages) loader.pin_page(std::move(page));
  }
  co_return Status();
}

Task<PageFetcher::Pages> BackgroundReader::fetch_range(std::vector<PageReference> pages) {
  co_return co_await fetcher_.fetch_pages(std::move(pages), Priority::kBackground);
}

}  // namespace fstore
