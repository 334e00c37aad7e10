#include "router/session/reply_freshness.h"

namespace fstore::router {

void record_reply_freshness(const Backends& nodes, const Upstream& upstream, const Attempt& attempt, TimePoint now,
                            RoutedRequest& request) {
  // The reads of a snapshot inherit the proof of SNAPSHOT.BEGIN.
  if (!request.summary.position || (!request.options.max_staleness && request.type != RequestType::kSnapshotBegin))
    return;
  request.proof_time = std::max(attempt.proof_time, request.options.is_latest ? attempt.send_time : kDistantPast);
  // The reports of a slow node are late too. Those of others count if a primary links them to the same store.
  for (const auto& node : nodes) {
    if (node.get() != &upstream.get_node() && (!node->is_verified() || node->report.primary_id == 0)) continue;
    request.proof_time = std::max(request.proof_time, node->proofs.find_proof_time(*request.summary.position));
  }
  if (!request.options.max_staleness) return;
  const bool is_prompt = upstream.is_reply_prompt(attempt);
  request.reply_deadline =
      std::max(request.proof_time + *request.options.max_staleness, is_prompt ? now : kDistantPast);
  request.was_stale_on_arrival = request.reply_deadline < now && !upstream.was_held_back();
}

}  // namespace fstore::router
