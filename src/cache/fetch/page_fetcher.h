#pragma once

#include <atomic>
#include <vector>

#include "cache/fetch/copy_selector.h"
#include "cache/fetch/store_source.h"
#include "runtime/base/executor_local.h"

namespace fstore {

// Learns which tiers a read waits for.
class FetchObserver {
 public:
  virtual ~FetchObserver() = default;
  // Called before the store is asked, and after any other source has delivered a page.
  virtual void observe_tier(PageTier tier) = 0;
};

// Brings pages into memory from the disks that have them, and otherwise from the store.
class PageFetcher {
 public:
  using Pages = Result<std::vector<PagePointer>>;

  // `cache_sources` outlive the fetcher. The local disk is the first.
  PageFetcher(Executor& read_executor, Executor& background_executor, ObjectStore& store, PageCache& cache,
              std::vector<CacheSource*> cache_sources = {}, bool is_hedging_enabled = true);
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
  [[nodiscard]] uint64_t get_hedge_count() const;
  [[nodiscard]] bool is_congested() const;
  void limit_read_requests(size_t max_count) { store_source_.limit_read_requests(max_count); }
  void reduce_read_requests(double factor) { store_source_.reduce_read_requests(factor); }
  [[nodiscard]] const StoreLimiter& get_store_limiter() const { return store_source_.get_limiter(); }

  // `entry` is a transient CachedRow, or an encoded entry of the memory cache that has become hot.
  void insert_later(PagePointer entry) { inserter_.insert_later(std::move(entry)); }

  [[nodiscard]] PageCache& get_cache() const { return cache_; }

 private:
  struct OffloadedCall;

  Task<Status> read_pages_on_caller(std::span<PageRead> reads, const FetchOptions& options, FetchObserver* observer);
  Task<Status> offload_pages(std::span<PageRead> reads, const FetchOptions& options, FetchObserver* observer);
  Task<> serve_offloaded_call(std::shared_ptr<OffloadedCall> call);
  // Sets the pages that a disk delivers. Fails if the others must not be requested from the store.
  Task<Status> read_runs(std::span<const PageRun> runs, const FetchOptions& options, FetchObserver* observer);
  Task<> serve_fetch(std::vector<PageReference> references, FetchOptions options, Promise<Pages> promise);
  void admit_page(const PageRead& read, const FetchOptions& options);
  void prefetch_children(PageView page);

  Executor& read_executor_;
  Executor& background_executor_;
  PageCache& cache_;
  const std::vector<CacheSource*> cache_sources_;
  const bool is_hedging_enabled_;
  ExecutorLocal<CopySelector> client_selectors_;
  ExecutorLocal<CopySelector> background_selectors_;
  PageInserter inserter_;
  StoreSource store_source_;
  TaskGroup offloaded_tasks_;
  TaskGroup background_tasks_;
};

}  // namespace fstore
