#include "engine/adoption/checkpoint_warmer.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "engine/table/table_update.h"
#include "runtime/base/coverage.h"
#include "runtime/base/pacer.h"

namespace fstore {
namespace {

using Admission = PageCache::Admission;

// Marking pages obsolete and warming merges take these fractions of the time of rebuilding the tables.
constexpr int kCheckingPeriodDivisor = 8;
constexpr int kMergePeriodDivisor = 4;

// Gives each page the reference that the primary gave it, and caches it if the content is the same.
class RebuildSink final : public PageSink {
 public:
  RebuildSink(const TablePages& pages, PageCache& cache, PageLoader& loader)
      : expected_pages_(pages.updated), replaced_pages_(pages.obsolete), cache_(cache), loader_(loader) {}

  PageReference write_page(std::string_view bytes, PageLifetime lifetime) override {
    if (expected_pages_.empty()) return {};
    const PageReference reference = expected_pages_.front();
    expected_pages_ = expected_pages_.subspan(1);
    if (bytes.size() == reference.get_plain_length() && verify_page(bytes, reference)) {
      // The next checkpoints read short-lived pages again to merge them.
      const bool is_protected = lifetime == PageLifetime::kShort || has_hot_row(PageView(bytes.data()));
      cache_.insert_page(CachedPage::create(reference.key, bytes),
                         is_protected ? protected_admission_ : Admission::kProbation);
    }
    return reference;
  }
  void release_page(const PageReference& /*reference*/) override {}

 private:
  bool has_hot_row(PageView leaf) {
    if (!hot_keys_) hot_keys_.emplace(replaced_pages_, loader_);
    return hot_keys_->intersects_range(leaf.get_key(0), std::string(leaf.get_key(leaf.get_entry_count() - 1)) + '\0');
  }

