// What a primary and a candidate do about a store that refuses writes for lack of space.
#pragma once

#include "cluster/checkpoint/checkpoint_context.h"
#include "cluster/replication/replica.h"

namespace fstore {

// Keeps new writes out of a full store until the checkpointer has caught up and has rewritten the sparse packs.
//
// Otherwise the log would take the space that the garbage collector frees, and the next checkpoint, which releases more
// garbage, would grow until it never fits. It stays open while history is being deleted instead.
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
  TimePoint history_time_ = kDistantPast;  // When the history last fitted into the store, or was shortened.
  uint64_t truncation_time_ms_ = 0;
  bool is_closed_ = false;
};

// Once the store reports that it is full, deletes the garbage of the stored root, so that a takeover finds space for
// its own writes. It runs until it is cancelled.
Task<> collect_garbage_when_store_is_full(CheckpointContext context, Duration retention);

}  // namespace fstore
