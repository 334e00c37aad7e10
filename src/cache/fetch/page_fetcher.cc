#include "cache/fetch/page_fetcher.h"

#include <algorithm>

namespace fstore {
namespace {

// The children of such a page are about 1/20,000 of their subtrees. With them cached, a miss reads at most two levels.
constexpr uint8_t kMinPrefetchLevel = 3;

size_t count_missing_pages(std::span<const PageRead> reads) {
  return static_cast<size_t>(std::ranges::count_if(reads, [](const PageRead& read) { return !read.page; }));
}

}  // namespace

PageFetcher::PageFetcher(Executor& read_executor, Executor& background_executor, ObjectStore& store, PageCache& cache,
                         std::vector<PageSource*> cache_sources)
    : background_executor_(background_executor),
      cache_(cache),
      cache_sources_(std::move(cache_sources)),
      inserter_(read_executor, cache, [this](PageView page) { prefetch_children(page); }),
      store_source_(read_executor, background_executor, store, cache, inserter_) {}

Task<Status> PageFetcher::read_pages(std::span<PageRead> reads, const FetchOptions& options, FetchObserver* observer) {
  size_t missing_count = reads.size();
  for (auto source = cache_sources_.begin(); source != cache_sources_.end() && missing_count > 0; ++source) {
    // The store is asked for whatever the other sources fail to deliver, so only its error matters.
    static_cast<void>(co_await (*source)->read_pages(reads, options));
    const size_t earlier_count = std::exchange(missing_count, count_missing_pages(reads));
    if (observer != nullptr && missing_count < earlier_count) observer->observe_tier((*source)->get_tier());
  }
  for (PageRead& read : reads) {
    if (read.page) admit_page(read.page, options);
  }
  if (missing_count == 0) co_return Status();
  if (!cache_sources_.empty() && get_current_time() >= options.request.deadline) {
    co_return make_error(ErrorCode::kUnavailable, "timeout while reading pages from the caches");
  }
  if (observer != nullptr) observer->observe_tier(PageTier::kStore);
  co_return co_await store_source_.read_pages(reads, options);
}

void PageFetcher::admit_page(PagePointer& page, const FetchOptions& options) {
  if (options.request.priority == Priority::kBackground) {
    page = CachedPage::make_cacheable(std::move(page));
    cache_.insert_page(page, options.admission);
  } else if (cache_.should_admit_cheap_page(*page, options.admission)) {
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
  return std::ranges::none_of(cache_sources_, [&](const PageSource* source) { return source->has_page(reference); });
}

bool PageFetcher::is_congested() const {
  return store_source_.is_congested() || std::ranges::any_of(cache_sources_, &PageSource::is_congested);
}

void PageFetcher::prefetch_children(PageView page) {
  if (page.get_level() < kMinPrefetchLevel) return;
  std::vector<PageReference> children(page.get_entry_count());
  for (size_t index = 0; index < children.size(); ++index) children[index] = page.get_child(index);
  fetch_pages(std::move(children), Priority::kBackground);
}

}  // namespace fstore
