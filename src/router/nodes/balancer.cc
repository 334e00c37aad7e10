#include "router/nodes/balancer.h"

#include <algorithm>

namespace fstore::router {
namespace {

// A node lags if its newest proof of freshness is this much older than the best node's.
constexpr Duration kMaxLag = 500ms;
constexpr Duration kMinHedgeDelay = 1ms;
// One stall delays all outstanding reads, which must not end the hedging of the next ones. So the delay may grow only
// by the factor e in this time.
constexpr Duration kHedgeDelayGrowthTime = 500ms;
constexpr Duration kMinLatency = 50us;

// The weight is steady when a tenth of the node's reads are late.
constexpr double kLateFactor = 0.91;
constexpr double kTimelyFactor = 1.01;
constexpr double kProbeFactor = 1.05;  // Lets a node with few reads recover within about 10 s.
constexpr double kMinWeight = 1.0 / 256;
// A new process has a cold memory cache. Its weight may grow by the factor e in this time, so it
// has a tenth of its reads after 1 s, and most of them after 3 s.
constexpr Duration kSlowStartTime = 1s;
constexpr double kInitialWeight = 1.0 / 48;
// While several and over a third of the followers are warming, the ready ones could not serve all reads. The others
// then count as ready from this warm_percent on.
constexpr int64_t kMinWarmPercent = 50;
constexpr double kSlowWeightRatio = 1.0 / 32;

// A spare node, which is outside the best rank, keeps its weight only while under 1.4% of its reads are late. Those of
// one burst count once.
constexpr double kSpareLateFactor = 0.5;
constexpr Duration kSparePenaltyInterval = 10ms;
// A spare node with under half of its weight can have that share of this many reads outstanding.
constexpr double kSpareReadCount = 64;

constexpr double kFirstNodePreference = 32;
// The reads of a cold tenant change their first node only if it has a quarter more than the second, beyond chance.
constexpr size_t kImbalanceDivisor = 4;
constexpr size_t kMinImbalance = 32;
constexpr size_t kAssignmentHalfLife = 1024;  // In reads per member.

// A node is overloaded with more than twice the others' mean number of outstanding reads, plus this.
constexpr size_t kLoadTolerance = 8;

uint64_t get_rendezvous_score(const Backend& node, Affinity affinity) {
  const __uint128_t product = static_cast<__uint128_t>(node.address_hash ^ affinity.hash) * 0x9e3779b97f4a7c15;
  return (static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64)) * 0xbf58476d1ce4e5b9;
}

bool is_local(const Backend& node, const std::string& zone) { return zone.empty() || node.report.zone == zone; }

bool is_warming(const Backend& node) {
  return !node.report.is_ready && !node.report.is_draining && !node.report.is_primary;
}

bool is_reporting(const Backend& node) { return node.is_usable() && node.report.is_serving && !node.is_silent; }

// Returns the followers that have no stream from the primary. Their proofs are recent, but fresh reads wait for the
// store. The result is empty if that applies to most followers, as after a takeover: the others lack the capacity.
std::vector<const Backend*> list_cut_off_followers(const Backends& backends) {
  const NodeReport* primary = nullptr;
  for (const auto& node : backends) {
    if (is_reporting(*node) && node->report.is_primary && (primary == nullptr || node->report.term > primary->term))
      primary = &node->report;
  }
  if (primary == nullptr) return {};
  std::vector<const Backend*> followers;
  size_t follower_count = 0;
  for (const auto& node : backends) {
    if (!is_reporting(*node) || node->report.is_primary) continue;
    if (node->report.term > primary->term) return {};
    ++follower_count;
    if (std::ranges::count(primary->members, node->report.node_id, &NodeReport::Member::id) == 0)
      followers.push_back(node.get());
  }
  if (2 * followers.size() > follower_count) followers.clear();
  return followers;
}

Rank get_rank(const Backend& node, const std::string& zone, Duration min_staleness, bool is_cut_off,
              bool is_fleet_warming) {
  if (!node.is_usable() || !node.report.is_serving) return Rank::kUnusable;
  if (node.is_ejected) return Rank::kEjected;
  if (is_cut_off || node.report.staleness - min_staleness > kMaxLag) return Rank::kLagging;
  const bool is_warm_enough = is_fleet_warming && is_warming(node) && node.report.warm_percent >= kMinWarmPercent;
  if (!node.report.is_ready && !is_warm_enough) return node.report.is_primary ? Rank::kUnreadyPrimary : Rank::kUnready;
  if (node.report.is_primary) return Rank::kPrimary;
  return is_local(node, zone) ? Rank::kLocalFollower : Rank::kRemoteFollower;
}

void scale_weight(Backend& node, double factor) {
  node.weight = std::clamp(node.weight * factor, kMinWeight * node.max_weight, node.max_weight);
}

double get_growth_factor(Duration elapsed_time, Duration growth_time) {
  return 1 + std::chrono::duration<double>(elapsed_time) / growth_time;
}

}  // namespace

