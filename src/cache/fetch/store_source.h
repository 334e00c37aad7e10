#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>
#include <memory>
#include <vector>

#include "cache/fetch/pack_ranges.h"
#include "cache/fetch/page_inserter.h"
#include "cache/fetch/page_source.h"

namespace fstore {

// The last page source: it has every page. Concurrent requests for a page share one fetch, neighbouring pages of a pack
// share one GET, and a page is cached even if its request has timed out.
//
// Background requests have their own executor and share no fetch with readers, so a reader never waits behind them.
class StoreSource {
 public:
  struct RequestLimit {
    // Further GETs are queued, and are dropped if their pages get cached in the meantime.
    size_t max_count = SIZE_MAX;
    // If so, a GET fails once it has been queued for long, and calls with a shedding time fail instead of joining a
    // standing queue.
    bool allows_shedding = true;
  };

  // `inserter` runs on `read_executor`.
  StoreSource(Executor& read_executor, Executor& background_executor, ObjectStore& store, PageCache& cache,
              PageInserter& inserter)
      : store_(store),
        cache_(cache),
        inserter_(inserter),
        reader_(cache.get_reclaimer()),
        read_queue_{read_executor},
        background_queue_{background_executor} {}

  // Runs on the caller's executor, until the request's deadline at most. Sets the null pages, or fails.
  Task<Status> read_pages(std::span<PageRead> reads, const FetchOptions& options);

  [[nodiscard]] bool is_congested() const {
    return read_queue_.pending_call_count >= kCongestedCallCount ||
           read_queue_.executor.get_time() > read_queue_.congestion_time.load();
  }
  // Thread-safe.
  void limit_read_requests(const RequestLimit& limit);
  // Thread-safe. A second, independent limit that always allows shedding. SIZE_MAX removes it.
  void throttle_read_requests(size_t max_count);

 private:
  using Pages = Result<std::vector<PagePointer>>;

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
    FetchOptions options;
    TimePoint queue_time;
  };
  struct RequestQueue {
    [[nodiscard]] bool is_sheddable() const {
      return throttled_count != SIZE_MAX || (limit.allows_shedding && limit.max_count != SIZE_MAX);
    }
    [[nodiscard]] bool can_start_request() const {
      return !ranges.empty() && request_start_times.size() < std::min(limit.max_count, throttled_count);
    }
    [[nodiscard]] TimePoint get_standing_queue_time() const;
    void update_congestion_time();

    Executor& executor;
    std::atomic<size_t> pending_call_count = 0;  // Of read_pages().
    // A reader's fetch stays here until its page is inserted, so that other readers find the page.
    boost::unordered_flat_map<FetchId, std::shared_ptr<Fetch>> in_flight;
    std::deque<QueuedRange> ranges;
    std::list<TimePoint> request_start_times;  // Of the GETs in flight, oldest first.
    // When too many of them become overdue, or the queue a standing one.
    std::atomic<TimePoint> congestion_time = kNoDeadline;
    RequestLimit limit;
    size_t throttled_count = SIZE_MAX;
    TaskGroup tasks;
  };

  RequestQueue& get_queue(const FetchOptions& options) {
    return options.request.priority == Priority::kBackground ? background_queue_ : read_queue_;
  }
  Task<> serve_request(std::vector<PageReference> references, FetchOptions options, Promise<Pages> promise);
  Task<Pages> collect_pages(std::span<const PageReference> references, const FetchOptions& options);
  void start_queued_ranges(RequestQueue& queue);
  Task<> read_queued_ranges(RequestQueue& queue);
  Task<> read_range(PackRange range, const FetchOptions& options);
  void finish_fetch(const PageReference& reference, const Result<PagePointer>& page, const FetchOptions& options);
  [[nodiscard]] PagePointer pin_page(const PageKey& key, const FetchOptions& options);
  [[nodiscard]] bool should_shed(std::span<const PageReference> references, const FetchOptions& options);

  ObjectStore& store_;
  PageCache& cache_;
  PageInserter& inserter_;
  Reclaimer::Reader reader_;  // Used on the readers' executor.
  RequestQueue read_queue_;
  RequestQueue background_queue_;
};

}  // namespace fstore
