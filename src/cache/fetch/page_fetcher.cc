#include "cache/fetch/page_fetcher.h"

#include <absl/container/fixed_array.h>

#include <algorithm>

#include "cache/fetch/hedged_read.h"

namespace fstore {
namespace {

// The children of such a page are about 1/20,000 of their subtrees. With them cached, a miss reads at most two levels.
constexpr uint8_t kMinPrefetchLevel = 3;
// Of one call.
constexpr size_t kMaxPendingRunCount = 64;
// Decompressing and verifying a larger page, and the page faults of its memory, would delay a reader's other clients.
constexpr size_t kMaxReaderPageBytes = 256 * kKiB;

}  // namespace

// A call of read_pages() that runs on the read executor. It continues if its caller is cancelled.
struct PageFetcher::OffloadedCall final : FetchObserver {
  void observe_tier(PageTier tier) override { tiers.push_back(tier); }

  FetchOptions options;  // Its reservation outlives the pages.
  std::vector<PageRead> reads;
  std::vector<PageTier> tiers;
  Promise<Status> status;
};

PageFetcher::PageFetcher(Executor& read_executor, Executor& background_executor, ObjectStore& store, PageCache& cache,
                         std::vector<CacheSource*> cache_sources, bool is_hedging_enabled)
    : read_executor_(read_executor),
      background_executor_(background_executor),
      cache_(cache),
      cache_sources_(std::move(cache_sources)),
      is_hedging_enabled_(is_hedging_enabled),
      inserter_(read_executor, cache, [this](PageView page) { prefetch_children(page); }),
      store_source_(read_executor, background_executor, store, cache, inserter_) {}

Task<Status> PageFetcher::read_pages(std::span<PageRead> reads, const FetchOptions& options, FetchObserver* observer) {
  const auto is_large = [](const PageRead& read) { return read.reference.get_plain_length() > kMaxReaderPageBytes; };
  return options.request.priority != Priority::kBackground && std::ranges::any_of(reads, is_large)
             ? offload_pages(reads, options, observer)
             : read_pages_on_caller(reads, options, observer);
}

Task<Status> PageFetcher::offload_pages(std::span<PageRead> reads, const FetchOptions& options,
                                        FetchObserver* observer) {
  const auto call = std::make_shared<OffloadedCall>();
  call->options = options;
  call->reads.assign(reads.begin(), reads.end());
  read_executor_.post([this, call] { offloaded_tasks_.spawn(serve_offloaded_call(call)); });
  Future<Status> status = call->status.get_future();
  co_await status.wait_until_ready(options.request.deadline);
  if (!status.is_ready()) co_return make_error(ErrorCode::kUnavailable, "timeout while reading a large page");
  std::ranges::move(call->reads, reads.begin());
  for (const PageTier tier : call->tiers) {
    if (observer != nullptr) observer->observe_tier(tier);
  }
  co_return status.take_value();
}

Task<> PageFetcher::serve_offloaded_call(std::shared_ptr<OffloadedCall> call) {
  call->status.set_value(co_await read_pages_on_caller(call->reads, call->options, call.get()));
}

Task<Status> PageFetcher::read_pages_on_caller(std::span<PageRead> reads, const FetchOptions& options,
                                               FetchObserver* observer) {
  for (const PageRead& read : reads) __builtin_prefetch(cache_.get_miss_history_address(read.reference.key));
  const PageRuns runs(reads);
  for (std::span<const PageRun> rest = runs.get_runs(); !rest.empty() && !cache_sources_.empty();) {
    const size_t run_count = std::min(rest.size(), kMaxPendingRunCount);
    FSTORE_CO_RETURN_IF_ERROR(co_await read_runs(rest.first(run_count), options, observer));
    rest = rest.subspan(run_count);
  }
  for (const PageRead& read : reads) {
    if (read.page) admit_page(read, options);
  }
  if (std::ranges::all_of(reads, [](const PageRead& read) { return read.page != nullptr; })) co_return Status();
  if (observer != nullptr) observer->observe_tier(PageTier::kStore);
  co_return co_await store_source_.read_pages(reads, options);
}

Task<Status> PageFetcher::read_runs(std::span<const PageRun> runs, const FetchOptions& options,
                                    FetchObserver* observer) {
  const RequestContext& request = options.request;
  const bool is_background = request.priority == Priority::kBackground;
  ExecutorLocal<CopySelector>& selectors = is_background ? background_selectors_ : client_selectors_;
  HedgedRead::Group group{selectors.get_value(cache_sources_, request.priority, is_hedging_enabled_), request,
                          is_background ? options.background_lifetime : CachedPage::Lifetime::kTransient};
  absl::FixedArray<HedgedRead, 2> reads(runs.size());
  for (size_t index = 0; index < runs.size(); ++index) reads[index].initialize(group, runs[index]);
  while (group.pending_count > 0) {
    const TimePoint now = get_current_time();
    if (now >= request.deadline)
      co_return make_error(ErrorCode::kUnavailable, "timeout while reading pages from the caches");
    TimePoint wakeup_time = request.deadline;
    for (HedgedRead& read : reads) {
      wakeup_time = std::min(wakeup_time, read.advance(now));
      if (read.get_state() == HedgedRead::State::kOverloaded) {
        co_return make_error(ErrorCode::kOverloaded, "the disk cache is overloaded");
      }
    }
    if (group.pending_count > 0) co_await group.changed.wait(wakeup_time);
  }
  for (const HedgedRead& read : reads) {
    if (observer != nullptr && read.get_state() == HedgedRead::State::kDelivered)
      observer->observe_tier(read.get_tier());
  }
  co_return Status();
}

uint64_t PageFetcher::get_hedge_count() const {
  uint64_t hedge_count = 0;
  for (const ExecutorLocal<CopySelector>* selectors : {&client_selectors_, &background_selectors_}) {
    selectors->visit_values([&](const CopySelector& selector) { hedge_count += selector.get_hedge_count(); });
  }
  return hedge_count;
}

void PageFetcher::admit_page(const PageRead& read, const FetchOptions& options) {
  const PagePointer& page = read.page;
  if (options.request.priority == Priority::kBackground) {
    cache_.insert_page(page, options.admission);
  } else if (options.admission != PageCache::Admission::kNone &&
             cache_.should_admit_page(*page, read.reference.length, options.admission)) {
    inserter_.insert_later(page);
  }
}

Future<PageFetcher::Pages> PageFetcher::fetch_pages(std::vector<PageReference> references, Priority priority,
                                                    PageCache::Admission admission, size_t max_gap_bytes,
                                                    TimePoint deadline) {
  const Promise<Pages> promise;
  FetchOptions options{{priority, deadline}, admission, max_gap_bytes};
  background_executor_.post(
      [this, promise, options = std::move(options), references = std::move(references)]() mutable {
        background_tasks_.spawn(serve_fetch(std::move(references), std::move(options), promise));
      });
  return promise.get_future();
}

Task<> PageFetcher::serve_fetch(std::vector<PageReference> references, FetchOptions options, Promise<Pages> promise) {
  std::vector<PagePointer> pages;
  std::vector<PageRead> reads;
  for (const PageReference& reference : references) {
    if (!pages.emplace_back(cache_.pin_page(reference.key))) reads.push_back({reference});
  }
  const Status status = co_await read_pages(reads, options);
  if (!status) co_return promise.set_value(tl::unexpected(status.error()));
  auto read = reads.begin();
  for (PagePointer& page : pages) {
    if (!page) page = std::move(read++->page);
  }
  promise.set_value(std::move(pages));
}

bool PageFetcher::needs_store(const PageReference& reference) const {
  return std::ranges::none_of(cache_sources_, [&](const CacheSource* source) { return source->has_page(reference); });
}

bool PageFetcher::is_congested() const { return store_source_.is_congested(); }

void PageFetcher::prefetch_children(PageView page) {
  if (page.get_level() < kMinPrefetchLevel) return;
  std::vector<PageReference> children(page.get_entry_count());
  for (size_t index = 0; index < children.size(); ++index) children[index] = page.get_child(index);
  fetch_pages(std::move(children), Priority::kBackground);
}

}  // namespace fstore
