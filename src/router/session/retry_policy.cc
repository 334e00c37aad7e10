#include "router/session/retry_policy.h"

#include <fmt/format.h>

#include "router/nodes/reply_scanner.h"
#include "runtime/base/coverage.h"

namespace fstore::router {
namespace {

using enum RetryCause;

struct RetryRule {
  uint8_t max_isolated_count;
  uint8_t max_budgeted_count;
  Duration affected_duration{};  // For how long a node is expected to fail in the same way.
};

// Each retry goes to a node that the request has not tried.
constexpr uint8_t kEveryNode = 64;

// By RetryCause.
constexpr std::array<RetryRule, kRetryCauseCount> kRetryRules = {{
    {0, 2, 2s},           // kLate
    {2, 0, 2s},           // kStalled
    {2, 0},               // kEjected: a read that is longer than the interval between brief pauses must still finish.
    {3, 0},               // kLost: a request that makes nodes fail must not reach all of them.
    {1, 0},               // kLostWrite
    {1, 0},               // kWrongPassword
    {kEveryNode, 0},      // kBehind
    {kEveryNode, 1},      // kStale
    {kEveryNode, 1, 2s},  // kOverloaded
    {2, 1, 10s},          // kUnreadablePage: twice the default of --page-fetch-timeout.
    {2, 2},               // kOutdated
    {0, 0},               // kFinal
}};

}  // namespace

bool is_refusal(std::string_view reply) {
  return is_error(reply) && !is_error(reply, "ERR") && !is_error(reply, "NOPERM") && !is_error(reply, "NOAUTH");
}

RetryCause classify_error(std::string_view reply) {
  constexpr std::string_view kUnavailable = "UNAVAILABLE ";
  if (is_error(reply, "BEHIND")) return kBehind;
  if (is_error(reply, "STALE") || is_error(reply, "LOADING")) return kStale;
  if (is_error(reply, "WRONGPASS")) return kWrongPassword;
  if (!is_error(reply, kUnavailable)) return kFinal;
  // These three share a code, on which clients depend.
  const std::string_view reason = reply.substr(1 + kUnavailable.size());
  if (is_exceeded_limit(reason)) return kFinal;
  return reason.starts_with("a page could not be read") ? kUnreadablePage : kOverloaded;
}

void RetryPolicy::record_failure(Backend& node, RetryCause cause, TimePoint now) {
  if (cause == kOverloaded || cause == kUnreadablePage) balancer_.penalize_node(node);
  affected_times_[fmt::underlying(cause)][node.index % 64] =
      now + kRetryRules[fmt::underlying(cause)].affected_duration;
}

BackendMask RetryPolicy::find_affected_nodes(const Backends& nodes, const Backend& failed_node, RetryCause cause,
                                             TimePoint now) const {
  if (cause == kBehind || cause == kWrongPassword) return 0;
  // Such a refusal is the router's own fault only if it avoids `failed_node` by now.
  const bool is_refusal = cause == kStale || cause == kOverloaded;
  BackendMask mask = 0;
  for (const auto& node : nodes) {
    const auto is_affected = [&](RetryCause type) {
      return now < affected_times_[fmt::underlying(type)][node->index % 64];
    };
    if (node->is_at_limit() || is_affected(cause) || is_affected(kOverloaded) ||
        (is_refusal && (is_affected(kLate) || balancer_.is_active(failed_node) || !balancer_.is_active(*node)))) {
      mask |= node->get_mask();
    }
  }
  return mask;
}

bool RetryPolicy::try_retry(RetryCounts& counts, RetryCause cause, bool is_isolated, uint64_t read_count) {
  const RetryRule& rule = kRetryRules[fmt::underlying(cause)];
  uint8_t& count = counts[fmt::underlying(cause)];
  if (!is_isolated || count >= rule.max_isolated_count) {
    if (count >= rule.max_budgeted_count) return false;
    if (!budget.has_tokens(static_cast<double>(read_count))) {
      counters_.budget_denials.increment();
      return false;
    }
  }
  ++count;
  return true;
}

void RetryPolicy::count_retry(RetryCause cause) {
  if (cause == kLate) {
    record_rare_branch("router hedged a read");
    counters_.hedges.increment();
  } else if (cause <= kLost) {
    record_rare_branch("router repeated a read after a failure");
    return counters_.failure_repeats.increment();
  } else if (cause == kOutdated) {
    counters_.order_repeats.increment();
  } else {
    record_rare_branch("router repeated a refused read");
    counters_.refusal_repeats.increment();
  }
  budget.spend_token();
}

}  // namespace fstore::router
