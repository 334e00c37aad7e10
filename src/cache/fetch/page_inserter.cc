#include "cache/fetch/page_inserter.h"

namespace fstore {
namespace {

// Insertions are batched over this time, and retried after it while another thread holds the cache's mutex.
constexpr Duration kInsertionInterval = 2ms;
constexpr size_t kMaxPendingInsertionCount = 4096;

}  // namespace

void PageInserter::insert_later(PagePointer page) {
  bool is_first = false;
  {
    const MutexLock lock(mutex_);
    if (collected_pages_.size() == kMaxPendingInsertionCount) return;
    is_first = collected_pages_.empty();
    collected_pages_.push_back(std::move(page));
  }
  if (is_first) executor_.post([this] { tasks_.spawn(insert_collected_pages()); });
}

Task<> PageInserter::insert_collected_pages() {
  co_await sleep_for(kInsertionInterval);
  std::vector<PagePointer> pages;
  {
    const MutexLock lock(mutex_);
    pages.swap(collected_pages_);
  }
  for (PagePointer& page : pages) {
    insert_without_blocking(std::move(page), PageCache::Admission::kEncoded, nullptr);
  }
}

void PageInserter::insert_without_blocking(PagePointer page, PageCache::Admission admission, Callback on_finished) {
  if (page->get_kind() == EntryKind::kIndex && !page->is_encoded()) observer_(page->get_view());
  insertions_.emplace_back(std::move(page), admission, std::move(on_finished));
  if (insertions_.size() == 1) tasks_.spawn(run_insertions());
}

Task<> PageInserter::run_insertions() {
  for (; !insertions_.empty(); insertions_.pop_front()) {
    Insertion& insertion = insertions_.front();
    while (!cache_.try_insert_page(insertion.page, insertion.admission) &&
           insertions_.size() <= kMaxPendingInsertionCount) {
      co_await sleep_for(kInsertionInterval);
    }
    if (insertion.on_finished) insertion.on_finished();
  }
}

}  // namespace fstore
