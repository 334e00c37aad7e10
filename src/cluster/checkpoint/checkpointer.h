#pragma once

#include <deque>
#include <optional>
#include <set>

#include "cluster/checkpoint/catalog_tables.h"
#include "cluster/checkpoint/catch_up_tracker.h"
#include "cluster/checkpoint/checkpoint_builder.h"
#include "cluster/checkpoint/checkpoint_feedback.h"
#include "cluster/checkpoint/full_store_collector.h"
#include "cluster/checkpoint/history_keeper.h"
#include "cluster/checkpoint/pack_selector.h"
#include "cluster/checkpoint/purge_work.h"
#include "runtime/base/pacer.h"

namespace fstore {

// Turns each frozen memtable into a published checkpoint, while writes go on into the next one. It also rewrites
// sparse packs and owns the garbage collector. It stops when another node updates the root.
class Checkpointer {
 public:
  // `root` is this node's claim of its term. Page ids count up from `first_page_id`, which is random.
  Checkpointer(const CheckpointContext& context, const CheckpointOptions& options, StoredRoot root,
               uint64_t first_page_id, std::shared_ptr<CheckpointFeedback> feedback);

  // Called on the executor that runs it and, unless that is stopped, destroys it.
  void start() {
    tasks_.spawn(run());
    tasks_.spawn(collect_garbage_when_store_is_full(
        context_.store, context_.roots, context_.errors,
        {.retention = options_.retention,
         .is_lease_ending = std::bind_front(&EndingLeases::contains, &feedback_->ending_leases)}));
  }
  // Called on the same executor.
  void submit_purge_request(PurgeRequest request, Promise<PurgeReply> reply);

 private:
  using Memtables = std::vector<std::shared_ptr<const Memtable>>;

  Task<> run();
  Task<> load_catalog();
  void update_tables(const Manifest& manifest);
  void update_backlog(const Manifest& manifest);
  void grant_credits();
  Task<> renew_credits_during_outage();
  Task<Memtables> wait_for_work(GarbageCollector& collector);
  void supersede_unadopted_manifests();
  Task<> verify_stored_catalog();
  [[nodiscard]] Memtables find_new_memtables() const;
  // `current_batch` is that of the checkpoint that is about to be built.
  void start_reading_sparse_packs(const SparsePacks& current_batch = {});
  Task<SparsePacks> load_sparse_packs(std::vector<SparsePack> packs);
  Task<> load_ancestors(TableId table, SparsePacks& sparse_packs, FetchBudget& budget);
  Task<Status> publish_checkpoint(Memtables memtables, GarbageCollector& collector, HistoryKeeper& history);
  void start_upload(std::string key, std::string bytes, TaskGroup& uploads);
  std::unique_ptr<CheckpointBuilder> create_builder(Memtables memtables, SparsePacks sparse_packs);
  Task<CheckpointBuilder::Output> build_checkpoint(CheckpointBuilder& builder);
  void update_background_work(const CheckpointBuilder::Output& output);
  Task<bool> wait_for_packs(Future<CheckpointBuilder::Output>& built) const;
  void abandon_checkpoint(CheckpointBuilder& builder, PackId first_pack, GarbageCollector& collector);
  [[nodiscard]] bool is_full_catalog_due() const;
  Task<FullCatalog> write_full_catalog(CheckpointName name, CatalogTables tables, Catalog catalog);
  Task<> upload_shard(std::string key, const Manifest& shard, TaskGroup& uploads);

  CheckpointContext context_;
  CheckpointOptions options_;
  StoredRoot root_;
  Catalog catalog_;  // Without its tables, except for those of the checkpoint that is being built.
  CatalogTables tables_;
  std::unique_ptr<PackSelector> pack_selector_;
  std::optional<Future<FullCatalog>> full_catalog_;  // Being written, or not yet named by a root.
  size_t entry_count_since_full_catalog_ = 0;
  PackWriter packs_;
  BackgroundReader reader_;
  MergeBacklog backlog_;
  PackRecount recount_{context_, options_, reader_};
  PurgeWork purge_{root_.root, catalog_, tables_, backlog_};
  std::shared_ptr<CheckpointFeedback> feedback_;
  CatchUpTracker catch_up_;
  TimePoint grant_time_ = kDistantPast;  // Of the credits.
  PacingSchedule pacing_;
  std::deque<std::pair<TimePoint, PackId>> pack_history_;  // The next pack id at recent times.
  size_t written_pack_count_ = 0;                          // By the last checkpoint.
  std::set<PackId> unreadable_packs_;
  TimePoint unreadable_packs_reset_time_ = kDistantPast;
  std::optional<Future<SparsePacks>> sparse_packs_;
  uint64_t awaited_checkpoint_id_ = 0;  // This node should have adopted it by `adoption_deadline_`.
  TimePoint adoption_deadline_ = kNoDeadline;
  TimePoint verification_time_ = kNoDeadline;  // Of the stored catalog, once no work arrives.
  bool had_log_ = true;                        // The last checkpoint.
  bool is_reclaiming_ = false;                 // The log waits until no sparse pack is left.
  TaskGroup tasks_;
};

}  // namespace fstore
