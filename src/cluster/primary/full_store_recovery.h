// What a primary does about a store that refuses writes for lack of space.
#pragma once

#include "cluster/checkpoint/checkpoint_context.h"
#include "cluster/primary/write.h"
#include "cluster/replication/replica.h"
#include "runtime/base/task_group.h"

namespace fstore {

// Keeps new writes out of a full store until the checkpointer has caught up and has rewritten the sparse packs.
//
// Otherwise the log would take the space that the garbage collector frees, and the next checkpoint, which releases more
// garbage, would grow until it never fits.
class FullStoreGate {
 public:
  FullStoreGate(const Replica& replica, const CheckpointOptions& options) : replica_(replica), options_(options) {}

  // Called periodically, with CheckpointFeedback::reclamation_time.
  void update_state(TimePoint reclamation_time);
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  Replica replica_;
  CheckpointOptions options_;
  Position full_position_ = 0;              // The end of the log when the store was last full.
  Position checkpoint_position_ = 0;        // Of the newest root.
  TimePoint catch_up_time_ = kDistantPast;  // When a checkpoint last advanced from below `full_position_`.
  bool is_closed_ = false;
};

// Returns the promise for the sequencer. If `transaction` begins or renews a lease, a task in `tasks` passes its value
// to `reply` once the store has the record, and the outcome is indeterminate if that takes until `deadline`. A new
// import also becomes revocable on a full store: see storage/metadata/import_markers.h.
Promise<WriteResult> prepare_lease_change(const Replica& replica, Transaction& transaction, Promise<WriteResult> reply,
                                          TimePoint deadline, TaskGroup& tasks);

}  // namespace fstore
