#pragma once

#include <atomic>
#include <vector>

#include "cache/fetch/store_source.h"

namespace fstore {

// Learns which tiers a read waits for.
class FetchObserver {
 public:
  virtual ~FetchObserver() = default;
  // Called before the store is asked, and after any other source has delivered a page.
  virtual void observe_tier(PageTier tier) = 0;
};

// Brings pages into memory from an ordered list of sources, which ends with the store.
class PageFetcher {
 public:
  using Pages = Result<std::vector<PagePointer>>;

  // `cache_sources` are asked before the store, in their order, and outlive the fetcher.
  PageFetcher(Executor& read_executor, Executor& background_executor, ObjectStore& store, PageCache& cache,
              std::vector<PageSource*> cache_sources = {});
  PageFetcher(Executor& executor, ObjectStore& store, PageCache& cache)
      : PageFetcher(executor, executor, store, cache) {}

  // Runs on the caller's executor, which has just missed the pages in memory. Sets all of them, or fails.
  Task<Status> read_pages(std::span<PageRead> reads, const FetchOptions& options, FetchObserver* observer = nullptr);

  // Thread-safe. Also looks in memory, and continues if the future is discarded. The pages are in the order of
  // `references`.
  Future<Pages> fetch_pages(std::vector<PageReference> references, Priority priority,
                            PageCache::Admission admission = PageCache::Admission::kProbation,
                            size_t max_gap_bytes = kDefaultMaxGapBytes, TimePoint deadline = kNoDeadline);

  // Thread-safe, like the rest. True if no source before the store has the page.
  [[nodiscard]] bool needs_store(const PageReference& reference) const;
  [[nodiscard]] bool is_congested() const;
  void limit_read_requests(const StoreSource::RequestLimit& limit) { store_source_.limit_read_requests(limit); }
  void throttle_read_requests(size_t max_count) { store_source_.throttle_read_requests(max_count); }

  // `row` is a transient CachedRow.
  void offer_row(PagePointer row) { inserter_.insert_later(std::move(row)); }

  [[nodiscard]] PageCache& get_cache() const { return cache_; }

 private:
  Task<> serve_fetch(std::vector<PageReference> references, FetchOptions options, Promise<Pages> promise);
  void admit_page(PagePointer& page, const FetchOptions& options);
  void prefetch_children(PageView page);

  Executor& background_executor_;
  PageCache& cache_;
  const std::vector<PageSource*> cache_sources_;
  PageInserter inserter_;
  StoreSource store_source_;
  TaskGroup background_tasks_;
};

}  // namespace fstore
