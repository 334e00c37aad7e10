// When the router sends a read again. Writes have stricter rules; see WriteForwarder.
#pragma once

#include <cstdint>
#include <string_view>

namespace fstore::router {

// Why an attempt has no reply that the client can get.
enum class RetryCause : uint8_t {
  kLate,           // It takes longer than usual. The first attempt continues, as for the next one.
  kStalled,        // Its stream has delivered nothing for 250 ms.
  kEjected,        // Its node is silent.
  kLost,           // Its stream or its login handle has ended.
  kWrongPassword,  // A node has rejected AUTH, perhaps with an outdated users file.
  kBehind,
  kStale,  // Also LOADING.
  kOverloaded,
  kUnreadablePage,
  kOutdated,  // The reply would go backward, or has aged past MAXSTALE.
  kFinal,     // Any other error, such as a tenant's limit. Another node would not change it, or must not.
};
inline constexpr size_t kRetryCauseCount = static_cast<size_t>(RetryCause::kFinal) + 1;

struct RetryState {
  uint8_t retry_count = 0;  // Of the request, for the same cause.
  // The cause is particular to one node or to the router's own choices, so a retry multiplies no overload.
  bool is_isolated = false;
  bool has_budget = false;
};

enum class RetryStep : uint8_t { kGiveUp, kExceedsBudget, kRetry };

RetryStep decide_retry(RetryCause cause, RetryState state);
// `reply` is a node's error.
RetryCause classify_error(std::string_view reply);

}  // namespace fstore::router
