#include "engine/adoption/new_page_fetcher.h"

#include <algorithm>
#include <iterator>

namespace fstore {
namespace {

// Every follower pays for these gaps at every checkpoint, so they are smaller than a reader's.
constexpr size_t kMaxGapBytes = 8 * kKiB;

}  // namespace

bool NewPageFetcher::should_skip_page(const PageReference& page) {
  if (get_current_time() < disk_deadline_ || fetcher_.needs_store(page)) return false;
  has_skipped_pages_ = true;
  return true;
}

Task<PageFetcher::Pages> NewPageFetcher::fetch_pages(std::vector<PageReference> references,
                                                     PageCache::Admission admission, TimePoint store_deadline) {
  std::erase_if(references, [&](const PageReference& page) { return should_skip_page(page); });
  const auto disk_references =
      std::ranges::partition(references, [&](const PageReference& page) { return fetcher_.needs_store(page); });
  const TimePoint disk_deadline = std::min(disk_deadline_, store_deadline);
  std::optional<Future<PageFetcher::Pages>> disk_read;
  if (!disk_references.empty()) {
    disk_read = fetcher_.fetch_pages({disk_references.begin(), disk_references.end()}, Priority::kBackground, admission,
                                     kMaxGapBytes, disk_deadline);
    references.erase(disk_references.begin(), disk_references.end());
  }
  PageFetcher::Pages pages;
  if (!references.empty()) {
    Future<PageFetcher::Pages> store_read =
        fetcher_.fetch_pages(std::move(references), Priority::kBackground, admission, kMaxGapBytes);
    co_await store_read.wait_until_ready(store_deadline);
    if (!store_read.is_ready()) co_return make_error(ErrorCode::kUnavailable, "timeout while fetching new pages");
    pages = store_read.take_value();
  }
  if (!pages || !disk_read) co_return pages;
  co_await disk_read->wait_until_ready(disk_deadline);
  std::vector<PagePointer> disk_pages;
  if (disk_read->is_ready()) disk_pages = disk_read->take_value().value_or(std::vector<PagePointer>());
  if (disk_pages.empty()) has_skipped_pages_ = true;
  std::ranges::move(disk_pages, std::back_inserter(*pages));
  co_return pages;
}

Task<Status> NewPageFetcher::warm_pages(std::vector<PageReference> references, PageCache::Admission admission,
                                        TimePoint store_deadline) {
  std::ranges::sort(references, {}, [](const PageReference& page) { return std::pair(page.pack, page.offset); });
  Status status;
  for (auto next = references.begin(); next != references.end();) {
    std::vector<PageReference> batch;
    for (size_t byte_count = 0; next != references.end() && byte_count < kMaxBatchBytes; ++next) {
      byte_count += batch.emplace_back(*next).get_plain_length();
    }
    const PageFetcher::Pages pages = co_await fetch_pages(std::move(batch), admission, store_deadline);
    if (!pages) status = tl::unexpected(pages.error());
    if (has_error_code(status, ErrorCode::kUnavailable)) break;
  }
  co_return status;
}

}  // namespace fstore
