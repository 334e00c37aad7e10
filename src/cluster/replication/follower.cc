#include "cluster/replication/follower.h"

#include <algorithm>

namespace fstore {
namespace {
// Above the age that proofs reach on a healthy stream, yet low enough for the store to keep staleness under a second.
constexpr Duration kMaxStreamProofAge = 500ms;
// A node whose own proof took longer than that has a slow store, not a slow stream. It then prefers the stream for this
// multiple of the time, or all followers would keep the store congested by reading the log.
constexpr int kSlowProofPauseFactor = 4;
constexpr Duration kMaxSlowProofPause = 5s;
constexpr Duration kStreamCheckInterval = 25ms;
constexpr Duration kRootPollInterval = 500ms;
}  // namespace

Follower::Follower(const Replica& replica, Transport& transport, LogTailer& tailer, PrimaryVerifier& verifier,
                   SubscriberInfo self)
    : replica_(replica),
      tailer_(tailer),
      verifier_(verifier),
      subscriber_(replica, transport, verifier, std::move(self)) {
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
  const auto is_stream_healthy = [&] {
    const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
    const Freshness& freshness = snapshot->freshness;
    // Proofs compare positions, so they do not reveal a missed segment that holds only a cut.
    return get_primary_contact().is_connected && verifier_.get_identity() == PrimaryIdentity::kVerified &&
           snapshot->point.next_slot.sequence >= replica_.roots.get_newest_root()->get_log_floor() &&
           (get_current_time() - std::min(freshness.acknowledged.time, freshness.servable.time) < kMaxStreamProofAge ||
            get_current_time() < pause_end_time);
  };
  while (true) {
    const LogEnd end = co_await tailer_.catch_up();
    replica_.engine.certify_freshness(end.get_freshness());
    replica_.errors.mark_started();
    if (const Duration age = get_current_time() - end.time; age > kMaxStreamProofAge) {
      pause_end_time = get_current_time() + std::min(kSlowProofPauseFactor * age, kMaxSlowProofPause);
    }
    co_await replica_.freshness.wait_until_due(end.time);
    while (is_stream_healthy()) co_await sleep_for(kStreamCheckInterval);
  }
}

}  // namespace fstore
