#pragma once

#include <absl/container/btree_map.h>

#include "cluster/checkpoint/garbage_collector.h"

namespace fstore {

// Thinning makes the positions after a kept checkpoint depend on the one before it. This verifies the objects that they
// would then need in addition: the log between the two, and the earlier one's catalog and replaced packs. Of the packs,
// it checks only the presence.
class ThinningVerifier {
 public:
  // `root` is the primary's current one. Starts at once.
  ThinningVerifier(ObjectStore& store, const Root& root, const GarbageCollector& collector);

  // Replaces the ids of the checkpoints that are to be verified.
  void set_candidates(absl::btree_set<uint64_t> checkpoint_ids);
  // Returns the ids of the checkpoints that have passed since the last call.
  absl::btree_set<uint64_t> take_verified_ids() { return std::exchange(verified_ids_, {}); }

 private:
  struct Retry {
    Duration delay{};
    TimePoint time;
  };
  // The log from a kept checkpoint up to `end_slot` was intact when it was read, from `start_time` on.
  struct VerifiedLog {
    LogSlot end_slot;
    TimePoint start_time;
    absl::btree_map<LogSlot, uint64_t> segment_sizes;
  };

  Task<> run();
  Task<> verify_candidate(uint64_t checkpoint_id);
  Task<Status> verify_dependencies(KeptCheckpoint previous, KeptCheckpoint candidate);
  // Extends `verified` to `end_slot`.
  Task<Status> verify_log(VerifiedLog& verified, LogSlot end_slot);

  ObjectStore& store_;
  const Root& root_;
  const GarbageCollector& collector_;
  absl::btree_set<uint64_t> candidate_ids_;
  absl::btree_set<uint64_t> verified_ids_;
  absl::btree_map<uint64_t, Retry> retries_;              // By the id of a checkpoint that has failed.
  absl::btree_map<uint64_t, VerifiedLog> verified_logs_;  // By the id of the checkpoint at its start.
  Signal candidates_changed_;
  TaskGroup tasks_;
};

}  // namespace fstore
