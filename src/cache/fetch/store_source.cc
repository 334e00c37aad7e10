#include "cache/fetch/store_source.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/base/coverage.h"
#include "storage/format/object_keys.h"

namespace fstore {
namespace {

constexpr int kMaxAttemptCount = 3;
// The path to the store is congested if this many requests have been in flight for this long.
constexpr size_t kOverdueRequestCount = 32;
constexpr Duration kOverdueTime = 1s;
// It is also congested once the limit on requests has kept one queued for this long.
constexpr Duration kStandingQueueTime = 250ms;
// With fewer requests in flight, a late call is late because of its own session, and displaces nobody.
constexpr size_t kBusyRequestCount = 256;

tl::unexpected<Error> make_overload_error() {
  return make_error(ErrorCode::kUnavailable, "more pages are missing than the store can deliver in time");
}

}  // namespace

Task<Status> StoreSource::read_pages(std::span<PageRead> reads, const FetchOptions& options) {
  std::vector<PageReference> references;
  for (const PageRead& read : reads) {
    if (!read.page) references.push_back(read.reference);
  }
  const Promise<Pages> promise;
  RequestQueue& queue = get_queue(options);
  ++queue.pending_call_count;
  queue.executor.post([this, options, promise, references = std::move(references)]() mutable {
    get_queue(options).tasks.spawn(serve_request(std::move(references), options, promise));
  });
  Future<Pages> future = promise.get_future();
  co_await future.wait_until_ready(options.request.deadline);
  if (!future.is_ready()) co_return make_error(ErrorCode::kUnavailable, "timeout while fetching pages from the store");
  Pages pages = future.take_value();
  FSTORE_CO_RETURN_IF_ERROR(pages);
  auto page = pages->begin();
  for (PageRead& read : reads) {
    if (!read.page) read.page = std::move(*page++);
  }
  co_return Status();
}

void StoreSource::limit_read_requests(const RequestLimit& limit) {
  read_queue_.executor.post([this, limit] {
    read_queue_.limit = limit;
    start_queued_ranges(read_queue_);
  });
}

void StoreSource::throttle_read_requests(size_t max_count) {
  read_queue_.executor.post([this, max_count] {
    read_queue_.throttled_count = max_count;
    start_queued_ranges(read_queue_);
  });
}

Task<> StoreSource::serve_request(std::vector<PageReference> references, FetchOptions options, Promise<Pages> promise) {
  promise.set_value(co_await collect_pages(references, options));
  --get_queue(options).pending_call_count;
}

Task<StoreSource::Pages> StoreSource::collect_pages(std::span<const PageReference> references,
                                                    const FetchOptions& options) {
  if (should_shed(references, options)) co_return make_overload_error();
  RequestQueue& queue = get_queue(options);
  std::vector<PagePointer> pages(references.size());
  std::vector<std::shared_ptr<Fetch>> awaited(references.size());
  std::vector<PageReference> new_references;
  for (size_t index = 0; index < references.size(); ++index) {
    const PageReference& reference = references[index];
    pages[index] = pin_page(reference.key, options);
    if (pages[index]) continue;
    std::shared_ptr<Fetch>& fetch = queue.in_flight[{reference.pack, reference.offset}];
    if (!fetch) {
      fetch = std::make_shared<Fetch>();
      new_references.push_back(reference);
    }
    awaited[index] = fetch;
  }
  for (PackRange& range : coalesce_pages(std::move(new_references), options.max_gap_bytes)) {
    queue.ranges.emplace_back(std::move(range), options, get_current_time());
  }
  start_queued_ranges(queue);

  for (size_t index = 0; index < references.size(); ++index) {
    if (!awaited[index]) continue;
    co_await awaited[index]->finished.wait_for_change(0);
    if (!awaited[index]->page) co_return tl::unexpected(awaited[index]->page.error());
    pages[index] = *awaited[index]->page;
  }
  co_return pages;
}

void StoreSource::start_queued_ranges(RequestQueue& queue) {
  while (queue.can_start_request()) {
    queue.tasks.spawn(read_queued_ranges(queue));
  }
  queue.update_congestion_time();
}

Task<> StoreSource::read_queued_ranges(RequestQueue& queue) {
  while (queue.can_start_request()) {
    auto [range, options, queue_time] = std::move(queue.ranges.front());
    queue.ranges.pop_front();
    std::erase_if(range.pages, [&](const PageReference& reference) {
      const PagePointer page = pin_page(reference.key, options);
      if (page) finish_fetch(reference, page, options);
      return page != nullptr;
    });
    if (range.pages.empty()) continue;
    if (queue.is_sheddable() && get_current_time() - queue_time > kOverdueTime) {
      for (const PageReference& reference : range.pages) finish_fetch(reference, make_overload_error(), options);
      continue;
    }
    const auto entry = queue.request_start_times.insert(queue.request_start_times.end(), get_current_time());
    queue.update_congestion_time();
    co_await read_range(std::move(range), options);
    queue.request_start_times.erase(entry);
  }
  queue.update_congestion_time();
}

Task<> StoreSource::read_range(PackRange range, const FetchOptions& options) {
  const std::string key = get_pack_key(range.pages.front().pack);
  Error error{};
  for (int attempt = 0; attempt < kMaxAttemptCount && !range.pages.empty(); ++attempt) {
    const Result<StoredObject> object = co_await store_.get_object({key, range.bytes, options.request.priority});
    if (!object) {
      error = object.error();
      break;
    }
    const std::string_view body = *object->body;
    std::erase_if(range.pages, [&](const PageReference& reference) {
      const Result<PagePointer> page = CachedPage::decode(
          reference, body.substr(std::min(reference.offset - range.bytes.offset, body.size()), reference.length));
      if (!page) {
        record_rare_branch("corrupt page");
        error = page.error();
        spdlog::warn("{}", error.message);
        return false;
      }
      finish_fetch(reference, page, options);
      return true;
    });
  }
  for (const PageReference& reference : range.pages) finish_fetch(reference, tl::unexpected(error), options);
}

void StoreSource::finish_fetch(const PageReference& reference, const Result<PagePointer>& page,
                               const FetchOptions& options) {
  RequestQueue& queue = get_queue(options);
  const FetchId fetch_id{reference.pack, reference.offset};
  const std::shared_ptr<Fetch> fetch = queue.in_flight.at(fetch_id);
  if (page && &queue == &read_queue_) {
    inserter_.insert_without_blocking(*page, options.admission,
                                      [&queue, fetch_id] { queue.in_flight.erase(fetch_id); });
  } else {
    if (page) cache_.insert_page(*page, options.admission);
    queue.in_flight.erase(fetch_id);
  }
  fetch->page = page;
  fetch->finished.notify_all();
}

PagePointer StoreSource::pin_page(const PageKey& key, const FetchOptions& options) {
  return &get_queue(options) == &read_queue_ ? cache_.pin_page(key, ReadSection(reader_)) : cache_.pin_page(key);
}

bool StoreSource::should_shed(std::span<const PageReference> references, const FetchOptions& options) {
  const RequestQueue& queue = get_queue(options);
  if (options.shedding_time == kNoDeadline || !(queue.limit.allows_shedding || queue.is_sheddable())) return false;
  const TimePoint now = get_current_time();
  const bool is_busy =
      queue.request_start_times.size() >= std::min(kBusyRequestCount, queue.limit.max_count) || is_congested();
  // A refusal lets the session go on to its cached rows.
  if (!(is_busy && now >= options.shedding_time) && now < queue.get_standing_queue_time()) return false;
  return std::ranges::any_of(references, [&](const PageReference& reference) {
    return !queue.in_flight.contains({reference.pack, reference.offset}) && !pin_page(reference.key, options);
  });
}

TimePoint StoreSource::RequestQueue::get_standing_queue_time() const {
  return is_sheddable() && !ranges.empty() ? ranges.front().queue_time + kStandingQueueTime : kNoDeadline;
}

void StoreSource::RequestQueue::update_congestion_time() {
  const TimePoint overdue_time = request_start_times.size() < kOverdueRequestCount
                                     ? kNoDeadline
                                     : *std::next(request_start_times.begin(), kOverdueRequestCount - 1) + kOverdueTime;
  congestion_time = std::min(overdue_time, get_standing_queue_time());
}

}  // namespace fstore
