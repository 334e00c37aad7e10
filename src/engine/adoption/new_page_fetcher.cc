#include "engine/adoption/new_page_fetcher.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <iterator>
#include <map>

#include "runtime/base/coverage.h"
#include "runtime/base/pacer.h"

namespace fstore {
namespace {

// Every follower pays for these gaps at every checkpoint, so they are smaller than a reader's.
constexpr size_t kMaxGapBytes = 8 * kKiB;
// A range is one request to a disk, and verifying its pages takes about Pacer::kSliceDuration.
constexpr size_t kMaxRangeBytes = 128 * kKiB;
constexpr size_t kMaxPendingRangeCount = 8;
constexpr Duration kStopPollInterval = 20ms;

struct PageRange {
  std::span<const NewPage> pages;
  double mean_read_count;
};

void sort_by_location(std::span<NewPage> pages) {
  std::ranges::sort(pages, {},
                    [](const NewPage& page) { return std::pair(page.reference.pack, page.reference.offset); });
}

// Among the appended ranges, those of the most frequently read tables come first.
void append_ranges(std::span<NewPage> pages, std::vector<PageRange>& ranges) {
  sort_by_location(pages);
  const ptrdiff_t earlier_count = std::ssize(ranges);
  while (!pages.empty()) {
    const PageReference& first = pages.front().reference;
    size_t page_count = 1;
    double read_count = pages.front().table_read_count;
    for (; page_count < pages.size(); read_count += pages[page_count++].table_read_count) {
      const PageReference& page = pages[page_count].reference;
      if (page.pack != first.pack || uint64_t{page.offset} + page.length - first.offset > kMaxRangeBytes) break;
    }
    ranges.push_back({pages.first(page_count), read_count / static_cast<double>(page_count)});
    pages = pages.subspan(page_count);
  }
  std::ranges::sort(ranges.begin() + earlier_count, ranges.end(), {},
                    [](const PageRange& range) { return std::pair(-range.mean_read_count, range.pages.data()); });
}

}  // namespace

bool NewPageFetcher::should_skip_page(const PageReference& page) {
  if (!is_stopped() || fetcher_.needs_store(page)) return false;
  has_skipped_pages_ = true;
  return true;
}

bool NewPageFetcher::should_skip_table(uint32_t table_read_count) const {
  return table_read_count == 0 && fetcher_.get_cache().is_full();
}

Task<Status> NewPageFetcher::warm_pages(std::vector<NewPage> pages, TimePoint store_deadline, Duration pacing_period,
                                        std::vector<PagePointer>* output) {
  TaskGroup tasks;
  tasks.spawn(read_from_disks(extract_disk_pages(pages), pacing_period, output));
  sort_by_location(pages);
  const Status status = co_await read_from_store(pages, store_deadline, output);
  if (!has_error_code(status, ErrorCode::kUnavailable)) co_await tasks.join();
  co_return status;
}

std::vector<NewPage> NewPageFetcher::extract_disk_pages(std::vector<NewPage>& pages) const {
  boost::unordered_flat_map<PackId, bool> is_pack_held;
  std::vector<NewPage> disk_pages;
  std::erase_if(pages, [&](const NewPage& page) {
    const auto [entry, is_new] = is_pack_held.try_emplace(page.reference.pack);
    if (is_new) entry->second = !fetcher_.needs_store(page.reference);
    if (entry->second) disk_pages.push_back(page);
    return entry->second;
  });
  return disk_pages;
}

Task<Status> NewPageFetcher::read_from_store(std::span<const NewPage> pages, TimePoint deadline,
                                             std::vector<PagePointer>* output) {
  Status status;
  while (!pages.empty() && !has_error_code(status, ErrorCode::kUnavailable)) {
    std::map<PageCache::Admission, std::vector<PageReference>> batches;
    for (size_t byte_count = 0; !pages.empty() && byte_count < kMaxBatchBytes; pages = pages.subspan(1)) {
      byte_count += batches[pages.front().admission].emplace_back(pages.front().reference).get_plain_length();
    }
    std::vector<Future<PageFetcher::Pages>> reads;
    reads.reserve(batches.size());
    for (auto& [admission, references] : batches) {
      reads.push_back(fetcher_.fetch_pages(std::move(references), Priority::kBackground, admission, kMaxGapBytes));
    }
    for (Future<PageFetcher::Pages>& read : reads) {
      co_await read.wait_until_ready(deadline);
      if (!read.is_ready()) co_return make_error(ErrorCode::kUnavailable, "timeout while fetching new pages");
      if (PageFetcher::Pages batch = read.take_value(); !batch) {
        status = tl::unexpected(batch.error());
      } else if (output != nullptr) {
        std::ranges::move(*batch, std::back_inserter(*output));
      }
    }
  }
  co_return status;
}

Task<> NewPageFetcher::read_from_disks(std::vector<NewPage> pages, Duration pacing_period,
                                       std::vector<PagePointer>* output) {
  if (std::erase_if(pages, [&](const NewPage& page) { return should_skip_table(page.table_read_count); }) > 0) {
    record_rare_branch("pages of an unread table left on a disk");
  }
  const auto other_pages = std::ranges::partition(pages, &NewPage::is_root);
  std::vector<PageRange> ranges;
  append_ranges({pages.begin(), other_pages.begin()}, ranges);
  append_ranges(other_pages, ranges);
  Pacer pacer(ranges.size(), pacing_period);
  TaskGroup reads;
  for (auto next = ranges.begin(); next != ranges.end() || reads.get_task_count() > 0;) {
    if (is_stopped()) {
      has_skipped_pages_ = true;
      co_return;
    }
    if (next == ranges.end() || reads.get_task_count() == kMaxPendingRangeCount) {
      co_await range_finished_.wait(get_current_time() + kStopPollInterval);
      continue;
    }
    reads.spawn(read_range(next++->pages, output));
    co_await yield_to_executor();
    if (pacer.count_step()) co_await pacer.end_slice();
  }
}

// A transient page keeps the LZ4 block that it was stored as, so the cache need not compress it again.
Task<> NewPageFetcher::read_range(std::span<const NewPage> pages, std::vector<PagePointer>* output) {
  PageCache& cache = fetcher_.get_cache();
  std::vector<PageRead> reads;
  reads.reserve(pages.size());
  for (const NewPage& page : pages) reads.push_back({page.reference});
  const FetchOptions options{
      {Priority::kBackground}, PageCache::Admission::kNone, kMaxGapBytes, CachedPage::Lifetime::kTransient};
  if (!co_await fetcher_.read_pages(reads, options)) has_skipped_pages_ = true;
  for (const NewPage& page : pages) __builtin_prefetch(cache.get_slot_address(page.reference.key));
  for (size_t index = 0; index < pages.size(); ++index) {
    if (!reads[index].page) continue;
    cache.insert_page(reads[index].page, pages[index].admission);
    if (output != nullptr) output->push_back(std::move(reads[index].page));
  }
  range_finished_.notify_all();
}

}  // namespace fstore