void Balancer::rank_backends(const Backends& backends, TimePoint now) {
  Duration min_staleness = Duration::max();
  size_t follower_count = 0;
  size_t warming_count = 0;
  for (const auto& node : backends) {
    if (!is_reporting(*node)) continue;
    min_staleness = std::min(min_staleness, node->report.staleness);
    if (node->report.is_primary || !is_local(*node, options_.zone)) continue;
    ++follower_count;
    if (is_warming(*node)) ++warming_count;
  }
  const Duration elapsed_time = now - std::exchange(rank_time_, now);
  const std::vector<const Backend*> cut_off_followers = list_cut_off_followers(backends);
  usable_.clear();
  best_rank_ = Rank::kUnusable;
  for (const auto& node : backends) {
    if (node->is_healthy()) {
      const double warm_share = std::clamp(static_cast<double>(node->report.warm_percent) / 100, kInitialWeight, 1.0);
      node->max_weight = std::min(node->max_weight * get_growth_factor(elapsed_time, kSlowStartTime), warm_share);
    }
    node->rank = get_rank(*node, options_.zone, min_staleness, std::ranges::count(cut_off_followers, node.get()) > 0,
                          warming_count > 1 && 3 * warming_count > follower_count);
    best_rank_ = std::min(best_rank_, node->rank);
    if (node->rank != Rank::kUnusable) usable_.push_back(node.get());
  }
  const std::vector<Backend*> previous_members = std::exchange(members_, {});
  if (usable_.empty()) return;
  for (const auto& node : backends) {
    const bool keeps_affinities = node->has_served && !node->is_alias && !node->report.is_primary &&
                                  is_local(*node, options_.zone) && now - node->contact_time < kAbsenceTimeout;
    if (keeps_affinities || node->rank == best_rank_) members_.push_back(node.get());
  }
  if (members_ != previous_members) {
    for (Backend* node : members_) node->assigned_count = 0;
  }

  // What is usual is defined by the nodes that get reads, or by all if that is a single one.
  std::vector<Backend*> references = usable_;
  if (std::ranges::count(usable_, best_rank_, &Backend::rank) > 1) {
    std::erase_if(references, [&](const Backend* node) { return node->rank != best_rank_; });
  }
  slow_weight_ = std::ranges::max(references, {}, &Backend::weight)->weight * kSlowWeightRatio;
  for (size_t index = 0; index < kTimedClassCount; ++index) {
    const auto median = references.begin() + (std::ssize(references) - 1) / 2;
    std::ranges::nth_element(references, median, {}, [&](const Backend* node) { return node->latencies[index]; });
    const Duration delay = 2 * (*median)->latencies[index];
    const auto max_delay = hedge_delays_[index] * get_growth_factor(elapsed_time, kHedgeDelayGrowthTime);
    hedge_delays_[index] = std::max(kMinHedgeDelay + (*median)->round_trip_time,
                                    delay <= max_delay ? delay : duration_cast<Duration>(max_delay));
  }
}

