#pragma once

#include <deque>
#include <vector>

#include "cache/memory/page_cache.h"
#include "runtime/base/mutex.h"
#include "runtime/base/task_group.h"

namespace fstore {

// Inserts the pages that readers fetched into the memory cache. A reader's thread does not insert, because eviction can
// take milliseconds, and nothing that a reader waits for blocks on the cache's mutex.
class PageInserter {
 public:
  // `observer` is called on `executor` with each interior page before its insertion.
  PageInserter(Executor& executor, PageCache& cache, absl::AnyInvocable<void(PageView)> observer)
      : executor_(executor), cache_(cache), observer_(std::move(observer)) {}

  // Thread-safe. The page is inserted a few milliseconds later, together with others.
  void insert_later(PagePointer page);
  // Called on the inserter's executor, like `on_finished`, which may be null.
  void insert_without_blocking(PagePointer page, PageCache::Admission admission, Callback on_finished);

 private:
  struct Insertion {
    PagePointer page;
    PageCache::Admission admission;
    Callback on_finished;
  };

  // Replaces the content of `pages`. Returns false if there are none.
  bool take_collected_pages(std::vector<PagePointer>& pages);
  Task<> insert_collected_pages();
  void observe_page(const CachedPage& page);
  Task<> run_insertions();

  Executor& executor_;
  PageCache& cache_;
  absl::AnyInvocable<void(PageView)> observer_;
  Mutex mutex_;
  std::vector<PagePointer> collected_pages_ ABSL_GUARDED_BY(mutex_);
  bool is_collecting_ ABSL_GUARDED_BY(mutex_) = false;  // While insert_collected_pages() runs.
  std::deque<Insertion> insertions_;
  TaskGroup tasks_;
};

}  // namespace fstore
