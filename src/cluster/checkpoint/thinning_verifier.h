#pragma once

#include <absl/container/btree_map.h>

#include "cluster/checkpoint/garbage_collector.h"

namespace fstore {

// Thinning makes the positions after a kept checkpoint depend on the one before it. This verifies the objects that they
// would then need in addition: the log between the two, and the earlier one's catalog and replaced packs.
class ThinningVerifier {
 public:
  using PredecessorIds = absl::btree_map<uint64_t, uint64_t>;

  // `root` is the primary's current one. `max_reread_delay` limits the delay between two passes over the log after
  // one checkpoint. Starts at once.
  ThinningVerifier(ObjectStore& store, const Root& root, const GarbageCollector& collector, Duration max_reread_delay);

  // Replaces the ids of the checkpoints that are to be verified.
  void set_candidates(absl::btree_set<uint64_t> checkpoint_ids);
  // Maps the id of each checkpoint that has passed since the last call to the only predecessor for which that holds.
  PredecessorIds take_verified_ids() { return std::exchange(predecessor_ids_, {}); }

 private:
  struct Retry {
    Duration delay{};
    TimePoint time;
  };

  [[nodiscard]] bool is_candidate_due(uint64_t checkpoint_id) const;
  // Returns a readable checkpoint followed by the consecutive due candidates after it, or an empty vector.
  [[nodiscard]] std::vector<KeptCheckpoint> find_next_batch() const;
  Task<> run();
  // Verifies the candidates in one pass over the log, up to the first failure. No later pass reuses the result.
  Task<> verify_batch(std::vector<KeptCheckpoint> batch);
  // Omits the dependencies of `verified`, which is `previous` or the preceding candidate of the batch.
  Task<Status> verify_dependencies(KeptCheckpoint previous, KeptCheckpoint verified, KeptCheckpoint candidate);
  Task<Status> verify_log(LogSlot slot, LogSlot end_slot);

  ObjectStore& store_;
  const Root& root_;
  const GarbageCollector& collector_;
  Duration max_reread_delay_;
  absl::btree_set<uint64_t> candidate_ids_;
  PredecessorIds predecessor_ids_;                     // By the id of a checkpoint that has passed.
  absl::btree_map<uint64_t, Retry> retries_;           // By the id of a checkpoint that has failed.
  absl::btree_map<uint64_t, TimePoint> reread_times_;  // No batch starts at the checkpoint with this id until then.
  Signal candidates_changed_;
  TaskGroup tasks_;
};

}  // namespace fstore
