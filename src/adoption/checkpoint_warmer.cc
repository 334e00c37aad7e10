#include "adoption/checkpoint_warmer.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/coverage.h"
#include "table/table_update.h"

namespace fstore {
namespace {

constexpr size_t kTablesPerYield = 256;

// Gives each page the reference that the primary gave it, and caches it if the content is the same.
class RebuildSink final : public PageSink {
 public:
  RebuildSink(std::span<const PageReference> expected_pages, PageCache& cache, PageCache::Admission admission)
      : expected_pages_(expected_pages), cache_(cache), admission_(admission) {}

  PageReference write_page(std::string_view bytes, PageLifetime /*lifetime*/) override {
    if (expected_pages_.empty()) return {};
    const PageReference reference = expected_pages_.front();
    expected_pages_ = expected_pages_.subspan(1);
    if (bytes.size() == reference.length && compute_hash(bytes) == reference.key.checksum) {
      cache_.insert_page(CachedPage::create(reference.key, bytes), admission_);
    }
    return reference;
  }
  void release_page(const PageReference& /*reference*/) override {}

 private:
  std::span<const PageReference> expected_pages_;
  PageCache& cache_;
  PageCache::Admission admission_;
};

TableDescriptor find_descriptor(const Snapshot& snapshot, const Catalog& changes, TableId table) {
  if (const auto entry = changes.tables.find(table); entry != changes.tables.end()) return entry->second.descriptor;
  const TableHandle* handle = snapshot.handles.find(table);
  return handle != nullptr ? handle->descriptor : TableDescriptor();
}

}  // namespace

Task<> CheckpointWarmer::rebuild_pages(const Catalog& earlier_changes, const Checkpoint& checkpoint,
                                       const PageList& pages) {
  const auto memtables = snapshot_.get_frozen_memtables(earlier_changes.checkpoint.point.next_slot.sequence,
                                                        checkpoint.point.next_slot.sequence);
  const auto is_missing = [&](const PageReference& page) { return !cache_.pin_page(page.key); };
  size_t table_count = 0;
  for (const TablePages& table : pages.tables) {
    const bool is_hot =
        std::ranges::any_of(table.obsolete, [&](const PageKey& key) { return cache_.is_page_hot(key); });
    const auto admission = is_hot ? PageCache::Admission::kProtected : PageCache::Admission::kProbation;
    if (std::ranges::any_of(table.updated, is_missing)) {
      rebuild_table(find_descriptor(snapshot_, earlier_changes, table.table),
                    collect_table_rows(memtables, table.table), pages.layout, table.updated, admission);
    }
    auto remaining = std::back_inserter(remaining_pages_[static_cast<size_t>(admission)]);
    std::ranges::copy_if(table.updated, remaining, is_missing);
    std::ranges::copy_if(table.relocated, remaining, is_missing);
    obsolete_pages_.insert(obsolete_pages_.end(), table.obsolete.begin(), table.obsolete.end());
    if (++table_count % kTablesPerYield == 0) co_await yield_to_executor();
  }
}

void CheckpointWarmer::rebuild_table(TableDescriptor table, std::vector<Row> rows, const TableLayout& layout,
                                     std::span<const PageReference> expected_pages, PageCache::Admission admission) {
  if (rows.empty()) return;
  PageLoader loader(fetcher_, PageLoader::Mode::kBackground);
  TableUpdate update(std::move(table), std::move(rows), layout, loader);
  if (!update.load_inputs()) return record_rare_branch("pages fetched because their inputs are not cached");
  RebuildSink sink(expected_pages, cache_, admission);
  update.write_pages(sink);
}

Task<Status> CheckpointWarmer::fetch_remaining_pages(TimePoint deadline) {
  const boost::unordered_flat_set<PageKey> obsolete(obsolete_pages_.begin(), obsolete_pages_.end());
  std::vector<Future<PageFetcher::Pages>> fetches;
  for (const auto admission : {PageCache::Admission::kProtected, PageCache::Admission::kProbation}) {
    std::vector<PageReference>& pages = remaining_pages_[static_cast<size_t>(admission)];
    std::erase_if(pages, [&](const PageReference& page) { return obsolete.contains(page.key); });
    if (!pages.empty()) fetches.push_back(fetcher_.fetch_pages(std::move(pages), Priority::kBackground, admission));
  }
  for (Future<PageFetcher::Pages>& fetch : fetches) {
    co_await fetch.wait_until_ready(deadline);
    if (!fetch.is_ready()) co_return make_error(ErrorCode::kUnavailable, "timeout while fetching new pages");
    FSTORE_CO_RETURN_IF_ERROR(fetch.take_value());
  }
  co_return Status();
}

void CheckpointWarmer::mark_replaced_pages_obsolete() {
  for (const PageKey& key : obsolete_pages_) cache_.mark_obsolete(key);
}

}  // namespace fstore
