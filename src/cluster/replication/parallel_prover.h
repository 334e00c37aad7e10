#pragma once

#include "cluster/replication/freshness.h"
#include "cluster/replication/log.h"
#include "runtime/base/task_group.h"

namespace fstore {

// Proves a follower's freshness in one round trip while writes commit on log nodes. The primary reports its positions
// and its generation without confirming its term, and the follower asks the members of that generation at the same
// time. Both replies must be to requests that were sent after the time of the proof, in any order. See
// read_with_quorum_proof in tests/model/quorum_log.pml.
//
// It is used only while the members answer this node quickly. Otherwise the primary asks them, as for periodic probes.
class ParallelProver {
 public:
  using ProofCallback = absl::AnyInvocable<void(const ProbeReply&)>;

  ParallelProver(Log& log, FreshnessSchedule& schedule, ProofCallback on_proof)
      : log_(log), schedule_(schedule), on_proof_(std::move(on_proof)) {}

  // Returns true if it has asked the members. The caller then sends a PositionRequest instead of an urgent Probe.
  bool try_start_proof();
  void handle_reply(const PositionReply& reply);

 private:
  struct Confirmation {
    TimePoint request_time;
    uint64_t generation_nonce = 0;
  };

  Task<> confirm_generation();
  void combine_replies();
  void fall_back_to_primary();

  Log& log_;
  FreshnessSchedule& schedule_;
  ProofCallback on_proof_;
  // The newest of each.
  std::optional<Confirmation> confirmation_;
  std::optional<PositionReply> reply_;
  TimePoint proof_time_ = kDistantPast;
  bool has_replaced_probe_ = false;  // Since the last fall_back_to_primary().
  TimePoint retry_time_ = kDistantPast;
  TaskGroup tasks_;
};

}  // namespace fstore
