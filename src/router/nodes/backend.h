#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <string>
#include <vector>

#include "router/nodes/concurrency_limit.h"
#include "router/nodes/proof_history.h"
#include "runtime/base/signal.h"

namespace fstore::router {

// Reads whose latencies are comparable.
enum class LatencyClass : uint8_t {
  kGet,
  kSmall,     // A multi-get or a scan of few rows.
  kLarge,     // Any other read that needs no wait.
  kProof,     // Waits for a proof of freshness.
  kUnbounded  // Waits for a future position, or is no read. It is never late.
};
inline constexpr size_t kTimedClassCount = 4;
using ClassDurations = std::array<Duration, kTimedClassCount>;
inline constexpr ClassDurations kInitialLatencies = {500us, 500us, 10ms, 50ms};

// Reads go to the nodes of the first rank that has any.
enum class Rank : uint8_t {
  kLocalFollower,
  kRemoteFollower,
  kPrimary,
  kUnready,
  kUnreadyPrimary,
  kLagging,
  kEjected,
  kUnusable
};

// A set of backends. Beyond 64 of them it has false positives, which only exclude a candidate.
using BackendMask = uint64_t;

// What one router thread knows of the node at one address.
struct Backend : std::enable_shared_from_this<Backend> {
  [[nodiscard]] BackendMask get_mask() const { return BackendMask{1} << index % 64; }
  [[nodiscard]] bool is_verified() const { return verified_id != 0 && verified_id == report.node_id; }
  [[nodiscard]] bool is_usable() const {
    return is_connected && is_verified() && !is_alias && report.reader_count > 0 && link_refusal.empty();
  }
  [[nodiscard]] bool is_healthy() const { return rank <= Rank::kPrimary; }
  [[nodiscard]] bool is_at_limit() const { return limit.is_reached(outstanding_count); }

  // Updated with each request:
  size_t outstanding_count = 0;  // Requests of a timed class that this node has not answered.
  Position position = 0;         // The node has at least this one.
  ConcurrencyLimit limit;
  TimePoint receive_time = kDistantPast;

  // Maintained by the Balancer:
  Rank rank = Rank::kUnusable;
  double weight = 1;      // Falls while the node is late more often than others.
  double max_weight = 1;  // Rises with the time for which the process has been healthy.
  TimePoint penalty_time = kDistantPast;
  TimePoint timely_proof_time = kDistantPast;  // When it last answered a read of LatencyClass::kProof in time.
  size_t assigned_count = 0;  // Recent reads of which it was the first choice, whether it got them or not.
  ClassDurations latencies = kInitialLatencies;  // Estimates of the 95th percentile.

  // Maintained by the NodeDirectory:
  std::string address;
  size_t index = 0;           // Small, and unique among the present backends.
  uint64_t address_hash = 0;  // Of the advertised address, so that all routers agree on it.
  bool is_seed = false;
  bool is_connected = false;  // `report` is from the present probe connection.
  bool is_alias = false;      // An earlier backend reaches the same node.
  bool is_silent = false;
  bool is_ejected = false;
  bool has_refused_write = false;  // Since `report`.
  bool has_served = false;         // A verified process at this address has served reads.
  NodeId verified_id = 0;          // 0 once that process is known to have ended.
  uint64_t verified_store_id = 0;  // Of the last verified process at this address.
  Duration round_trip_time{};      // The recent minimum, so without any queue.
  std::string link_refusal;        // Why the router's user may not open a link. Empty if it may.
  NodeReport report;
  ProofHistory proofs;
  TimePoint contact_time = kDistantPast;  // Of the last report of a verified process.
  TimePoint mention_time = kDistantPast;  // When a verified node last named this address.
};

using Backends = std::vector<std::shared_ptr<Backend>>;

}  // namespace fstore::router
