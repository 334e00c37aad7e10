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

  // Called periodically.
  void update_state();
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  Replica replica_;
  CheckpointOptions options_;
  uint64_t root_version_ = 0;
  TimePoint root_change_time_ = kDistantPast;
  bool is_closed_ = false;
};

// If `transaction` begins an import, makes that revocable on a full store: see storage/metadata/import_markers.h.
// Returns the promise for the sequencer. A task in `tasks` passes its value to `reply` once the marker is stored.
// The outcome is indeterminate if the marker is not stored by `deadline`.
Promise<WriteResult> make_import_revocable(const Replica& replica, Transaction& transaction, Promise<WriteResult> reply,
                                           TimePoint deadline, TaskGroup& tasks);

}  // namespace fstore