  std::span<const PageReference> expected_pages_;
  std::span<const PageKey> replaced_pages_;
  PageCache& cache_;
  PageLoader& loader_;
  const Admission protected_admission_ = cache_.choose_successor_admission(replaced_pages_);
  std::optional<HotKeys> hot_keys_;
};

TableDescriptor find_descriptor(const Snapshot& snapshot, const Catalog& changes, TableId table) {
  if (const auto entry = changes.tables.find(table); entry != changes.tables.end()) return entry->second.descriptor;
  const TableHandle* handle = snapshot.handles.find(table);
  return handle != nullptr ? handle->descriptor : TableDescriptor();
}

}  // namespace

CheckpointWarmer::CheckpointWarmer(const Snapshot& snapshot, PageFetcher& fetcher, TimePoint disk_deadline)
    : snapshot_(snapshot),
      fetcher_(fetcher),
      new_page_fetcher_(fetcher, disk_deadline),
      cache_(fetcher.get_cache()),
      free_bytes_(cache_.get_free_bytes()) {}

Task<> CheckpointWarmer::rebuild_pages(const Catalog& earlier_changes, const Manifest& manifest, const PageList& pages,
                                       Duration pacing_period) {
  const uint64_t end_sequence = manifest.checkpoint.point.next_slot.sequence;
  const auto memtables =
      snapshot_.get_frozen_memtables(earlier_changes.checkpoint.point.next_slot.sequence, end_sequence);
  const auto is_missing = [&](const PageReference& page) { return !cache_.contains_page(page.key); };
  const auto should_skip = [&](const PageReference& page) { return new_page_fetcher_.should_skip_page(page); };
  boost::unordered_flat_set<TableId> tables_without_runs;
  for (const CatalogEntry& entry : manifest.tables) {
    if (entry.descriptor.runs.empty()) tables_without_runs.insert(entry.id);
  }
  Pacer pacer(pages.tables.size(), pacing_period);
  for (const TablePages& table : pages.tables) {
    obsolete_pages_.insert(obsolete_pages_.end(), table.obsolete.begin(), table.obsolete.end());
    if (std::ranges::all_of(table.updated, should_skip) && std::ranges::all_of(table.relocated, should_skip)) continue;
    if (pacer.count_step()) co_await pacer.end_slice();
    if (pages.is_merge_step(table)) {
      if (!table.updated.empty()) add_merge_step(find_descriptor(snapshot_, earlier_changes, table.table), table);
      continue;
    }
    const bool is_merge = !table.updated.empty() && tables_without_runs.contains(table.table);
    if (std::ranges::any_of(table.updated, is_missing)) {
      rebuild_table(find_descriptor(snapshot_, earlier_changes, table.table),
                    collect_table_rows(memtables, table.table), pages.layout, table, is_merge);
    }
    size_t missing_bytes = 0;
    for (const PageReference& page : table.updated) missing_bytes += is_missing(page) ? page.get_plain_length() : 0;
    if (is_merge && (missing_bytes > free_bytes_ || merged_tables_.contains(table.table))) {
      merged_tables_[table.table] = end_sequence;
      for (const PageReference& page : table.updated) new_pages_.insert(page.key);
    } else if (missing_bytes > 0) {
      free_bytes_ -= std::min(free_bytes_, missing_bytes);
      std::ranges::copy_if(table.updated, std::back_inserter(remaining_pages_), is_missing);
    }
    if (table.relocated.empty()) continue;
    for (const PageReference& page : table.relocated) new_pages_.insert(page.key);
    const auto is_local = [&](const PageKey& key) { return cache_.contains_page(key); };
    if (free_bytes_ > 0 || std::ranges::any_of(table.obsolete, is_local)) {
      std::ranges::copy_if(table.relocated, std::back_inserter(remaining_pages_), is_missing);
    }
  }
}

// The root is the last page that a merge writes.
void CheckpointWarmer::add_merge_step(const TableDescriptor& old_table, const TablePages& pages) {
  // Before stored format 5, a step has one source.
  const RunRange runs = pages.source_runs.end > 0 ? pages.source_runs : RunRange{0, 1};
  const bool has_sources = runs.begin < runs.end && runs.end <= old_table.runs.size();
  merge_steps_.push_back(
      {has_sources ? MergeTrees::select_trees(old_table, runs) : MergeTrees(), {pages.updated.back(), 1}});
  for (const PageReference& page : pages.updated) new_pages_.insert(page.key);
}

void CheckpointWarmer::rebuild_table(TableDescriptor table, std::vector<Row> rows, const TableLayout& layout,
                                     const TablePages& pages, bool is_merge) {
  if (rows.empty()) return;
  PageLoader loader(fetcher_, PageLoader::Mode::kBackground);
  TableUpdate update(std::move(table), std::move(rows), layout, loader,
                     is_merge ? TableUpdate::Scope::kRunsAndBase : TableUpdate::Scope::kRunsOnly,
                     pages.source_runs.begin);
  if (!update.load_inputs()) return record_rare_branch("pages fetched because their inputs are not cached");
  RebuildSink sink(pages, cache_, loader);
  update.write_pages(sink);
}

Task<Status> CheckpointWarmer::fetch_remaining_pages(const Catalog& changes, TimePoint deadline,
                                                     Duration pacing_period) {
  obsolete_page_set_.insert(obsolete_pages_.begin(), obsolete_pages_.end());
  std::erase_if(remaining_pages_, [&](const PageReference& page) { return obsolete_page_set_.contains(page.key); });
  TaskGroup tasks;
  Future<Status> fetched =
      tasks.spawn(new_page_fetcher_.warm_pages(std::move(remaining_pages_), Admission::kEncoded, deadline));
  const Status merges_warmed = co_await warm_merged_tables(changes, deadline, pacing_period / kMergePeriodDivisor);
  FSTORE_CO_RETURN_IF_ERROR(co_await fetched);
  co_return merges_warmed;
}

Task<Status> CheckpointWarmer::warm_merged_tables(const Catalog& changes, TimePoint deadline, Duration pacing_period) {
  const uint64_t begin_sequence = snapshot_.checkpoint.point.next_slot.sequence;
  std::vector<MergedTable> tables = std::move(merge_steps_);
  for (const auto& [table, end_sequence] : merged_tables_) {
    const auto entry = changes.tables.find(table);
    if (entry == changes.tables.end() || entry->second.descriptor.base.is_empty()) continue;
    TableDescriptor old_table = find_descriptor(snapshot_, Catalog(), table);
    tables.push_back({{TreeKind::kBase, old_table.base, std::move(old_table.runs)},
                      entry->second.descriptor.base.root,
                      collect_table_rows(snapshot_.get_frozen_memtables(begin_sequence, end_sequence), table)});
  }
  if (tables.empty()) co_return Status();
  size_t log_bytes = 0;
  for (const auto& memtable :
       snapshot_.get_frozen_memtables(begin_sequence, changes.checkpoint.point.next_slot.sequence)) {
    log_bytes += memtable->get_byte_count();
  }
  MergeWarmer warmer(new_page_fetcher_, new_pages_, obsolete_page_set_, deadline);
  co_return co_await warmer.warm_tables(std::move(tables), log_bytes, pacing_period);
}

Task<> CheckpointWarmer::mark_replaced_pages_obsolete(Duration pacing_period) {
  Pacer pacer(obsolete_pages_.size(), pacing_period / kCheckingPeriodDivisor);
  for (const PageKey& key : obsolete_pages_) {
    if (pacer.count_step()) co_await pacer.end_slice();
    cache_.mark_obsolete(key);
  }
}

}  // namespace fstore
