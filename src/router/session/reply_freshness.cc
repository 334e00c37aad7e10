#include "router/session/reply_freshness.h"

#include <algorithm>

namespace fstore::router {
namespace {

// The age that a healthy node's reported proof can reach: its staleness and the report interval. Round trips add to it.
constexpr Duration kMinProvableStaleness = 350ms;

// The reports of a slow node are late too. Those of others count if a primary links them to the same store.
bool shares_store(const Backend& node, const Upstream& upstream) {
  return &node == &upstream.get_node() || (node.is_verified() && node.report.primary_id != 0);
}

}  // namespace

void record_reply_freshness(NodeDirectory& directory, const Upstream& upstream, const Attempt& attempt, TimePoint now,
                            RoutedRequest& request) {
  // The reads of a snapshot inherit the proof of SNAPSHOT.BEGIN.
  if (!request.position || (!request.options.max_staleness && request.type != RequestType::kSnapshotBegin)) return;
  request.proof_time = std::max(attempt.proof_time, request.options.is_latest ? attempt.send_time : kDistantPast);
  const Position position = *request.position;
  for (const auto& node : directory.get_backends()) {
    if (!shares_store(*node, upstream)) continue;
    request.proof_time = std::max(request.proof_time, node->proofs.find_proof_time(position));
  }
  if (!request.options.max_staleness) return;
  const Duration max_staleness = *request.options.max_staleness;
  const bool is_recent = upstream.has_low_latency(attempt);
  const Duration round_trip_time = upstream.get_node().round_trip_time;
  const Duration provable_staleness = kMinProvableStaleness + 2 * round_trip_time;
  request.reply_deadline = std::max(request.proof_time + max_staleness, is_recent ? now : kDistantPast);
  if (!is_recent && max_staleness < provable_staleness && upstream.is_flow_steady(attempt)) {
    directory.request_reports();  // The report interval limits how soon a bound is refuted.
    const auto refutes_bound = [&](const auto& node) {
      return shares_store(*node, upstream) &&
             node->proofs.was_superseded_before(position, now - std::max(max_staleness, kMaxTransitDelay));
    };
    if (request.reply_deadline < now && now <= request.proof_time + provable_staleness &&
        std::ranges::none_of(directory.get_backends(), refutes_bound)) {
      request.reply_deadline = now;
    }
  }
  request.was_stale_on_arrival = request.reply_deadline < now && !upstream.was_held_back();
}

}  // namespace fstore::router
