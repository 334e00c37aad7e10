#include "cache/page_fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"
#include "format/object_keys.h"

namespace fstore {
namespace {

constexpr int kMaxAttemptCount = 3;
// After these the store is asked instead of the secondary cache.
constexpr Duration kSecondaryReadTimeout = 1s;
constexpr Duration kSecondaryBackgroundTimeout = 3s;
// The children of such a page are about 1/20,000 of their subtrees. With them cached, a miss reads at most two levels.
constexpr uint8_t kMinPrefetchLevel = 3;

}  // namespace

Future<PageFetcher::Pages> PageFetcher::fetch_pages(std::vector<PageReference> references, Priority priority,
                                                    PageCache::Admission admission, size_t max_gap_bytes) {
  const Promise<Pages> promise;
  const Options options{priority, admission, max_gap_bytes};
  ++get_lane(priority).pending_call_count;
  get_lane(priority).executor.post([this, options, promise, references = std::move(references)]() mutable {
    get_lane(options.priority).tasks.spawn(serve_request(std::move(references), options, promise));
  });
  return promise.get_future();
}

void PageFetcher::set_max_read_request_count(size_t request_count) {
  read_lane_.executor.post([this, request_count] {
    read_lane_.max_request_count = request_count;
    start_queued_ranges(read_lane_);
  });
}

Task<> PageFetcher::serve_request(std::vector<PageReference> references, Options options, Promise<Pages> promise) {
  promise.set_value(co_await collect_pages(std::move(references), options));
  --get_lane(options.priority).pending_call_count;
}

Task<PageFetcher::Pages> PageFetcher::collect_pages(std::vector<PageReference> references, Options options) {
  Lane& lane = get_lane(options.priority);
  const SecondaryCache* secondary = cache_.get_secondary_cache();
  std::vector<PagePointer> pages(references.size());
  std::vector<std::shared_ptr<Fetch>> awaited(references.size());
  std::vector<PageReference> from_secondary;
  std::vector<PageReference> from_store;
  for (size_t index = 0; index < references.size(); ++index) {
    const PageReference& reference = references[index];
    pages[index] = cache_.pin_page(reference.key);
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
  Future<std::vector<PagePointer>> future = cache_.get_secondary_cache()->read_pages(references, options.priority);
  const bool is_background = options.priority == Priority::kBackground;
  co_await future.wait_until_ready(get_current_time() +
                                   (is_background ? kSecondaryBackgroundTimeout : kSecondaryReadTimeout));
  const std::vector<PagePointer> pages =
      future.is_ready() ? future.take_value() : std::vector<PagePointer>(references.size());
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
    lane.queued_ranges.emplace_back(std::move(range), options);
  }
  start_queued_ranges(lane);
}

void PageFetcher::start_queued_ranges(Lane& lane) {
  while (!lane.queued_ranges.empty() && lane.request_count < lane.max_request_count) {
    lane.tasks.spawn(read_queued_ranges(lane));
  }
}

Task<> PageFetcher::read_queued_ranges(Lane& lane) {
  while (!lane.queued_ranges.empty() && lane.request_count < lane.max_request_count) {
    auto [range, options] = std::move(lane.queued_ranges.front());
    lane.queued_ranges.pop_front();
    std::erase_if(range.pages, [&](const PageReference& reference) {
      const PagePointer page = cache_.pin_page(reference.key);
      if (page) finish_fetch(reference, page, options);
      return page != nullptr;
    });
    if (range.pages.empty()) continue;
    ++lane.request_count;
    co_await read_range(std::move(range), options);
    --lane.request_count;
  }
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

void PageFetcher::finish_fetch(const PageReference& reference, Result<PagePointer> page, const Options& options) {
  if (page) {
    cache_.insert_page(*page, options.admission);
    const PageView view = (*page)->get_view();
    if (options.priority != Priority::kBackground && view.get_level() >= kMinPrefetchLevel) prefetch_children(view);
  }
  Lane& lane = get_lane(options.priority);
  const auto entry = lane.in_flight.find({reference.pack, reference.offset});
  entry->second->page = std::move(page);
  entry->second->finished.notify_all();
  lane.in_flight.erase(entry);
}

void PageFetcher::prefetch_children(PageView page) {
  std::vector<PageReference> children(page.get_entry_count());
  for (size_t index = 0; index < children.size(); ++index) children[index] = page.get_child(index);
  fetch_pages(std::move(children), Priority::kBackground);
}

}  // namespace fstore
