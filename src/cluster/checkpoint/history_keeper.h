#pragma once

#include "cluster/checkpoint/garbage_collector.h"
#include "cluster/checkpoint/thinning_verifier.h"
#include "storage/metadata/checkpoint_ages.h"
#include "storage/metadata/history_policy.h"
#include "storage/metadata/purge_deadline_tracker.h"

namespace fstore {

// Makes a primary's updates of the root, one at a time, and maintains the history in them.
//
// A checkpoint joins the history only in a root whose newest checkpoint it is. No earlier root has then released any
// of its objects or the log after it, so no collector deletes them, not even that of a deposed primary. The collector
// learns of a removal only once the root is stored.
class HistoryKeeper {
 public:
  // It replaces `root`, which is this node's claim of its term, with each update. Starts at once.
  HistoryKeeper(const CheckpointContext& context, const CheckpointOptions& options, StoredRoot& root,
                const Leases& leases, GarbageCollector& collector);

  // Stores `root`, with the current history in place of its own. `manifest` is that of its new checkpoint, and the
  // node's packs from `next_pack` on are unused. Fails only if another node has updated the root.
  Task<Status> publish_checkpoint(Root root, const Manifest& manifest, PackId next_pack);

 private:
  Task<> run();
  Task<> watch_newest_checkpoint();
  Task<> watch_oldest_checkpoints();
  // Advances `intact_id_` past `checkpoint` if its first segment is missing. That never removes anything.
  Task<Status> probe_checkpoint(Checkpoint checkpoint);
  // Thinning makes positions depend on an earlier checkpoint, so it starts at the one with this id.
  Task<uint64_t> find_oldest_intact_checkpoint();
  [[nodiscard]] bool lacks_intact_checkpoint(const Root& root) const;
  // Runs `update`, which has not started, after the update in progress.
  Task<Status> run_exclusively(Task<Status> update);
  Task<Status> try_publish_checkpoint(Root root, const Manifest& manifest, PackId next_pack);
  // Keeps the stored checkpoint before the next replaces it. A full store may have deleted all kept ones before it.
  Task<Status> keep_due_checkpoint();
  Task<Status> apply_policy(uint64_t thinning_start_id, TimePoint probe_time);
  // Adds the newest checkpoint of `root` to its history. `changed_packs` are those that the collector has not seen.
  Task<Status> keep_checkpoint(Root& root, std::span<const PackUsage> changed_packs, PackId next_pack);
  Task<Status> store_history(Root root);
  Task<Status> store_root(Root root);
  void note_lease(const Lease& lease);

  CheckpointContext context_;
  const CheckpointOptions& options_;
  StoredRoot& root_;
  GarbageCollector& collector_;
  CheckpointAges ages_;
  PurgeDeadlineTracker purge_deadlines_;
  ThinningVerifier verifier_;
  PackId next_pack_;                  // At the newest checkpoint.
  absl::btree_set<LeaseId> exports_;  // The same.
  uint64_t intact_id_ = 0;            // The objects of earlier checkpoints may have been deleted on a full store.
  uint64_t released_end_id_ = 0;      // From find_end_of_released_history().
  uint64_t written_list_count_ = 0;
  bool is_thinning_due_ = false;
  bool is_updating_ = false;
  Signal update_finished_;
  TaskGroup tasks_;
};

}  // namespace fstore
