#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "cache/fetch/pack_ranges.h"
#include "cache/memory/page_cache.h"
#include "runtime/base/task_group.h"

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

  struct Options {
    Priority priority;
    PageCache::Admission admission = PageCache::Admission::kProbation;
    size_t max_gap_bytes = kDefaultMaxGapBytes;
    // After this time, a call that needs a new store request fails with kUnavailable if many are in flight.
    TimePoint shedding_time = kNoDeadline;
    bool uses_secondary_cache = true;
  };

  struct RequestLimit {
    // Further GETs are queued, and are dropped if their pages get cached in the meantime.
    size_t max_count = SIZE_MAX;
    // If so, a GET fails once it has been queued for long, and calls with a shedding time fail instead of joining a
    // standing queue.
    bool allows_shedding = true;
  };

  PageFetcher(Executor& read_executor, Executor& background_executor, ObjectStore& store, PageCache& cache)
      : store_(store),
        cache_(cache),
        reader_(cache.get_reclaimer()),
        read_lane_{read_executor},
        background_lane_{background_executor} {}
  PageFetcher(Executor& executor, ObjectStore& store, PageCache& cache)
      : PageFetcher(executor, executor, store, cache) {}

  // Thread-safe. The pages are in the order of `references`.
  Future<Pages> fetch_pages(std::vector<PageReference> references, const Options& options);
  Future<Pages> fetch_pages(std::vector<PageReference> references, Priority priority,
                            PageCache::Admission admission = PageCache::Admission::kProbation,
                            size_t max_gap_bytes = kDefaultMaxGapBytes) {
    return fetch_pages(std::move(references), {priority, admission, max_gap_bytes});
  }
  // Thread-safe. Returns the page if the secondary cache can supply it without waiting, and otherwise null. If the
  // memory cache admits it, a copy enters that about a millisecond later.
  PagePointer try_fetch_page(const PageReference& reference);
  // Thread-safe. Like try_fetch_page(), but waits for the secondary cache, on the calling executor and until `deadline`
  // at most. This saves a reader the two wakeups of the fetch executor. The result is in the order of `references`.
  Task<std::vector<PagePointer>> read_secondary_pages(std::vector<PageReference> references, TimePoint deadline);

  // Thread-safe. True if speculative reads would only queue in front of the pages that clients are blocked on.
  [[nodiscard]] bool is_congested() const {
    return read_lane_.pending_call_count >= kCongestedCallCount ||
           read_lane_.executor.get_time() > read_lane_.congestion_time.load();
  }
  // Thread-safe. The sessions that hold prefetched pages have equal shares of an eighth of the memory cache.
  void join_prefetch_budget() { ++prefetching_session_count_; }
  void leave_prefetch_budget() { --prefetching_session_count_; }
  [[nodiscard]] size_t get_prefetch_share_bytes() const {
    return cache_.get_capacity_bytes() / 8 / std::max<size_t>(prefetching_session_count_, 1);
  }
  // Thread-safe.
  void limit_read_requests(const RequestLimit& limit);

  [[nodiscard]] PageCache& get_cache() const { return cache_; }

 private:
  // Twice the store client's connections for readers, since a prefetch and its read can both be waiting.
  static constexpr size_t kCongestedCallCount = 4096;

  struct Fetch {
    Result<PagePointer> page;  // Null while in flight.
    Signal finished;
  };
  // Not the key alone: a request for a relocated page must not fail because its old pack was deleted.
  using FetchId = std::pair<PackId, uint32_t>;
  struct QueuedRange {
    PackRange range;
    Options options;
    TimePoint queue_time;
  };
  struct Lane {
    [[nodiscard]] bool is_queue_sheddable() const { return limit.allows_shedding && limit.max_count != SIZE_MAX; }

    Executor& executor;
    std::atomic<size_t> pending_call_count = 0;  // Of fetch_pages().
    boost::unordered_flat_map<FetchId, std::shared_ptr<Fetch>> in_flight;
    std::deque<QueuedRange> queued_ranges;
    std::list<TimePoint> request_start_times;  // Of the GETs in flight, oldest first.
    // When too many of them become overdue, or the queue a standing one.
    std::atomic<TimePoint> congestion_time = kNoDeadline;
    RequestLimit limit;
    TaskGroup tasks;
  };

  // A page that a reader has, and the memory cache does not have yet.
  struct Insertion {
    PagePointer page;
    PageCache::Admission admission = PageCache::Admission::kProbation;
    std::optional<FetchId> fetch_id;  // Stays in flight until the insertion, so that other readers find the page.
  };

  Lane& get_lane(Priority priority) { return priority == Priority::kBackground ? background_lane_ : read_lane_; }
  Task<> serve_request(std::vector<PageReference> references, Options options, Promise<Pages> promise);
  Task<Pages> collect_pages(std::vector<PageReference> references, Options options);
  Task<> read_secondary_cache(std::vector<PageReference> references, Options options);
  void start_store_reads(std::vector<PageReference> references, const Options& options);
  void start_queued_ranges(Lane& lane);
  Task<> read_queued_ranges(Lane& lane);
  Task<> read_range(PackRange range, Options options);
  void finish_fetch(const PageReference& reference, const Result<PagePointer>& page, const Options& options);
  [[nodiscard]] PagePointer pin_page(const PageKey& key, Priority priority);
  [[nodiscard]] bool should_shed(std::span<const PageReference> references, const Options& options);
  static TimePoint get_standing_queue_time(const Lane& lane);
  static void update_congestion_time(Lane& lane);
  Task<std::vector<PagePointer>> wait_for_secondary_cache(std::vector<PageReference> references, Priority priority,
                                                          TimePoint deadline);
  void insert_later(PagePointer page);
  Task<> insert_directly_read_pages();
  void insert_without_blocking(Insertion insertion);
  Task<> run_insertions();
  void prefetch_children(PageView page);

  ObjectStore& store_;
  PageCache& cache_;
  std::atomic<size_t> prefetching_session_count_ = 0;
  std::mutex mutex_;
  std::vector<PagePointer> directly_read_pages_;  // Guarded by mutex_.
  Reclaimer::Reader reader_;                      // Used on the readers' executor, like the next one.
  std::deque<Insertion> insertions_;
  Lane read_lane_;
  Lane background_lane_;
};

}  // namespace fstore
