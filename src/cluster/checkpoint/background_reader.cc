#include "cluster/checkpoint/background_reader.h"

#include <deque>
#include <map>

#include "cluster/checkpoint/checkpoint_context.h"
#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"
#include "storage/object_store/confirmed_read.h"

namespace fstore {
namespace {
constexpr size_t kMaxRequestCount = 128;
constexpr size_t kMaxFailingPackRequestCount = 8;
}  // namespace

Task<Status> BackgroundReader::fetch_missing_pages(PageLoader& loader, PageCache::Admission admission) {
  std::vector<PackRange> ranges = coalesce_pages(loader.take_missing_pages(), kDefaultMaxGapBytes);
  std::deque<Future<PageFetcher::Pages>> fetches;
  for (auto range = ranges.begin(); range != ranges.end() || !fetches.empty();) {
    if (range != ranges.end() && (fetches.empty() || !fetches.front().is_ready())) {
      co_await wait_for_capacity();
      const PackId pack = range->pages.front().pack;
      if (is_pack_failing(pack) && failing_pack_requests_.get_task_count() == kMaxFailingPackRequestCount) {
        co_return make_error(ErrorCode::kUnavailable, "earlier reads of {} have failed", get_pack_key(pack));
      }
      TaskGroup& requests = is_pack_failing(pack) ? failing_pack_requests_ : requests_;
      fetches.push_back(requests.spawn(fetch_range(std::move(range++->pages), admission)));
      continue;
    }
    PageFetcher::Pages pages = co_await fetches.front();
    fetches.pop_front();
    FSTORE_CO_RETURN_IF_ERROR(pages);
    for (PagePointer& page : *pages) loader.pin_page(std::move(page));
  }
  co_return Status();
}

Task<PageFetcher::Pages> BackgroundReader::fetch_range(std::vector<PageReference> pages,
                                                       PageCache::Admission admission) {
  const auto fetch_pages = [&](ObjectStore& /*store*/, const GetRequest& request) {
    return fetcher_.fetch_pages(pages, request.priority, admission);
  };
  PageFetcher::Pages fetched = co_await read_or_confirm_absence<PageFetcher::Pages::value_type>(
      store_, {get_pack_key(pages.front().pack)}, fetch_pages);
  if (!fetched && is_transient_read_error(fetched.error())) report_failed_read(pages);
  co_return fetched;
}

Task<> BackgroundReader::wait_for_capacity() { return requests_.wait_for_task_count(kMaxRequestCount - 1); }

void BackgroundReader::report_failed_read(std::span<const PageReference> pages) {
  std::map<PackId, std::vector<PageReference>> pack_pages;
  for (const PageReference& page : pages) {
    if (!fetcher_.get_cache().contains_page(page.key)) pack_pages[page.pack].push_back(page);
  }
  for (auto& [pack, missing_pages] : pack_pages) {
    if (failing_packs_.insert(pack).second) retries_.spawn(retry_failed_read(std::move(missing_pages)));
  }
}

Task<> BackgroundReader::retry_failed_read(std::vector<PageReference> pages) {
  record_rare_branch("pack is not delivered");
  for (Backoff backoff(100ms, kInputReadTimeout);; co_await backoff.sleep()) {
    const PageFetcher::Pages fetched = co_await fetcher_.fetch_pages(pages, Priority::kBackground);
    if (fetched || !is_transient_read_error(fetched.error())) break;
  }
  failing_packs_.erase(pages.front().pack);
}

}  // namespace fstore
