#pragma once

#include <absl/functional/any_invocable.h>

#include <random>

#include "cluster/replication/replica.h"
#include "runtime/base/mutex.h"

namespace fstore {

// What is known of the process at the address in the root. The address may have been reused, and a copy of the prefix
// names the original's primary.
enum class PrimaryIdentity : uint8_t {
  kPending,     // The first connection or the verification is under way.
  kUnverified,  // It does not answer, or the store fails the challenge.
  kVerified,    // It has passed the challenge. Only then are its segments, roots and proofs of freshness used.
  kForeign,     // It uses another store.
};

// Tracks the identity of the current term's primary. Used on the control executor, except where noted.
class PrimaryVerifier {
 public:
  using ChallengeSender = absl::AnyInvocable<Future<ChallengeResponse>(Challenge)>;

  // If `is_promotable`, the primary must also see this node's writes. It keeps a challenge's objects for at least
  // `min_retention`.
  PrimaryVerifier(const Replica& replica, NodeId own_id, bool is_promotable, Duration min_retention,
                  uint64_t random_seed)
      : replica_(replica),
        own_id_(own_id),
        is_promotable_(is_promotable),
        min_retention_(min_retention),
        random_(random_seed) {}

  [[nodiscard]] PrimaryIdentity get_identity() const { return identity_; }
  // True if clients may be sent to the primary, and its heartbeats prevent a takeover indefinitely.
  [[nodiscard]] bool is_confirmed() const { return identity_ == PrimaryIdentity::kVerified; }
  // Thread-safe. Returns nothing unless the primary of `term` is confirmed.
  [[nodiscard]] std::optional<NodeId> find_confirmed_primary(Term term) const;
  // Thread-safe. True if this node or the primary has lately found `term` in the store, and no successor is reported.
  [[nodiscard]] bool has_recent_proof(Term term, TimePoint now) const;
  // Thread-safe. True if another node has reported a later term since the last such proof.
  [[nodiscard]] bool has_reported_successor(Term term) const;
  // True while the verification result for the primary of `term` is expected soon.
  [[nodiscard]] bool is_pending(Term term) const { return term != term_ || identity_ == PrimaryIdentity::kPending; }
  Signal& get_change_signal() { return changed_; }

  void begin_term(Term term);
  // This node is the primary.
  void begin_own_term(Term term);
  void record_connection(NodeId primary_id);
  void record_disconnection(const Error& error);
  // Thread-safe. Why the primary is not confirmed, or empty before the first failure.
  [[nodiscard]] std::string get_last_error() const;

  // Returns false if the primary is foreign. Retries until the store answers.
  Task<bool> challenge_primary(NodeId primary_id, ChallengeSender send_challenge);

 private:
  Task<Result<bool>> run_challenge(ChallengeSender& send_challenge);
  [[nodiscard]] TimePoint get_proof_time() const;
  void record_error(std::string message);
  void set_identity(PrimaryIdentity identity);

  Replica replica_;
  NodeId own_id_;
  bool is_promotable_;
  Duration min_retention_;
  std::mt19937_64 random_;
  Term term_ = 0;
  PrimaryIdentity identity_ = PrimaryIdentity::kPending;
  NodeId connected_id_ = 0;
  std::optional<NodeId> verified_id_;  // Avoids the challenge after a reconnection.
  Signal changed_;

  mutable Mutex mutex_;
  std::string last_error_ ABSL_GUARDED_BY(mutex_);
  std::optional<std::pair<Term, NodeId>> confirmed_primary_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
