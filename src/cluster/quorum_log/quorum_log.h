#pragma once

#include <set>

#include "cluster/quorum_log/endpoint_tag.h"
#include "cluster/replication/log_status.h"
#include "cluster/store_log/store_log.h"
#include "quorum/client/member_link.h"

namespace fstore {

// The store's log, with log nodes in front of it whenever the root names a generation.
// tests/model/quorum_log.pml has the protocol.
class QuorumLog final : public StoreLog {
 public:
  QuorumLog(const Replica& replica, Transport& transport)
      : StoreLog(replica, transport), replica_(replica), transport_(transport) {}

  // It also seals the generation, and stores the batches that the store lacks. The root goes on naming the generation
  // until the appender replaces it.
  Task<Result<LogEnd>> seal_earlier_terms(SealRequest request) override;
  // While a generation is open, the members bound what it has committed, so the result can be ahead of the applied log.
  Task<LogEnd> prove_freshness(std::string own_address) override;
  Task<std::optional<uint64_t>> confirm_generation(TimePoint deadline) override;
  Task<Status> check_takeover() override;
  void note_started_term(Term term) override;
  std::unique_ptr<LogAppender> open_appender(const LogEnd& end, AppenderCallbacks callbacks) override;

  // Thread-safe. It has only the fields that a primary knows.
  [[nodiscard]] LogStatus get_status() const;

 private:
  [[nodiscard]] bool is_later_generation(quorum::GenerationId id, const Root& claim, uint64_t predecessor_nonce) const;
  // If the store has replaced a root that named a later generation, it names that one again, in the root and in `end`.
  Task<Status> restore_hidden_generation(Term term, uint64_t predecessor_nonce, LogEnd& end);

  Replica replica_;
  Transport& transport_;
  quorum::MemberLinks links_{transport_};
  // A follower keeps these open. The fault that causes a takeover may have silenced them, so it uses links_.
  quorum::MemberLinks proof_links_{transport_};
  TimePoint next_probe_time_ = kDistantPast;  // Of prove_freshness().
  // Of this node, and of the primaries that have proven to it that they use the same store.
  std::set<EndpointTag> endpoint_tags_{compute_endpoint_tag(replica_.store)};
  Term tagged_term_ = 0;  // The last one whose primary's tag was added.
  mutable Mutex mutex_;
  LogStatus status_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
