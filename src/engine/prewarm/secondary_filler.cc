#include "engine/prewarm/secondary_filler.h"

#include "engine/prewarm/hot_set.h"

namespace fstore {
namespace {

// The pages of one batch share requests. These two bound its memory, and the age of its references.
constexpr size_t kTablesPerBatch = 1024;
constexpr size_t kParentsPerBatch = 1024;
constexpr size_t kPagesPerYield = 1024;
constexpr size_t kMaxGapBytes = 64 * kKiB;
constexpr size_t kMaxRequestCount = 64;
constexpr size_t kMaxInFlightBytes = 32 * kMiB;
constexpr Duration kOfferRetryInterval = 5ms;

}  // namespace

Task<size_t> SecondaryFiller::fill_cache() {
  missing_bytes_ = 0;
  // The remaining quarter holds garbage, so that the cache need not evict live pages.
  if (co_await get_database_bytes(engine_) > secondary_.get_statistics().capacity_bytes / 4 * 3) co_return 0;
  for (std::optional<TableId> next = 0; next; co_await yield_to_executor()) {
    std::vector<Subtree> roots;
    size_t table_count = 0;
    const TableId first = *std::exchange(next, std::nullopt);
    engine_.get_snapshot()->handles.visit_from(first, [&](TableId table, const TableHandle& handle) {
      if (table_count++ == kTablesPerBatch) {
        next = table;
        return false;
      }
      if (!handle.descriptor.base.is_empty()) roots.push_back(handle.descriptor.base.root);
      for (const Tree& run : handle.descriptor.runs) roots.push_back(run.root);
      return true;
    });
    co_await fill_subtrees(std::move(roots));
  }
  co_return missing_bytes_;
}

Task<> SecondaryFiller::fill_subtrees(std::vector<Subtree> subtrees) {
  std::vector<PageReference> leaves;
  TaskGroup requests;
  for (size_t visited_count = 0; !subtrees.empty();) {
    std::vector<PageReference> parents;
    for (; !subtrees.empty() && parents.size() < kParentsPerBatch; subtrees.pop_back()) {
      const Subtree& subtree = subtrees.back();
      if (subtree.level > 0) {
        parents.push_back(subtree.page);
      } else if (!cache_.is_page_local(subtree.page.key)) {
        leaves.push_back(subtree.page);
      }
      if (++visited_count % kPagesPerYield == 0) co_await yield_to_executor();
    }
    for (PackRange& range : coalesce_pages(std::exchange(leaves, {}), kMaxGapBytes)) {
      while (requests.get_task_count() >= kMaxRequestCount || in_flight_bytes_ > kMaxInFlightBytes) {
        co_await requests.wait_for_task_count(requests.get_task_count() - 1);
      }
      requests.spawn(copy_range(std::move(range)));
    }
    co_await expand_parents(std::move(parents), subtrees);
  }
  co_await requests.join();
}

Task<> SecondaryFiller::expand_parents(std::vector<PageReference> parents, std::vector<Subtree>& subtrees) {
  const PageFetcher::Pages pages =
      co_await fetcher_.fetch_pages(std::move(parents), Priority::kBackground, PageCache::Admission::kNone);
  if (!pages) co_return;
  for (const PagePointer& page : *pages) {
    const PageView view = page->get_view();
    for (size_t index = 0; index < view.get_entry_count(); ++index) subtrees.push_back(get_child_subtree(view, index));
    if (!cache_.is_page_local(page->get_key())) co_await store_page(page);
  }
}

Task<> SecondaryFiller::copy_range(PackRange range) {
  in_flight_bytes_ += range.bytes.length;
  const PageFetcher::Pages pages = co_await fetcher_.fetch_pages(std::move(range.pages), Priority::kBackground,
                                                                 PageCache::Admission::kNone, kMaxGapBytes);
  if (pages) {
    for (const PagePointer& page : *pages) co_await store_page(page);
  }
  in_flight_bytes_ -= range.bytes.length;
}

Task<> SecondaryFiller::store_page(PagePointer page) {
  missing_bytes_ += page->get_bytes().size();
  while (!secondary_.offer_page(page, SecondaryCache::Urgency::kLow)) co_await sleep_for(kOfferRetryInterval);
}

}  // namespace fstore
