// A PUT of a seal can arrive after a segment has filled its slot. If the store then ignores If-None-Match, the seal
// replaces that segment. A candidate therefore copies such segments before it seals a later slot, which is what lets
// their primary acknowledge them. read_log_object() prefers a copy to a seal.
#pragma once

#include <set>

#include "cluster/replication/replica.h"

namespace fstore {

// For one takeover.
class SealGuard {
 public:
  SealGuard(const Replica& replica, const Root& claim)
      : replica_(replica), claimed_term_(claim.term), log_floor_(claim.get_log_floor()) {}

  void record_attempt(LogSlot slot) { exposed_slots_.insert(slot); }
  // The log has been applied up to `free_slot`. After an error, the caller repeats the call.
  Task<Status> copy_exposed_segments(LogSlot free_slot);

 private:
  Task<Status> copy_segment(LogSlot slot);

  Replica replica_;
  const Term claimed_term_;
  const uint64_t log_floor_;
  Term last_term_ = 0;               // Of the last `free_slot`.
  std::set<LogSlot> exposed_slots_;  // A seal may be in flight for them, and they have no copy yet.
};

}  // namespace fstore
