#pragma once

#include <map>
#include <span>
#include <vector>

#include "engine/adoption/merge_warmer.h"
#include "runtime/base/task_group.h"
#include "storage/format/catalog.h"

namespace fstore {

// Puts the pages of new checkpoints into the cache before they are adopted, so that no warm row becomes cold.
//
// A node whose disk cache gets all new packs reads the pages from there. That needs no input and no compression, and
// the packs are usually still in memory. See journal/adoption-cost.md.
//
// Any other node has the rows that the primary wrote, and usually the pages that it merged them with. It therefore
// repeats the primary's table updates and keeps each page whose checksum equals the primary's. In a full cache, such a
// page is encoded at once if one that it replaces was encoded or evicted. It fetches the pages that it cannot rebuild.
//
// Of a merge, a node without free memory takes only what MergeWarmer selects. A failure here costs cache misses, never
// a wrong answer.
class CheckpointWarmer {
 public:
  // `snapshot` has applied the log up to the newest of the checkpoints, and outlives the warmer. NewPageFetcher
  // describes the other arguments.
  CheckpointWarmer(const Snapshot& snapshot, PageFetcher& fetcher, PageTier pack_tier = PageTier::kStore,
                   NewPageFetcher::StopCondition should_stop = nullptr);

  // Called for consecutive checkpoints. `earlier_changes` is the union of the manifests between the snapshot's
  // checkpoint and that of `manifest`, exclusive.
  Task<> rebuild_pages(const Catalog& earlier_changes, const Manifest& manifest, const PageList& pages,
                       Duration pacing_period);
  // May be called after the last rebuild_pages(), repeatedly. Reads the remaining pages that a disk holds by now.
  Task<> read_arrived_pages(Duration pacing_period);
  // `changes` is the union of all the manifests.
  Task<Status> fetch_remaining_pages(const Catalog& changes, TimePoint deadline, Duration pacing_period = {});
  [[nodiscard]] PageTier get_pack_tier() const { return new_page_fetcher_.get_pack_tier(); }
  [[nodiscard]] bool has_skipped_pages() const { return new_page_fetcher_.has_skipped_pages(); }
  // Called after the adoption.
  Task<> mark_replaced_pages_obsolete(Duration pacing_period);

 private:
  [[nodiscard]] uint32_t get_read_count(TableId table) const;
  [[nodiscard]] bool should_rebuild_table(const TablePages& pages, uint32_t read_count) const;
  void add_remaining_pages(std::span<const PageReference> pages, uint32_t read_count);
  void remove_obsolete_remaining_pages();
  void add_merge_step(const TableDescriptor& old_table, const TablePages& pages);
  void rebuild_table(TableDescriptor table, std::vector<Row> rows, const TableLayout& layout, const TablePages& pages,
                     bool is_merge);
  Task<Status> warm_merged_tables(const Catalog& changes, TimePoint deadline, Duration pacing_period);

  const Snapshot& snapshot_;
  PageFetcher& fetcher_;
  NewPageFetcher new_page_fetcher_;
  PageCache& cache_;
  std::vector<NewPage> remaining_pages_;
  PageKeySet new_pages_;
  PageKeySet obsolete_page_set_;  // Empty until the last rebuild_pages() has returned.
  std::vector<PageKey> obsolete_pages_;
  size_t free_bytes_;  // What the memory cache can take without evicting.
  // These two are left to MergeWarmer. The tables that a checkpoint has merged itself, each with the log sequence at
  // which its newest merge ends, and the steps of compactions.
  std::map<TableId, uint64_t> merged_tables_;
  std::vector<MergedTable> merge_steps_;
};

}  // namespace fstore
