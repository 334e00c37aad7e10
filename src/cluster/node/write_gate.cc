#include "cluster/node/write_gate.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "cluster/node/node_api.h"

namespace fstore {
namespace {

using enum RoleState;

// A former primary that has refused no write for this long assumes that its clients have moved.
constexpr Duration kRedirectionQuietPeriod = 100ms;
// For the verification of a new primary, on a node that has not handed over to it.
constexpr Duration kVerificationTimeout = 1s;

// These release space or, like renewing a lease, must not be lost for lack of it.
bool is_allowed_when_full(const Mutation& mutation) {
  return mutation.type == Mutation::Type::kDropTable || mutation.type == Mutation::Type::kTruncateTable ||
         mutation.type == Mutation::Type::kChangeLease;
}

}  // namespace

bool WriteGate::is_primary_changing() const {
  const RoleState state = machine_.get_state();
  // A delayed claim can take effect after the suspension has expired.
  if (state == kLeading && components_.publisher->get_switchover_request_time() != kDistantPast) {
    // The report expires, since the store may have replaced that claim with an update of this node.
    return replica_.freshness.has_reported_successor(components_.own_term, get_current_time() - write_timeout_);
  }
  if (!components_.follower) return state == kSuspended || state == kResigning;
  // The old primary may learn of a planned claim, and close the stream, before this node gets the store's reply.
  if (state == kClaiming && machine_.is_takeover_planned()) return true;
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  // A primary that met its successor's seal learns that node's address only from the next read of the root.
  if (root->primary_address == address_) {
    return root->term == components_.own_term || (state == kClaiming && root->term > machine_.get_attempt_term());
  }
  return root->term > 0 && verifier_.is_pending(root->term);
}

void WriteGate::submit_write(ClientWrite write) {
  if (!is_primary_changing() && held_writes_.empty()) return execute_write(std::move(write));
  // The rest of the write timeout is left for the commit.
  Duration timeout = write_timeout_ / 2;
  const bool is_predecessor =
      components_.own_term != 0 && replica_.roots.get_newest_root()->term <= components_.own_term + 1;
  if (!components_.publisher && !is_predecessor) timeout = std::min(timeout, kVerificationTimeout);
  held_writes_.push_back({write.start_time + timeout, std::move(write)});
}

// `writes` arrived before those that are held already.
void WriteGate::hold_returned_writes(std::vector<ClientWrite> writes) {
  for (ClientWrite& write : std::views::reverse(writes)) {
    held_writes_.push_front({write.start_time + write_timeout_ / 2, std::move(write)});
  }
}

void WriteGate::release_held_writes() {
  if (held_writes_.empty()) return;
  const TimePoint max_deadline = is_primary_changing() ? get_current_time() : kNoDeadline;
  const Term newest_term = replica_.roots.get_newest_root()->term;
  for (HeldWrite& held : std::exchange(held_writes_, {})) {
    // A router names a term. It needs no address, and waits only briefly for a reply after that term has ended.
    const bool has_term_ended = held.write.term != kAnyTerm && held.write.term < newest_term;
    if (held.deadline > max_deadline && !has_term_ended) {
      held_writes_.push_back(std::move(held));
    } else {
      execute_write(std::move(held.write));
    }
  }
}

void WriteGate::execute_write(ClientWrite write) {
  using enum WriteResult::Outcome;
  if (!components_.primary || machine_.get_state() != kLeading) {
    write_refusal_time_ = get_current_time();
    return write.reply.set_value(get_write_refusal());
  }
  if (write.term != kAnyTerm && write.term != components_.own_term) return write.reply.set_value({kReadOnly});
  // Only READONLY makes a Sentinel client search for the primary. One that names a term compares the nodes itself.
  const bool has_had_followers = components_.publisher->get_probe_time() != kDistantPast;
  if (write.term == kAnyTerm && has_had_followers &&
      !verifier_.has_recent_proof(components_.own_term, get_current_time())) {
    return write.reply.set_value({kReadOnly});
  }
  const auto needs_space = [&] { return !std::ranges::all_of(write.transaction, is_allowed_when_full); };
  if (components_.primary->is_store_full() && needs_space())
    return write.reply.set_value({kUnavailable, 0, "the store is full"});
  write.reply = prepare_lease_change(replica_, write.transaction, std::move(write.reply),
                                     write.start_time + write_timeout_, tasks_);
  if (components_.primary->is_log_tail_full() && needs_space()) {
    return write.reply.set_value({kUnavailable, 0, "the log after the newest checkpoint is too long"});
  }
  components_.primary->get_sequencer().submit_write(write.client, std::move(write.transaction), std::move(write.reply),
                                                    write.start_time, write.term, write.token);
}

WriteResult WriteGate::get_write_refusal() const {
  using enum WriteResult::Outcome;
  if (components_.primary) return {kReadOnly};  // Its writes are suspended, and no successor is known.
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  if (components_.follower && root->term > 0 && root->primary_address != address_) {
    const bool is_named =
        verifier_.find_confirmed_primary(root->term) && verifier_.has_recent_proof(root->term, get_current_time());
    return {kReadOnly, 0, is_named ? root->primary_address : ""};
  }
  if (replica_.engine.get_readable_snapshot() != nullptr) return {kUnavailable, 0, "the primary is changing"};
  return {kLoading, 0, NodeStatus{.is_cache_only = replica_.is_cache_only}.get_loading_reason()};
}

// A write that meets a closing connection is indeterminate for its client, so the clients are redirected first.
Task<> WriteGate::wait_for_redirection() const {
  const TimePoint deadline = get_current_time() + (components_.primary ? 0s : kVerificationTimeout);
  while (get_current_time() < deadline &&
         (is_primary_changing() || get_current_time() - write_refusal_time_ < kRedirectionQuietPeriod)) {
    co_await sleep_for(kSwitchoverTickInterval);
  }
}

}  // namespace fstore
