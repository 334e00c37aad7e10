#include "cluster/replication/follower.h"

#include <algorithm>
#include <utility>

#include "storage/format/standby.h"

namespace fstore {
namespace {
// Above the age that proofs reach on a healthy stream, yet low enough for the store to keep staleness under a second.
constexpr Duration kMaxStreamProofAge = 500ms;
// A node whose own proofs take longer than that has a slow store, not a slow stream. It then prefers the stream for
// this multiple of the time, or all followers would keep the store congested by reading the log.
constexpr int kSlowProofPauseFactor = 4;
constexpr Duration kMaxSlowProofPause = 5s;
constexpr Duration kStreamCheckInterval = 25ms;
constexpr Duration kRootPollInterval = 500ms;
// Each proof from the store costs a listing. They become rarer once there has been neither a primary nor a new segment
// for this long, but still keep staleness under a second. A waiting read gets one at once.
constexpr Duration kIdleDelay = 5s;
constexpr Duration kIdleProofInterval = 600ms;
}  // namespace

Follower::Follower(const Replica& replica, Transport& transport, Log& log, PrimaryVerifier& verifier,
                   SubscriberInfo self)
    : replica_(replica),
      log_(log),
      verifier_(verifier),
      address_(self.address),
      subscriber_(replica, transport, log, verifier, std::move(self)) {
  tasks_.spawn(replica.is_cache_only ? poll_root() : fall_back_to_store());
  tasks_.spawn(subscriber_.run());
}

Task<> Follower::poll_root() {
  while (true) {
    co_await sleep_for(kRootPollInterval);
    if (get_primary_contact().is_connected && verifier_.get_identity() == PrimaryIdentity::kVerified) continue;
    const Result<StoredRoot> root = co_await replica_.roots.read_root();
    if (!root) replica_.errors.report_error("reading the root", root.error());
  }
}

Task<> Follower::fall_back_to_store() {
  TimePoint pause_end_time = kDistantPast;
  const auto get_stream_proof_time = [&] {
    const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
    const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
    // Proofs compare positions, so they do not reveal a missed segment that holds only a cut.
    const bool is_usable = snapshot && get_primary_contact().is_connected &&
                           verifier_.get_identity() == PrimaryIdentity::kVerified && !subscriber_.is_blocked() &&
                           log_.has_reached_term(root->term) &&
                           snapshot->point.next_slot.sequence >= root->get_log_floor();
    return is_usable ? std::min(snapshot->freshness.acknowledged.time, snapshot->freshness.servable.time)
                     : kDistantPast;
  };
  const auto is_stream_healthy = [&] {
    const TimePoint proof_time = get_stream_proof_time();
    return proof_time != kDistantPast && get_current_time() < std::max(proof_time + kMaxStreamProofAge, pause_end_time);
  };
  bool was_proof_slow = false;
  LogSlot free_slot;
  Position position = 0;
  TimePoint advance_time = get_current_time();
  while (true) {
    TimePoint proof_time = get_current_time();
    const bool follows_standby = is_standby(*replica_.roots.get_newest_root());
    TaskGroup tasks;
    Future<LogEnd> end = tasks.spawn(log_.prove_freshness(address_));
    co_await end.wait_until_ready(proof_time + kMaxStreamProofAge);
    // A slow read of the log is abandoned once the stream has overtaken it.
    while (!end.is_ready() && get_stream_proof_time() < proof_time) {
      co_await end.wait_until_ready(get_current_time() + kStreamCheckInterval);
    }
    tasks.cancel_all();
    if (end.is_ready()) {
      const LogEnd log_end = end.take_value();
      proof_time = log_end.time;
      if (std::exchange(free_slot, log_end.free_slot) != log_end.free_slot) advance_time = proof_time;
      if (std::exchange(position, log_end.position) != log_end.position) advance_time = proof_time;
      Freshness freshness = log_end.get_freshness();
      // The end of a standby's log bounds what its nodes have served, but not what the source has acknowledged.
      if (follows_standby) freshness.acknowledged = {};
      // Reads would wait for uploads, so with log nodes a starting node first tries the stream.
      const bool awaits_stream = verifier_.is_pending(log_end.root_term) &&
                                 replica_.roots.get_newest_root()->has_open_generation(replica_.store.get_location());
      if (log_end.is_proof && !awaits_stream) certify_freshness(replica_, freshness);
    }
    replica_.errors.mark_started();
    // A slow listing alone does not count: a pause would interrupt the polls on which a takeover depends.
    const Duration age = get_current_time() - std::max(proof_time, replica_.freshness.get_poll_time());
    const bool is_proof_slow = age > kMaxStreamProofAge;
    // One slow proof may have met an outage that has ended, so it is repeated at once.
    if (!std::exchange(was_proof_slow, is_proof_slow) && is_proof_slow) continue;
    if (is_proof_slow) pause_end_time = get_current_time() + std::min(kSlowProofPauseFactor * age, kMaxSlowProofPause);
    const bool is_idle = proof_time - std::max(advance_time, get_primary_contact().heartbeat_time) > kIdleDelay;
    co_await replica_.freshness.wait_until_due(proof_time, is_idle ? kIdleProofInterval : kProbeInterval);
    while (is_stream_healthy()) co_await sleep_for(kStreamCheckInterval);
  }
}

}  // namespace fstore
