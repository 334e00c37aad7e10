#pragma once

#include "cache/fetch/page_loader.h"
#include "support/memory_object_store.h"
#include "support/scheduler.h"

namespace fstore {

// A page cache and its fetcher over an in-memory bucket, in virtual time.
struct PageEnvironment {
  explicit PageEnvironment(size_t cache_bytes = 4 * kMiB) : cache(cache_bytes, reclaimer) {}

  // Calls `attempt` inside a ReadSection, fetching the pages that it misses, until it returns true.
  void repeat_with_fetches(PageLoader& loader, absl::FunctionRef<bool()> attempt) {
    while (true) {
      if (const ReadSection section(reader); attempt()) return;
      FSTORE_CHECK(loader.has_missing_pages());
      FSTORE_CHECK(scheduler.run_task(executor, loader.fetch_missing_pages()));
      reclaimer.collect();
    }
  }

  Scheduler scheduler;
  VirtualExecutor& executor = scheduler.create_executor();
  MemoryBucket bucket{executor};
  MemoryObjectStore store{bucket};
  Reclaimer reclaimer;
  Reclaimer::Reader reader{reclaimer};
  PageCache cache;
  PageFetcher fetcher{executor, store, cache};
};

}  // namespace fstore
