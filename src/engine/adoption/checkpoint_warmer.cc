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
    return hot_keys_->count_bytes(leaf.get_key(0), std::string(leaf.get_key(leaf.get_entry_count() - 1)) + '\0') > 0;
  }

  std::span<const PageReference> expected_pages_;
  std::span<const PageKey> replaced_pages_;
  PageCache& cache_;
  PageLoader& loader_;
  const Admission protected_admission_ = cache_.choose_successor_admission(replaced_pages_);
  std::optional<HotKeys> hot_keys_;
};

void prefetch_entries(std::span<const PageKey> keys, const PageCache& cache) {
  const CountedReadSection section(cache.get_reclaimer());
  for (const PageKey& key : keys) __builtin_prefetch(cache.get_slot_address(key));
  for (const PageKey& key : keys) prefetch_bytes(cache.guess_page_address(key), sizeof(CachedPage));
}

TableDescriptor find_descriptor(const Snapshot& snapshot, const Catalog& changes, TableId table) {
  if (const auto entry = changes.tables.find(table); entry != changes.tables.end()) return entry->second.descriptor;
  const TableHandle* handle = snapshot.handles.find(table);
  return handle != nullptr ? handle->descriptor : TableDescriptor();
}

}  // namespace

CheckpointWarmer::CheckpointWarmer(const Snapshot& snapshot, PageFetcher& fetcher, PageTier pack_tier,
                                   NewPageFetcher::StopCondition should_stop)
    : snapshot_(snapshot),
      fetcher_(fetcher),
      new_page_fetcher_(fetcher, pack_tier, std::move(should_stop)),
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
  // Otherwise it only lists the pages, which has to be finished when the packs arrive.
  const bool is_rebuilding = new_page_fetcher_.get_pack_tier() != PageTier::kDisk;
  Pacer pacer(pages.tables.size(), is_rebuilding ? pacing_period : pacing_period / kCheckingPeriodDivisor);
  for (const TablePages& table : pages.tables) {
    obsolete_pages_.insert(obsolete_pages_.end(), table.obsolete.begin(), table.obsolete.end());
    if (std::ranges::all_of(table.updated, should_skip) && std::ranges::all_of(table.relocated, should_skip)) continue;
    if (pacer.count_step()) co_await pacer.end_slice();
    if (pages.is_merge_step(table)) {
      if (!table.updated.empty()) add_merge_step(find_descriptor(snapshot_, earlier_changes, table.table), table);
      continue;
    }
    const bool is_merge = !table.updated.empty() && tables_without_runs.contains(table.table);
    const uint32_t read_count = get_read_count(table.table);
    if (should_rebuild_table(table, read_count)) {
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
      add_remaining_pages(table.updated, read_count);
    }
    if (table.relocated.empty()) continue;
    for (const PageReference& page : table.relocated) new_pages_.insert(page.key);
    const auto is_local = [&](const PageKey& key) { return cache_.contains_page(key); };
    if (free_bytes_ > 0 || std::ranges::any_of(table.obsolete, is_local)) {
      add_remaining_pages(table.relocated, read_count);
    }
  }
}

// A table without a handle has no record of its reads.
uint32_t CheckpointWarmer::get_read_count(TableId table) const {
  const TableHandle* handle = snapshot_.handles.find(table);
  return handle != nullptr ? handle->reads.count_checkpoints_with_reads(snapshot_.checkpoint.id) : 1;
}

bool CheckpointWarmer::should_rebuild_table(const TablePages& pages, uint32_t read_count) const {
  const PageTier tier = new_page_fetcher_.get_pack_tier();
  if (tier == PageTier::kDisk || (tier == PageTier::kPeer && new_page_fetcher_.should_skip_table(read_count)))
    return false;
  return std::ranges::any_of(pages.updated, [&](const PageReference& page) { return !cache_.contains_page(page.key); });
}

// The root of a tree is written last.
void CheckpointWarmer::add_remaining_pages(std::span<const PageReference> pages, uint32_t read_count) {
  for (const PageReference& page : pages) {
    if (cache_.contains_page(page.key)) continue;
    remaining_pages_.push_back({page, Admission::kEncoded, read_count, /*is_root=*/&page == &pages.back()});
  }
}

void CheckpointWarmer::add_merge_step(const TableDescriptor& old_table, const TablePages& pages) {
  // Before stored format 5, a step has one source.
  const RunRange runs = pages.source_runs.end > 0 ? pages.source_runs : RunRange{0, 1};
  const bool has_sources = runs.begin < runs.end && runs.end <= old_table.runs.size();
  merge_steps_.push_back({has_sources ? MergeTrees::select_trees(old_table, runs) : MergeTrees(),
                          {pages.updated.back(), 1},
                          get_read_count(pages.table)});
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

void CheckpointWarmer::remove_obsolete_remaining_pages() {
  if (!obsolete_page_set_.empty()) return;
  obsolete_page_set_.reserve(obsolete_pages_.size());
  obsolete_page_set_.insert(obsolete_pages_.begin(), obsolete_pages_.end());
  std::erase_if(remaining_pages_, [&](const NewPage& page) { return obsolete_page_set_.contains(page.reference.key); });
}

Task<> CheckpointWarmer::read_arrived_pages(Duration pacing_period) {
  remove_obsolete_remaining_pages();
  std::vector<NewPage> pages = new_page_fetcher_.extract_disk_pages(remaining_pages_);
  co_await new_page_fetcher_.read_from_disks(std::move(pages), pacing_period / kMergePeriodDivisor);
}

Task<Status> CheckpointWarmer::fetch_remaining_pages(const Catalog& changes, TimePoint deadline,
                                                     Duration pacing_period) {
  remove_obsolete_remaining_pages();
  TaskGroup tasks;
  Future<Status> fetched = tasks.spawn(
      new_page_fetcher_.warm_pages(std::move(remaining_pages_), deadline, pacing_period / kMergePeriodDivisor));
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
                      get_read_count(table),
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
  Pacer pacer(obsolete_pages_.size() / kMaxBatchSize + 1, pacing_period / kCheckingPeriodDivisor);
  for (std::span<const PageKey> rest = obsolete_pages_; !rest.empty();) {
    if (pacer.count_step()) co_await pacer.end_slice();
    const std::span<const PageKey> batch = rest.first(std::min(rest.size(), kMaxBatchSize));
    prefetch_entries(batch, cache_);
    for (const PageKey& key : batch) cache_.mark_obsolete(key);
    rest = rest.subspan(batch.size());
  }
}

}  // namespace fstore
