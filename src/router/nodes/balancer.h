#pragma once

#include <random>

#include "router/nodes/affinity.h"
#include "router/nodes/backend.h"
#include "router/nodes/routing_options.h"
#include "runtime/base/request_budget.h"

namespace fstore::router {

// Chooses the node for a read, and knows when a read is late.
//
// Rendezvous hashing gives each affinity two preferred followers. The first gets most of the reads, and the second
// enough to cache the hottest rows. A follower keeps its affinities during a short absence. Load beyond their capacity
// spreads over all followers, and then to the primary.
class Balancer {
 public:
  static constexpr Duration kAbsenceTimeout = 2min;

  Balancer(const RoutingOptions& options, RouterCounters& counters)
      : options_(options), counters_(counters), random_(options.random_seed) {}

  // Called after each change of `backends`, other than through this class.
  void rank_backends(const Backends& backends, TimePoint now);
  [[nodiscard]] bool has_usable_node() const { return !usable_.empty(); }

  // True if all nodes of the best rank are at their limits, or have just been.
  [[nodiscard]] bool is_fleet_full(TimePoint now) const {
    return now - full_time_ < kMaxFullGap || find_least_loaded_node(best_rank_) == nullptr;
  }
  // A node below its limit, for a read whose preferred nodes are at theirs. Null if there is none.
  Backend* find_spare_node(TimePoint now);

  // These two return null if there is no such node.
  Backend* choose_node(Affinity affinity, TimePoint now);
  // The best node outside `excluded` that is known to have `position`.
  [[nodiscard]] Backend* find_alternative(Affinity affinity, BackendMask excluded, Position position = 0) const;
  // False if new reads should avoid `node`.
  [[nodiscard]] bool is_active(const Backend& node) const { return node.rank == best_rank_ && !is_slow(node); }
  // True for a node outside the best rank whose late reads allow no further one. It may be reading from the store.
  [[nodiscard]] bool is_slow_spare(const Backend& node) const;
  // `node` may be null. While no node is ready, the unready followers take each other's retries.
  [[nodiscard]] bool accepts_retry(const Backend* node) const {
    return node != nullptr && (node->is_healthy() || (node->rank == Rank::kUnready && best_rank_ == Rank::kUnready));
  }
  // True if `node` has far more outstanding reads than the others, apart from `ignored_count` of them.
  [[nodiscard]] bool is_overloaded(const Backend& node, size_t ignored_count = 0) const;

  [[nodiscard]] Duration get_hedge_delay(LatencyClass type) const { return hedge_delays_[static_cast<size_t>(type)]; }
  void record_latency(Backend& node, LatencyClass type, Duration latency, TimePoint now) const;
  // For a read that is late, refused or lost.
  void penalize_node(Backend& node) const;
  static void record_probe(Backend& node);
  // The node's process is new, so its share starts small.
  static void reset_node(Backend& node);

 private:
  static constexpr Duration kMaxFullGap = 50ms;

  // The node of `rank` with the fewest outstanding reads for its weight, among those below their limits. Or null.
  [[nodiscard]] Backend* find_least_loaded_node(Rank rank) const;
  std::array<Backend*, 2> assign_preferred_nodes(Affinity affinity);
  Backend* choose_between(Backend* first, Backend* second, double preference);
  [[nodiscard]] bool is_slow(const Backend& node) const { return node.weight < slow_weight_; }

  const RoutingOptions& options_;
  RouterCounters& counters_;
  std::mt19937_64 random_;
  std::vector<Backend*> members_;
  std::vector<Backend*> usable_;
  Rank best_rank_ = Rank::kUnusable;
  TimePoint rank_time_ = kDistantPast;
  size_t assigned_count_ = 0;
  double slow_weight_ = 0;
  ClassDurations hedge_delays_ = kInitialLatencies;
  // Since when, and until when, reads have kept finding all nodes of the best rank at their limits.
  TimePoint full_start_time_ = kDistantPast;
  TimePoint full_time_ = kDistantPast;
  RequestBudget overflow_budget_{0.1};
};

}  // namespace fstore::router