Backend* Balancer::choose_node(Affinity affinity, TimePoint now) {
  if (usable_.empty()) return nullptr;
  if (!options_.is_affinity_enabled) affinity.hash = random_();
  overflow_budget_.record_request();
  auto [first, second] = assign_preferred_nodes(affinity);
  if (first->rank != best_rank_) first = second;
  if (second->rank != best_rank_) second = first;
  if (first->rank != best_rank_) first = second = find_alternative(affinity, 0);
  Backend* choice = choose_between(first, second, kFirstNodePreference);
  Backend* other = choice == first ? second : first;
  if (choice->is_at_limit() && !other->is_at_limit() && !is_slow(*other)) return other;
  Backend* third = nullptr;
  if (choice->is_at_limit()) {
    third = find_spare_node(now);
  } else if (is_overloaded(*first) && is_overloaded(*second) && (affinity.is_hot || overflow_budget_.has_tokens(1))) {
    // Another node has more misses for a cold tenant, which would cause more overflow without a limit.
    third = find_least_loaded_node(best_rank_);
    if (!affinity.is_hot) overflow_budget_.spend_token();
  } else if (is_slow(*first) && is_slow(*second)) {
    third = affinity.is_hot ? find_least_loaded_node(best_rank_)
                            : find_alternative(affinity, first->get_mask() | second->get_mask());
    if (third != nullptr && (!third->is_healthy() || choose_between(choice, third, 1) == choice)) return choice;
  }
  if (third == nullptr) return choice;
  counters_.overflows.increment();
  return third;
}

Backend* Balancer::find_least_loaded_node(Rank rank) const {
  // Near their capacity, all nodes have late reads, so their weights differ by chance.
  const auto get_load = [](const Backend& node) {
    return static_cast<double>(node.outstanding_count + 1) / std::max(node.weight, node.max_weight / 2);
  };
  Backend* best = nullptr;
  for (Backend* node : usable_) {
    if (node->rank != rank || node->is_at_limit() || node->is_silent) continue;
    if ((rank != best_rank_ && !is_local(*node, options_.zone)) || is_slow_spare(*node)) continue;
    if (best == nullptr || get_load(*node) < get_load(*best)) best = node;
  }
  return best;
}

bool Balancer::is_slow_spare(const Backend& node) const {
  const double share = node.weight / node.max_weight;
  return node.rank > best_rank_ && share < 0.5 &&
         static_cast<double>(node.outstanding_count + 1) > share * kSpareReadCount;
}

Backend* Balancer::find_spare_node(TimePoint now) {
  if (Backend* node = find_least_loaded_node(best_rank_)) return node;
  // The other ranks have cold caches, so they are no help against a stall.
  if (now - std::exchange(full_time_, now) >= kMaxFullGap) full_start_time_ = now;
  if (now - full_start_time_ < kMaxFullGap) return nullptr;
  // Nor against a backlog behind the peers or the store, which they share. Their reads would delay the commits.
  const auto is_saturated = [&](const Backend* node) {
    return node->rank == best_rank_ && node->limit.has_found_queue();
  };
  if (std::ranges::none_of(usable_, is_saturated)) return nullptr;
  for (const Rank rank : {Rank::kPrimary, Rank::kUnready}) {
    if (Backend* node = rank > best_rank_ ? find_least_loaded_node(rank) : nullptr) return node;
  }
  return nullptr;
}

