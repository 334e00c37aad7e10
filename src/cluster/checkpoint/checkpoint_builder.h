#pragma once

#include <absl/container/btree_set.h>

#include <memory>
#include <span>
#include <vector>

#include "cache/fetch/page_loader.h"
#include "cluster/checkpoint/checkpoint_context.h"
#include "cluster/checkpoint/fetch_budget.h"
#include "cluster/checkpoint/flush_queue.h"
#include "cluster/checkpoint/merge_backlog.h"
#include "cluster/checkpoint/pack_recount.h"
#include "cluster/checkpoint/pack_writer.h"
#include "cluster/checkpoint/sparse_packs.h"
#include "cluster/checkpoint/table_flush.h"

namespace fstore {

// Advances a catalog by one checkpoint, writing the changed tables' pages and counting each pack's live bytes.
// Workers build the pages of the new rows, in parallel by table, while earlier packs upload.
// The work is proportional to the changes. Pages that cannot be read stay as they are.
class CheckpointBuilder {
 public:
  struct Output {
    Manifest manifest;
    PageList pages;
    std::vector<PackUsage> old_pack_usages;  // Of the manifest's packs, before the checkpoint.
    bool has_release_failed = false;         // An interior page of a dropped table was unreadable.
  };
  // The checkpointer's work beside the checkpoints. Each may be null.
  struct BackgroundWork {
    MergeBacklog* backlog;  // Without it, a deferred merge waits for the table's next rows.
    BackgroundReader* reader;
    PackRecount* recount;
  };

  // `memtables` (oldest first, possibly none) hold the log from the catalog's checkpoint to the new one. Of its
  // tables, `catalog` needs only those that list_affected_tables() returns.
  CheckpointBuilder(const CheckpointContext& context, const TableLayout& layout, Catalog& catalog, PackWriter& packs,
                    std::vector<std::shared_ptr<const Memtable>> memtables, SparsePacks sparse_packs,
                    const BackgroundWork& background = {});

  static absl::btree_set<TableId> list_affected_tables(std::span<const std::shared_ptr<const Memtable>> memtables,
                                                       const SparsePacks& sparse_packs, const MergeBacklog* backlog);

  // The pages are durable only after PackWriter::flush_packs().
  Task<Output> build_checkpoint(Duration pacing_period = {});
  // Undoes the changes to the catalog, once build_checkpoint() has finished or been cancelled. It removes all tables.
  void roll_back_catalog();

 private:
  class TableSink;
  class TableWriter;

  void apply_schema_changes(const Memtable& memtable);
  PageLoader take_loader(TableId table);
  Task<> write_table(TableId table, bool is_late);
  // Returns false if a page is damaged, or is not delivered in time.
  Task<bool> fetch_missing_pages(PageLoader& loader);
  [[nodiscard]] bool is_pack_failing(PackId pack) const { return reader_ != nullptr && reader_->is_pack_failing(pack); }
  Task<> release_dropped_subtrees();
  // Moves the subtrees whose root it cannot read to `unreadable`.
  Task<> release_subtree_batch(std::vector<Subtree>& stack, std::vector<Subtree>& unreadable, TablePages& pages);
  PackUsage& edit_pack_usage(PackId pack);
  void release_pack_bytes(PackId pack, uint32_t byte_count);
  Manifest extract_manifest();

  CheckpointContext context_;
  Catalog& catalog_;
  Catalog old_catalog_;  // Without its tables, packs and position gaps.
  PackWriter& packs_;
  std::shared_ptr<FlushInputs> flush_inputs_;
  SparsePacks sparse_packs_;
  MergeBacklog* backlog_;
  BackgroundReader* reader_;
  PackRecount* recount_;
  FetchBudget fetch_budget_;
  FlushQueue flush_queue_;

  absl::btree_set<TableId> changed_tables_;
  absl::btree_set<PackId> changed_packs_;
  std::vector<PackUsage> old_pack_usages_;
  std::vector<Lease> changed_leases_;
  PageList page_list_;
  bool has_release_failed_ = false;
};

}  // namespace fstore
