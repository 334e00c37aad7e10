#pragma once

#include <vector>

#include "cluster/replication/log.h"
#include "cluster/replication/replica.h"
#include "quorum/client/tail_recovery.h"

namespace fstore {

// A candidate's work on the generation that a root names. It holds a bounded part of the log in memory.
class GenerationRecovery {
 public:
  // Starts to seal the members. For `on_progress`, see SealRequest.
  GenerationRecovery(const Replica& replica, quorum::MemberLinks& links, const Root& root,
                     std::function<void()> on_progress);

  // Stores the batches that follow `end`, in the claimed term, and applies them. They include every committed one,
  // unless the newest root accepts a loss. It reports missing members, and waits for them without a limit.
  //
  // Each batch keeps its sequence, so nodes that have applied some recognize them. Cuts are left out, since those nodes
  // know them under the old term. Called once.
  Task<Result<LogEnd>> store_tail(LogEnd end);

 private:
  // Returns the next batches, or none at the end of the tail. It may leave out some that the store has.
  Task<Result<std::vector<Segment>>> read_next_batches(const LogEnd& end);
  Task<std::vector<std::string>> wait_for_batches(const LogEnd& end);
  Task<bool> skip_trimmed_batches(const LogEnd& end, bool is_lost);
  Task<> skip_stored_batches(uint64_t end_sequence, size_t batch_count_per_read);
  [[nodiscard]] bool has_earlier_candidate_ended_tail(const Segment& first_batch, const LogEnd& end) const;
  Task<Error> diagnose_mismatch(Term term);

  Replica replica_;
  std::function<void()> on_progress_;
  quorum::TailRecovery members_;
  quorum::BatchIndex next_index_;
  bool has_skipped_stored_batches_ = false;
  quorum::BatchIndex unstored_index_ = UINT64_MAX;  // The store is known to lack a batch before it.
};

}  // namespace fstore
