#include "cache/fetch/page_inserter.h"

namespace fstore {
namespace {

// Insertions are batched over this time.
constexpr Duration kInsertionInterval = 2ms;
// While another thread holds the cache's mutex.
constexpr Duration kRetryInterval = 200us;
constexpr size_t kMaxPendingInsertionCount = 4096;
// Behind a longer backlog, readers would fetch an interior page again and again before it is inserted.
constexpr size_t kMaxPendingLeafAndRowCount = 512;
// Readers wait for the store's pages on the same executor.
constexpr size_t kInsertionsPerYield = 16;

}  // namespace

void PageInserter::insert_later(PagePointer page) {
  const size_t max_count =
      page->get_kind() == EntryKind::kIndex ? kMaxPendingInsertionCount : kMaxPendingLeafAndRowCount;
  {
    const MutexLock lock(mutex_);
    if (collected_pages_.size() >= max_count) return;
    collected_pages_.push_back(std::move(page));
    if (std::exchange(is_collecting_, true)) return;
  }
  executor_.post([this] { tasks_.spawn(insert_collected_pages()); });
}

bool PageInserter::take_collected_pages(std::vector<PagePointer>& pages) {
  pages.clear();
  const MutexLock lock(mutex_);
  pages.swap(collected_pages_);
  is_collecting_ = !pages.empty();
  return is_collecting_;
}

// It continues while pages arrive, so that no reader has to wake the executor.
Task<> PageInserter::insert_collected_pages() {
  std::vector<PagePointer> pages;
  for (co_await sleep_for(kInsertionInterval); take_collected_pages(pages); co_await sleep_for(kInsertionInterval)) {
    for (size_t count = 0; const PagePointer& page : pages) {
      observe_page(*page);
      // Free memory also admits entries without evidence of their reuse.
      const auto admission = cache_.is_full() ? PageCache::Admission::kEncoded : PageCache::Admission::kProbation;
      while (!cache_.try_insert_page(page, admission)) co_await sleep_for(kRetryInterval);
      if (++count % kInsertionsPerYield == 0) co_await yield_to_executor();
    }
  }
}

void PageInserter::observe_page(const CachedPage& page) {
  if (page.get_kind() == EntryKind::kIndex && !page.is_encoded()) observer_(page.get_view());
}

void PageInserter::insert_without_blocking(PagePointer page, PageCache::Admission admission, Callback on_finished) {
  observe_page(*page);
  insertions_.emplace_back(std::move(page), admission, std::move(on_finished));
  if (insertions_.size() == 1) tasks_.spawn(run_insertions());
}

Task<> PageInserter::run_insertions() {
  for (; !insertions_.empty(); insertions_.pop_front()) {
    Insertion& insertion = insertions_.front();
    while (!cache_.try_insert_page(insertion.page, insertion.admission) &&
           insertions_.size() <= kMaxPendingInsertionCount) {
      co_await sleep_for(kRetryInterval);
    }
    if (insertion.on_finished) insertion.on_finished();
  }
}

}  // namespace fstore
