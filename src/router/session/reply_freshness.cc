#include "router/session/reply_freshness.h"

namespace fstore::router {
namespace {

// A reply that arrives this soon after its request has only been in transit, as on a direct connection.
constexpr Duration kMaxPromptLatency = 50ms;

}  // namespace

void record_reply_freshness(const Upstream& upstream, const Attempt& attempt, TimePoint now, RoutedRequest& request) {
  if (!request.summary.position) return;
  const NodeReport& report = upstream.get_node().report;
  request.proof_time =
      std::max({attempt.proof_time, request.options.is_latest ? attempt.send_time : kDistantPast,
                report.position <= *request.summary.position ? report.get_proof_time() : kDistantPast});
  if (!request.options.max_staleness) return;
  const bool is_prompt = !upstream.was_held_back() && now - attempt.send_time <= kMaxPromptLatency;
  request.reply_deadline =
      std::max(request.proof_time + *request.options.max_staleness, is_prompt ? now : kDistantPast);
}

}  // namespace fstore::router
