#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "cache/fetch/pack_ranges.h"
#include "cache/fetch/page_inserter.h"
#include "cache/fetch/page_source.h"
#include "cache/fetch/store_limiter.h"

namespace fstore {

// The last page source: it has every page. Concurrent requests for a page share one fetch, neighbouring pages of a pack
// share one GET, and a page is cached even if its request has timed out. A reader's GET that is still queued is dropped
// if its pages get cached, or its caller is gone.
//
// Background requests have their own executor and share no fetch with readers, so a reader never waits behind them.
class StoreSource {
 public:
  // `inserter` runs on `read_executor`.
  StoreSource(Executor& read_executor, Executor& background_executor, ObjectStore& store, PageCache& cache,
              PageInserter& inserter)
      : store_(store),
        cache_(cache),
        inserter_(inserter),
        reader_(cache.get_reclaimer()),
        readers_{read_executor},
        background_{background_executor} {}

  // Runs on the caller's executor, until the request's deadline at most. Sets the null pages, or fails.
  Task<Status> read_pages(std::span<PageRead> reads, const FetchOptions& options);

  // These four are thread-safe; see StoreLimiter.
  // True if speculative reads would only queue in front of the pages that clients are blocked on.
  [[nodiscard]] bool is_congested() const {
    return readers_.pending_call_count > kMaxCallsPerRequest * limiter_.get_limit();
  }
  void limit_read_requests(size_t max_count);
  void reduce_read_requests(double factor);
  [[nodiscard]] const StoreLimiter& get_limiter() const { return limiter_; }

 private:
  using Pages = Result<std::vector<PagePointer>>;

  static constexpr size_t kMaxCallsPerRequest = 8;

  struct Call {
    std::vector<PageReference> references;
    FetchOptions options;
    std::weak_ptr<void> caller;  // Expires when read_pages() ends or is cancelled.
  };
  struct Fetch {
    Result<PagePointer> page;  // Null while in flight.
    bool is_dropped = false;   // For a reason that holds only for the call that started it.
    Signal finished;
  };
  // Not the key alone: a request for a relocated page must not fail because its old pack was deleted.
  using FetchId = std::pair<PackId, uint32_t>;
  struct FetchGroup {
    Executor& executor;
    std::atomic<size_t> pending_call_count = 0;  // Of read_pages().
    // A reader's fetch stays here until its page is inserted, so that other readers find the page.
    boost::unordered_flat_map<FetchId, std::shared_ptr<Fetch>> in_flight;
    TaskGroup tasks;
  };

  FetchGroup& get_group(const FetchOptions& options) {
    return options.request.priority == Priority::kBackground ? background_ : readers_;
  }
  Task<> serve_call(Call call, Promise<Pages> promise);
  // Sets the null `pages`, except those whose fetch another call has started and dropped.
  Task<Status> collect_pages(const Call& call, std::span<PagePointer> pages);
  Task<> read_queued_range(PackRange range, FetchOptions options, std::weak_ptr<void> caller);
  Task<> read_range(PackRange range, const FetchOptions& options);
  void finish_fetch(const PageReference& reference, const Result<PagePointer>& page, const FetchOptions& options,
                    bool is_dropped = false);
  [[nodiscard]] PagePointer pin_page(const PageKey& key, const FetchOptions& options);

  ObjectStore& store_;
  PageCache& cache_;
  PageInserter& inserter_;
  Reclaimer::Reader reader_;  // Used on the readers' executor.
  StoreLimiter limiter_;
  FetchGroup readers_;
  FetchGroup background_;
};

}  // namespace fstore
