// When the router sends a request again. Writes have further rules; see WriteForwarder.
#pragma once

#include "router/nodes/balancer.h"

namespace fstore::router {

// Why an attempt has no reply that the client can get.
enum class RetryCause : uint8_t {
  kLate,           // It takes longer than usual. The first attempt continues, as for the next one.
  kStalled,        // Its stream has delivered nothing for 250 ms.
  kEjected,        // Its node is silent.
  kLost,           // Its stream or its login handle has ended.
  kLostWrite,      // The same for a write that its node has not received.
  kWrongPassword,  // A node has rejected AUTH, perhaps with an outdated users file.
  kBehind,
  kStale,  // Also LOADING.
  kOverloaded,
  kUnreadablePage,  // Or, for LOG.READ, an unreadable history.
  kOutdated,        // The reply would go backward, or has aged past MAXSTALE.
  kFinal,           // Any other error, such as a tenant's limit. Another node would not change it, or must not.
};
inline constexpr size_t kRetryCauseCount = static_cast<size_t>(RetryCause::kFinal) + 1;
using RetryCounts = std::array<uint8_t, kRetryCauseCount>;  // Of one request.

// True if `reply` refuses a valid read of a user who has the right to it.
bool is_refusal(std::string_view reply);
// `reply` is a node's error.
RetryCause classify_error(std::string_view reply);

// A retry is isolated if its cause is particular to one node or to the router's own choices. Any other could multiply
// an overload, and needs the budget of the thread.
class RetryPolicy {
 public:
  RetryPolicy(const Balancer& balancer, RouterCounters& counters) : balancer_(balancer), counters_(counters) {}

  void record_failure(Backend& node, RetryCause cause, TimePoint now);
  // Those of `nodes` on which a retry would not be isolated.
  [[nodiscard]] BackendMask find_affected_nodes(const Backends& nodes, const Backend& failed_node, RetryCause cause,
                                                TimePoint now) const;
  // Updates `counts` if it returns true. The budget has to cover `read_count` reads.
  bool try_retry(RetryCounts& counts, RetryCause cause, bool is_isolated = true, uint64_t read_count = 1);
  // For each read that is sent because of try_retry().
  void count_retry(RetryCause cause);

  RequestBudget budget{0.05};

 private:
  const Balancer& balancer_;
  RouterCounters& counters_;
  // By RetryCause and by the bit of a BackendMask: until when the node counts as affected.
  std::array<std::array<TimePoint, 64>, kRetryCauseCount> affected_times_{};
};

}  // namespace fstore::router
