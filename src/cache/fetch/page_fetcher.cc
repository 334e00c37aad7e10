#include "cache/fetch/page_fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/base/coverage.h"
#include "storage/format/object_keys.h"

namespace fstore {
namespace {

constexpr int kMaxAttemptCount = 3;
// After these the store is asked instead of the secondary cache.
constexpr Duration kSecondaryReadTimeout = 1s;
constexpr Duration kSecondaryBackgroundTimeout = 3s;
// The children of such a page are about 1/20,000 of their subtrees. With them cached, a miss reads at most two levels.
constexpr uint8_t kMinPrefetchLevel = 3;
// The path to the store is congested if this many requests have been in flight for this long.
constexpr size_t kOverdueRequestCount = 32;
constexpr Duration kOverdueTime = 1s;
// It is also congested once the limit on requests has kept one queued for this long.
constexpr Duration kStandingQueueTime = 250ms;
// With fewer requests in flight, a late call is late because of its own session, and displaces nobody.
constexpr size_t kBusyRequestCount = 256;
// Insertions are batched over this time, and retried after it while another thread holds the cache's mutex.
constexpr Duration kInsertionInterval = 1ms;
constexpr size_t kMaxPendingInsertionCount = 4096;

tl::unexpected<Error> make_overload_error() {
  return make_error(ErrorCode::kUnavailable, "more pages are missing than the store can deliver in time");
}

}  // namespace

Future<PageFetcher::Pages> PageFetcher::fetch_pages(std::vector<PageReference> references, const Options& options) {
  const Promise<Pages> promise;
  const Priority priority = options.priority;
  ++get_lane(priority).pending_call_count;
  get_lane(priority).executor.post([this, options, promise, references = std::move(references)]() mutable {
    get_lane(options.priority).tasks.spawn(serve_request(std::move(references), options, promise));
  });
  return promise.get_future();
}

PagePointer PageFetcher::try_fetch_page(const PageReference& reference) {
  SecondaryCache* secondary = cache_.get_secondary_cache();
  PagePointer page = secondary != nullptr ? secondary->try_read_page(reference) : nullptr;
  if (page && cache_.should_admit_cheap_page(*page)) insert_later(page);
  return page;
}

Task<std::vector<PagePointer>> PageFetcher::read_secondary_pages(std::vector<PageReference> references,
                                                                 TimePoint deadline) {
  std::vector<PagePointer> pages = co_await wait_for_secondary_cache(std::move(references), Priority::kRead, deadline);
  for (const PagePointer& page : pages) {
    if (page) insert_later(page);
  }
  co_return pages;
}

Task<std::vector<PagePointer>> PageFetcher::wait_for_secondary_cache(std::vector<PageReference> references,
                                                                     Priority priority, TimePoint deadline) {
  const size_t page_count = references.size();
  Future<std::vector<PagePointer>> future = cache_.get_secondary_cache()->read_pages(std::move(references), priority);
  const Duration timeout = priority == Priority::kBackground ? kSecondaryBackgroundTimeout : kSecondaryReadTimeout;
  co_await future.wait_until_ready(std::min(deadline, get_current_time() + timeout));
  co_return future.is_ready() ? future.take_value() : std::vector<PagePointer>(page_count);
}

// Eviction can take milliseconds, so a reader's thread does not insert.
void PageFetcher::insert_later(PagePointer page) {
  bool is_first = false;
  {
    const std::lock_guard lock(mutex_);
    is_first = directly_read_pages_.empty();
    directly_read_pages_.push_back(std::move(page));
  }
  if (is_first) read_lane_.executor.post([this] { read_lane_.tasks.spawn(insert_directly_read_pages()); });
}

void PageFetcher::limit_read_requests(const RequestLimit& limit) {
  read_lane_.executor.post([this, limit] {
    read_lane_.limit = limit;
    start_queued_ranges(read_lane_);
  });
}

Task<> PageFetcher::serve_request(std::vector<PageReference> references, Options options, Promise<Pages> promise) {
  promise.set_value(co_await collect_pages(std::move(references), options));
  --get_lane(options.priority).pending_call_count;
}

Task<PageFetcher::Pages> PageFetcher::collect_pages(std::vector<PageReference> references, Options options) {
  if (should_shed(references, options)) {
    co_return make_overload_error();
  }
  Lane& lane = get_lane(options.priority);
  const SecondaryCache* secondary = options.uses_secondary_cache ? cache_.get_secondary_cache() : nullptr;
  std::vector<PagePointer> pages(references.size());
  std::vector<std::shared_ptr<Fetch>> awaited(references.size());
  std::vector<PageReference> from_secondary;
  std::vector<PageReference> from_store;
  for (size_t index = 0; index < references.size(); ++index) {
    const PageReference& reference = references[index];
    pages[index] = pin_page(reference.key, options.priority);
    if (pages[index]) continue;
    std::shared_ptr<Fetch>& fetch = lane.in_flight[{reference.pack, reference.offset}];
    if (!fetch) {
      fetch = std::make_shared<Fetch>();
      const bool is_secondary = secondary != nullptr && secondary->contains_page(reference.key);
      (is_secondary ? from_secondary : from_store).push_back(reference);
    }
    awaited[index] = fetch;
  }
  if (!from_secondary.empty()) lane.tasks.spawn(read_secondary_cache(std::move(from_secondary), options));
  start_store_reads(std::move(from_store), options);

  for (size_t index = 0; index < references.size(); ++index) {
    if (!awaited[index]) continue;
    co_await awaited[index]->finished.wait_for_change(0);
    if (!awaited[index]->page) co_return tl::unexpected(awaited[index]->page.error());
    pages[index] = *awaited[index]->page;
  }
  co_return pages;
}

Task<> PageFetcher::read_secondary_cache(std::vector<PageReference> references, Options options) {
  const std::vector<PagePointer> pages = co_await wait_for_secondary_cache(references, options.priority, kNoDeadline);
  std::vector<PageReference> missing;
  for (size_t index = 0; index < references.size(); ++index) {
    if (pages[index]) {
      finish_fetch(references[index], pages[index], options);
    } else {
      missing.push_back(references[index]);
    }
  }
  start_store_reads(std::move(missing), options);
}

void PageFetcher::start_store_reads(std::vector<PageReference> references, const Options& options) {
  Lane& lane = get_lane(options.priority);
  for (PackRange& range : coalesce_pages(std::move(references), options.max_gap_bytes)) {
    lane.queued_ranges.emplace_back(std::move(range), options, get_current_time());
  }
  start_queued_ranges(lane);
}

void PageFetcher::start_queued_ranges(Lane& lane) {
  while (!lane.queued_ranges.empty() && lane.request_start_times.size() < lane.limit.max_count) {
    lane.tasks.spawn(read_queued_ranges(lane));
  }
  update_congestion_time(lane);
}

Task<> PageFetcher::read_queued_ranges(Lane& lane) {
  while (!lane.queued_ranges.empty() && lane.request_start_times.size() < lane.limit.max_count) {
    auto [range, options, queue_time] = std::move(lane.queued_ranges.front());
    lane.queued_ranges.pop_front();
    std::erase_if(range.pages, [&](const PageReference& reference) {
      const PagePointer page = pin_page(reference.key, options.priority);
      if (page) finish_fetch(reference, page, options);
      return page != nullptr;
    });
    if (range.pages.empty()) continue;
    if (lane.is_queue_sheddable() && get_current_time() - queue_time > kOverdueTime) {
      for (const PageReference& reference : range.pages) finish_fetch(reference, make_overload_error(), options);
      continue;
    }
    const auto entry = lane.request_start_times.insert(lane.request_start_times.end(), get_current_time());
    update_congestion_time(lane);
    co_await read_range(std::move(range), options);
    lane.request_start_times.erase(entry);
  }
  update_congestion_time(lane);
}

Task<> PageFetcher::read_range(PackRange range, Options options) {
  const std::string key = get_pack_key(range.pages.front().pack);
  Error error{};
  for (int attempt = 0; attempt < kMaxAttemptCount && !range.pages.empty(); ++attempt) {
    const Result<StoredObject> object = co_await store_.get_object({key, range.bytes, options.priority});
    if (!object) {
      error = object.error();
      break;
    }
    const std::string_view body = *object->body;
    std::erase_if(range.pages, [&](const PageReference& reference) {
      const std::string_view bytes =
          body.substr(std::min(reference.offset - range.bytes.offset, body.size()), reference.length);
      if (const Status status = verify_page(bytes, reference); !status) {
        record_rare_branch("corrupt page");
        error = status.error();
        spdlog::warn("{}", error.message);
        return false;
      }
      finish_fetch(reference, CachedPage::create(reference.key, bytes), options);
      return true;
    });
  }
  for (const PageReference& reference : range.pages) finish_fetch(reference, tl::unexpected(error), options);
}

void PageFetcher::finish_fetch(const PageReference& reference, const Result<PagePointer>& page,
                               const Options& options) {
  Lane& lane = get_lane(options.priority);
  const FetchId fetch_id{reference.pack, reference.offset};
  const std::shared_ptr<Fetch> fetch = lane.in_flight.at(fetch_id);
  if (page && options.priority != Priority::kBackground) {
    insert_without_blocking({*page, options.admission, fetch_id});
  } else {
    if (page) cache_.insert_page(*page, options.admission);
    lane.in_flight.erase(fetch_id);
  }
  fetch->page = page;
  fetch->finished.notify_all();
}

PagePointer PageFetcher::pin_page(const PageKey& key, Priority priority) {
  return priority == Priority::kBackground ? cache_.pin_page(key) : cache_.pin_page(key, ReadSection(reader_));
}

bool PageFetcher::should_shed(std::span<const PageReference> references, const Options& options) {
  const Lane& lane = get_lane(options.priority);
  if (options.shedding_time == kNoDeadline || !lane.limit.allows_shedding) return false;
  const TimePoint now = get_current_time();
  const bool is_busy =
      lane.request_start_times.size() >= std::min(kBusyRequestCount, lane.limit.max_count) || is_congested();
  // A refusal lets the session go on to its cached rows.
  if (!(is_busy && now >= options.shedding_time) && now < get_standing_queue_time(lane)) return false;
  const SecondaryCache* secondary = options.uses_secondary_cache ? cache_.get_secondary_cache() : nullptr;
  return std::ranges::any_of(references, [&](const PageReference& reference) {
    return !lane.in_flight.contains({reference.pack, reference.offset}) && !pin_page(reference.key, options.priority) &&
           (secondary == nullptr || !secondary->contains_page(reference.key));
  });
}

TimePoint PageFetcher::get_standing_queue_time(const Lane& lane) {
  if (!lane.is_queue_sheddable() || lane.queued_ranges.empty()) return kNoDeadline;
  return lane.queued_ranges.front().queue_time + kStandingQueueTime;
}

void PageFetcher::update_congestion_time(Lane& lane) {
  const std::list<TimePoint>& times = lane.request_start_times;
  const TimePoint overdue_time = times.size() < kOverdueRequestCount
                                     ? kNoDeadline
                                     : *std::next(times.begin(), kOverdueRequestCount - 1) + kOverdueTime;
  lane.congestion_time = std::min(overdue_time, get_standing_queue_time(lane));
}

Task<> PageFetcher::insert_directly_read_pages() {
  co_await sleep_for(kInsertionInterval);
  std::vector<PagePointer> pages;
  {
    const std::lock_guard lock(mutex_);
    pages.swap(directly_read_pages_);
  }
  for (const PagePointer& page : pages) {
    const bool is_transient = page->get_lifetime() == CachedPage::Lifetime::kTransient;
    insert_without_blocking({is_transient ? CachedPage::create(page->get_key(), page->get_bytes()) : page});
  }
}

void PageFetcher::insert_without_blocking(Insertion insertion) {
  if (const PageView view = insertion.page->get_view(); view.get_level() >= kMinPrefetchLevel) prefetch_children(view);
  insertions_.push_back(std::move(insertion));
  if (insertions_.size() == 1) read_lane_.tasks.spawn(run_insertions());
}

Task<> PageFetcher::run_insertions() {
  for (; !insertions_.empty(); insertions_.pop_front()) {
    const Insertion& insertion = insertions_.front();
    while (!cache_.try_insert_page(insertion.page, insertion.admission) &&
           insertions_.size() <= kMaxPendingInsertionCount) {
      co_await sleep_for(kInsertionInterval);
    }
    if (insertion.fetch_id) read_lane_.in_flight.erase(*insertion.fetch_id);
  }
}

void PageFetcher::prefetch_children(PageView page) {
  std::vector<PageReference> children(page.get_entry_count());
  for (size_t index = 0; index < children.size(); ++index) children[index] = page.get_child(index);
  fetch_pages(std::move(children), Priority::kBackground);
}

}  // namespace fstore
