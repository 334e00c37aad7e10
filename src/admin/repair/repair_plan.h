// `fstore repair`. Every repair is the same operation: choose the checkpoint from which the most writes are readable,
// and store a root that has its catalog under a new id, in a term above all used ones. That term fences any primary.
//
// It overwrites only the root, and deletes nothing. The root is written last, so an interrupted run can be repeated.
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
  std::vector<PackId> missing_packs;
};

struct RepairPlan {
  std::vector<std::string> problems;  // Empty if nodes can start, and nothing is to be done.
  RootState root_state = RootState::kIntact;
  std::string root_etag;
  Root newest_root;  // The new root has its identity, settings and history.
  RecoverableState state;
  // Another checkpoint lacks other packs than `state`, so its packs may have rows that will be unreadable.
  bool abandons_packs = false;

  // Of the new root.
  Term term = 0;
  uint64_t version = 0;
  uint64_t checkpoint_id = 0;
  uint64_t unused_sequence = 0;  // Above those of all log objects and checkpoints.

  [[nodiscard]] bool truncates_log() const { return !state.log.damage.empty(); }
  [[nodiscard]] bool may_lose_data() const { return truncates_log() || abandons_packs; }
};

// Only reads. The result is valid only if no primary runs.
Task<Result<RepairPlan>> plan_repair(ObjectStore& store);

// Requires a plan with problems. `random_bits` choose the gap in positions that follows a truncated log.
Task<Status> apply_repair(ObjectStore& store, RepairPlan plan, uint64_t random_bits);

}  // namespace fstore::repair
