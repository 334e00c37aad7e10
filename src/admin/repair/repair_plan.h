// `fstore repair`. Every repair is the same operation: choose the checkpoint from which the most writes are readable,
// and store a root that has its catalog under a new id, in a term above all used ones. That term fences a primary that
// commits in the store, and seal_generations() one that commits on log nodes.
//
// It overwrites only the root, and deletes only what an interrupted run has stored. The root is written last, so an
// interrupted run can be repeated.
#pragma once

#include <string>
#include <vector>

#include "admin/repair/store_inventory.h"
#include "admin/repair/surviving_log.h"

namespace fstore::repair {

// A checkpoint with a readable catalog, and the log after it.
struct RecoverableState {
  Catalog catalog;
  LogPrefix log;
  std::vector<PackId> missing_packs;  // Of the catalog and of the log's imports, in ascending order.
};

struct RepairPlan {
  std::vector<std::string> problems;  // Empty if nodes can start, and nothing is to be done.
  RootState root_state = RootState::kIntact;
  std::string root_etag;
  bool is_root_current = false;                     // `newest_root` is the stored one, and no later one has been lost.
  Root newest_root;                                 // The new root has its identity, settings and history.
  std::vector<RootBackupName> interrupted_repairs;  // See StoreInventory.
  RecoverableState state;
  bool skips_later_checkpoint = false;  // One after that of `state` was stored, but is unusable.
  // `state` lacks packs, and another checkpoint may have their rows: it is newer, or does not lack the same packs.
  bool abandons_packs = false;
  // Set if the history began after `newest_root`, which is a backup.
  std::optional<KeptCheckpoint> history_start;

  // Of the new root.
  Term term = 0;
  uint64_t version = 0;
  uint64_t checkpoint_id = 0;
  uint64_t unused_sequence = 0;  // Above those of all log objects and checkpoints.
  // With log nodes, plan_generation() corrects or sets the rest.
  LogGeneration generation;
  BatchCursor floor_batch;
  bool seals_log_nodes = false;  // The new root may not name the generation of the old primary.
  std::string log_node_error;    // If not empty, why two log nodes that may have the last writes cannot deliver them.
  bool ignores_generation = false;  // The log nodes have writes of a later term that may be those of a duplicate.

  [[nodiscard]] bool truncates_log() const { return !state.log.damage.empty(); }
  [[nodiscard]] bool may_lose_data() const {
    return truncates_log() || abandons_packs || !log_node_error.empty() || ignores_generation;
  }
};

// Only reads. The result is valid only if no primary runs.
Task<Result<RepairPlan>> plan_repair(ObjectStore& store);

// Requires a plan with problems. `random_bits` choose the gap in positions that follows a truncated log.
Task<Status> apply_repair(ObjectStore& store, RepairPlan plan, uint64_t random_bits);

}  // namespace fstore::repair
