#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "base/task_group.h"
#include "cache/page_cache.h"
#include "object_store/object_store.h"

namespace fstore {

// Brings pages from the store into the cache. Concurrent requests for a page share one fetch, neighbouring pages of a
// pack share one GET, and a page is verified before anyone sees it. The work runs on `executor`, not on the caller's.
class PageFetcher {
 public:
  using Pages = Result<std::vector<PagePointer>>;

  PageFetcher(Executor& executor, ObjectStore& store, PageCache& cache)
      : executor_(executor), store_(store), cache_(cache) {}

  // Thread-safe. The pages are in the order of `references`.
  Future<Pages> fetch_pages(std::vector<PageReference> references, Priority priority,
                            PageCache::Admission admission = PageCache::Admission::kProbation);

  [[nodiscard]] PageCache& get_cache() const { return cache_; }

 private:
  struct Fetch {
    PageReference reference;
    Result<PagePointer> page;  // Null while in flight.
    Signal finished;
  };
  using Fetches = std::vector<std::shared_ptr<Fetch>>;

  Task<> serve_request(std::vector<PageReference> references, Priority priority, PageCache::Admission admission,
                       Promise<Pages> promise);
  void start_fetches(Fetches fetches, Priority priority, PageCache::Admission admission);
  Task<> fetch_range(Fetches fetches, ByteRange range, Priority priority, PageCache::Admission admission);
  void finish_fetch(Fetch& fetch, Result<PagePointer> page);

  Executor& executor_;
  ObjectStore& store_;
  PageCache& cache_;
  // By pack and offset, not by key: a request for a relocated page must not fail because its old pack was deleted.
  boost::unordered_flat_map<std::pair<PackId, uint32_t>, std::shared_ptr<Fetch>> in_flight_;
  TaskGroup tasks_;
};

}  // namespace fstore
