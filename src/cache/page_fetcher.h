#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <memory>
#include <vector>

#include "base/task_group.h"
#include "cache/pack_ranges.h"
#include "cache/page_cache.h"

namespace fstore {

// Brings pages into the memory cache from its secondary cache or else from the store. Concurrent requests for a page
// share one fetch, neighbouring pages of a pack share one GET, and a page is verified before anyone sees it.
//
// Background requests have their own executor and share no fetch with readers, so a reader never waits behind them.
class PageFetcher {
 public:
  using Pages = Result<std::vector<PagePointer>>;
  // Transferring this many unneeded bytes costs less than another request.
  static constexpr size_t kDefaultMaxGapBytes = 32 * kKiB;

  PageFetcher(Executor& read_executor, Executor& background_executor, ObjectStore& store, PageCache& cache)
      : store_(store), cache_(cache), read_lane_{read_executor}, background_lane_{background_executor} {}
  PageFetcher(Executor& executor, ObjectStore& store, PageCache& cache)
      : PageFetcher(executor, executor, store, cache) {}

  // Thread-safe. The pages are in the order of `references`.
  Future<Pages> fetch_pages(std::vector<PageReference> references, Priority priority,
                            PageCache::Admission admission = PageCache::Admission::kProbation,
                            size_t max_gap_bytes = kDefaultMaxGapBytes);

  // Thread-safe. True if speculative reads would only queue in front of the pages that clients are blocked on.
  [[nodiscard]] bool is_congested() const { return read_lane_.pending_call_count >= kCongestedCallCount; }
  // Thread-safe. Further GETs for readers are queued, and are dropped if their pages get cached in the meantime.
  void set_max_read_request_count(size_t request_count);

  [[nodiscard]] PageCache& get_cache() const { return cache_; }

 private:
  // The store client's connections for readers.
  static constexpr size_t kCongestedCallCount = 1024;

  struct Options {
    Priority priority;
    PageCache::Admission admission;
    size_t max_gap_bytes;
  };
  struct Fetch {
    Result<PagePointer> page;  // Null while in flight.
    Signal finished;
  };
  // Not the key alone: a request for a relocated page must not fail because its old pack was deleted.
  using FetchId = std::pair<PackId, uint32_t>;
  struct Lane {
    Executor& executor;
    std::atomic<size_t> pending_call_count = 0;  // Of fetch_pages().
    boost::unordered_flat_map<FetchId, std::shared_ptr<Fetch>> in_flight;
    std::deque<std::pair<PackRange, Options>> queued_ranges;
    size_t request_count = 0;
    size_t max_request_count = SIZE_MAX;
    TaskGroup tasks;
  };

  Lane& get_lane(Priority priority) { return priority == Priority::kBackground ? background_lane_ : read_lane_; }
  Task<> serve_request(std::vector<PageReference> references, Options options, Promise<Pages> promise);
  Task<Pages> collect_pages(std::vector<PageReference> references, Options options);
  Task<> read_secondary_cache(std::vector<PageReference> references, Options options);
  void start_store_reads(std::vector<PageReference> references, const Options& options);
  void start_queued_ranges(Lane& lane);
  Task<> read_queued_ranges(Lane& lane);
  Task<> read_range(PackRange range, Options options);
  void finish_fetch(const PageReference& reference, Result<PagePointer> page, const Options& options);
  void prefetch_children(PageView page);

  ObjectStore& store_;
  PageCache& cache_;
  Lane read_lane_;
  Lane background_lane_;
};

}  // namespace fstore
