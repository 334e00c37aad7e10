#include "cluster/replication/primary_verifier.h"

#include <spdlog/spdlog.h>

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

using enum PrimaryIdentity;

constexpr Duration kMinChallengeTimeout = 1s;
// It exceeds a timed-out read of the root with its retry. It is below the default write timeout, so that a client whose
// write has timed out is not sent to the same node again.
constexpr Duration kMaxTermProofAge = 7500ms;
constexpr int kChallengesPerWarning = 20;

}  // namespace

std::optional<NodeId> PrimaryVerifier::find_confirmed_primary(Term term) const {
  const MutexLock lock(mutex_);
  if (!confirmed_primary_ || confirmed_primary_->first != term) return std::nullopt;
  return confirmed_primary_->second;
}

TimePoint PrimaryVerifier::get_proof_time() const {
  return std::max(replica_.roots.get_last_read_time(), replica_.freshness.get_confirmation_time());
}

bool PrimaryVerifier::has_recent_proof(Term term, TimePoint now) const {
  return now - get_proof_time() <= kMaxTermProofAge && !has_reported_successor(term);
}

bool PrimaryVerifier::has_reported_successor(Term term) const {
  return replica_.freshness.has_reported_successor(term, get_proof_time());
}

void PrimaryVerifier::begin_term(Term term) {
  if (term != term_) replica_.engine.get_expiry_clock().discard_reading();
  term_ = term;
  set_identity(kPending);
}

void PrimaryVerifier::begin_own_term(Term term) {
  term_ = term;
  connected_id_ = own_id_;
  set_identity(kVerified);
}

// kForeign lasts until another result, so that reconnecting does not count as a heartbeat.
void PrimaryVerifier::record_connection(NodeId primary_id) {
  connected_id_ = primary_id;
  if (identity_ != kForeign) set_identity(kPending);
}

void PrimaryVerifier::record_disconnection(const Error& error) { record_error(error.message); }

void PrimaryVerifier::record_error(std::string message) {
  if (identity_ != kForeign) set_identity(kUnverified);
  const MutexLock lock(mutex_);
  last_error_ = std::move(message);
}

std::string PrimaryVerifier::get_last_error() const {
  const MutexLock lock(mutex_);
  return last_error_;
}

Task<bool> PrimaryVerifier::challenge_primary(NodeId primary_id, ChallengeSender send_challenge) {
  Backoff backoff;
  for (int failure_count = 0; primary_id != verified_id_ && primary_id != own_id_; ++failure_count) {
    const Result<bool> is_same_store = co_await run_challenge(send_challenge);
    if (is_same_store) {
      if (*is_same_store) break;
      set_identity(kForeign);
      co_return false;
    }
    record_rare_branch("primary could not be verified");
    record_error(is_same_store.error().message);
    if (failure_count % kChallengesPerWarning == 0) {
      spdlog::warn("reading the log from the store until the primary is verified: {}", is_same_store.error().message);
    }
    co_await backoff.sleep();
  }
  verified_id_ = primary_id;
  set_identity(kVerified);
  co_return true;
}

Task<Result<bool>> PrimaryVerifier::run_challenge(ChallengeSender& send_challenge) {
  // Replication would pass a challenge in one direction.
  const bool is_duplicate = replica_.roots.get_newest_root()->is_duplicate_at(replica_.store.get_location());
  if (!is_promotable_ && is_duplicate) co_return false;
  const TimePoint start_time = get_current_time();
  Result<Challenge> challenge = Challenge();
  if (is_promotable_) challenge = co_await write_challenge(replica_.store, random_());
  const ChallengeResponse response = co_await send_challenge(challenge.value_or(Challenge()));
  const Result<bool> is_same_store = co_await check_challenge_response(replica_.store, response);
  if (is_same_store == false && get_current_time() - start_time >= std::max(min_retention_, kMinChallengeTimeout)) {
    co_return make_error(ErrorCode::kUnavailable, "the challenge took so long that its object may have been collected");
  }
  // One direction suffices to reject the primary, or for a node whose credentials could never take over.
  if (challenge || is_same_store != true) co_return is_same_store;
  if (challenge.error().code == ErrorCode::kPermissionDenied) co_return !is_duplicate;
  co_return tl::unexpected(challenge.error());
}

void PrimaryVerifier::set_identity(PrimaryIdentity identity) {
  if (identity == kForeign && identity_ != kForeign) {
    spdlog::warn("the node at {} uses another store, so this prefix is a copy or the address was reused; ignoring it",
                 replica_.roots.get_newest_root()->primary_address);
  }
  identity_ = identity;
  changed_.notify_all();
  const MutexLock lock(mutex_);
  confirmed_primary_ = is_confirmed() ? std::optional(std::pair(term_, connected_id_)) : std::nullopt;
}

}  // namespace fstore