// The order of the two evens out the members' shares. It ignores their health, so that one that returns does not get
// the reads that it has missed on top of its share.
std::array<Backend*, 2> Balancer::assign_preferred_nodes(Affinity affinity) {
  std::array<Backend*, 2> nodes{members_.front(), members_.front()};
  std::array<uint64_t, 2> scores{};
  for (Backend* node : members_) {
    const uint64_t score = get_rendezvous_score(*node, affinity);
    if (score >= scores[0]) {
      nodes = {node, nodes[0]};
      scores = {score, scores[0]};
    } else if (score >= scores[1]) {
      nodes[1] = node;
      scores[1] = score;
    }
  }
  const size_t tolerance = affinity.is_hot ? 0 : kMinImbalance + nodes[1]->assigned_count / kImbalanceDivisor;
  if (nodes[0]->assigned_count > nodes[1]->assigned_count + tolerance) std::swap(nodes[0], nodes[1]);
  ++nodes[0]->assigned_count;
  if (++assigned_count_ >= kAssignmentHalfLife * members_.size()) {
    assigned_count_ = 0;
    for (Backend* node : members_) node->assigned_count /= 2;
  }
  return nodes;
}

// Of two equal nodes, `first` gets `preference` times the reads of `second`.
Backend* Balancer::choose_between(Backend* first, Backend* second, double preference) {
  const auto get_share = [](const Backend& node) {
    const double speed = node.weight / static_cast<double>(node.outstanding_count + 1);
    return speed * speed;
  };
  const double first_share = preference * get_share(*first);
  const double fraction = static_cast<double>(random_() >> 11) * 0x1p-53;
  return fraction * (first_share + get_share(*second)) < first_share ? first : second;
}

bool Balancer::is_overloaded(const Backend& node, size_t ignored_count) const {
  if (node.outstanding_count <= kLoadTolerance + ignored_count) return false;
  size_t total_count = 0;
  size_t node_count = 0;
  for (const Backend* other : usable_) {
    if (other == &node || other->rank != best_rank_) continue;
    total_count += other->outstanding_count;
    ++node_count;
  }
  return (node.outstanding_count - kLoadTolerance - ignored_count) * node_count > 2 * total_count;
}

Backend* Balancer::find_alternative(Affinity affinity, BackendMask excluded, Position position) const {
  const auto get_order = [&](const Backend& node) {
    return std::tuple(node.rank, is_slow(node), ~get_rendezvous_score(node, affinity));
  };
  Backend* best = nullptr;
  for (Backend* node : usable_) {
    if ((node->get_mask() & excluded) != 0 || node->position < position) continue;
    if (best == nullptr || get_order(*node) < get_order(*best)) best = node;
  }
  return best;
}

void Balancer::record_latency(Backend& node, LatencyClass type, Duration latency, TimePoint now) const {
  // The steps cancel out when one sample in 20 is above the estimate.
  Duration& estimate = node.latencies[static_cast<size_t>(type)];
  estimate = std::max(kMinLatency, latency > estimate ? estimate + estimate / 10 : estimate - estimate / 200);
  if (latency < get_hedge_delay(type)) {
    scale_weight(node, kTimelyFactor);
    if (type == LatencyClass::kProof) node.timely_proof_time = now;
    return;
  }
  // The store or the primary can delay the proofs of all nodes. So a late one counts only if another was not late.
  const auto had_proof = [&](const Backend* other) {
    return other != &node && other->rank == node.rank && other->timely_proof_time > now - latency;
  };
  if (type == LatencyClass::kProof && std::ranges::any_of(usable_, had_proof)) penalize_node(node);
}

void Balancer::penalize_node(Backend& node) const {
  if (node.rank <= best_rank_ || node.rank > Rank::kUnready) return scale_weight(node, kLateFactor);
  if (get_current_time() - node.penalty_time < kSparePenaltyInterval) return;
  node.penalty_time = get_current_time();
  scale_weight(node, kSpareLateFactor);
}

void Balancer::record_probe(Backend& node) { scale_weight(node, kProbeFactor); }

void Balancer::reset_node(Backend& node) {
  node.weight = node.max_weight = kInitialWeight;
  node.latencies = kInitialLatencies;
  node.limit = {};
}

}  // namespace fstore::router
