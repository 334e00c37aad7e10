#include "router/session/retry_policy.h"

#include <array>

#include "admission/tenant_policy.h"
#include "router/nodes/reply_scanner.h"

namespace fstore::router {
namespace {

struct RetryLimits {
  uint8_t isolated_count;
  uint8_t shared_count;  // These need the budget.
};

// Each retry goes to a node that the request has not tried.
constexpr uint8_t kEveryNode = 64;

// By RetryCause.
constexpr std::array<RetryLimits, kRetryCauseCount> kRetryLimits = {{
    {2, 2},           // kLate
    {2, 0},           // kStalled
    {2, 0},           // kEjected: a read that is longer than the interval between brief pauses must still finish.
    {3, 0},           // kLost: a request that makes nodes fail must not reach all of them.
    {1, 0},           // kWrongPassword
    {kEveryNode, 1},  // kBehind
    {kEveryNode, 1},  // kStale
    {kEveryNode, 1},  // kOverloaded
    {2, 1},           // kUnreadablePage
    {2, 2},           // kOutdated
    {0, 0},           // kFinal
}};

}  // namespace

RetryStep decide_retry(RetryCause cause, RetryState state) {
  const auto [isolated_count, shared_count] = kRetryLimits[static_cast<size_t>(cause)];
  if (state.retry_count >= (state.is_isolated ? isolated_count : shared_count)) return RetryStep::kGiveUp;
  return state.is_isolated || state.has_budget ? RetryStep::kRetry : RetryStep::kExceedsBudget;
}

RetryCause classify_error(std::string_view reply) {
  constexpr std::string_view kUnavailable = "UNAVAILABLE ";
  if (is_error(reply, "BEHIND")) return RetryCause::kBehind;
  if (is_error(reply, "STALE") || is_error(reply, "LOADING")) return RetryCause::kStale;
  if (is_error(reply, "WRONGPASS")) return RetryCause::kWrongPassword;
  if (!is_error(reply, kUnavailable)) return RetryCause::kFinal;
  // These three share a code, on which clients depend.
  const std::string_view reason = reply.substr(1 + kUnavailable.size());
  if (is_exceeded_limit(reason)) return RetryCause::kFinal;
  return reason.starts_with("a page could not be read") ? RetryCause::kUnreadablePage : RetryCause::kOverloaded;
}

}  // namespace fstore::router
