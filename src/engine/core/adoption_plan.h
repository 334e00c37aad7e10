#pragma once

#include "engine/core/snapshot.h"
#include "storage/format/catalog.h"

namespace fstore {

// The outcome of adoption's first phase: the complete handle map for a newer checkpoint, valid at one schema epoch.
//
// Handles are keyed by table id, so creating or renaming a table cannot invalidate a plan. Dropping one can (truncation
// drops too): the plan would restore its handle. So can importing one: the plan would lose its handle.
struct AdoptionPlan {
  uint64_t base_checkpoint_id = 0;
  Checkpoint checkpoint;
  uint64_t schema_epoch = 0;
  HandleMap handles;
  uint64_t min_deadline_ms = kNoDeadlineMs;  // For Snapshot::checkpoint_min_deadline_ms.
  size_t replaced_handle_count = 0;
  bool was_rebased = false;

  // Takes no lock, and costs O(changes), or up to O(tables) once the earliest deadline has passed. `changes` has at
  // least the tables that changed between the checkpoint of `snapshot` and its own.
  static AdoptionPlan prepare(const Snapshot& snapshot, const Catalog& changes);

  // True if rebase() would visit at most `change_count` schema changes.
  [[nodiscard]] bool is_within_schema_changes(const Snapshot& snapshot, size_t change_count) const;
  // Brings the plan to the schema epoch of `snapshot`, which has the plan's base checkpoint.
  void rebase(const Snapshot& snapshot);
};

}  // namespace fstore
