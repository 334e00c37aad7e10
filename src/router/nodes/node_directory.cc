#include "router/nodes/node_directory.h"

#include <algorithm>
#include <set>

#include "runtime/base/coverage.h"
#include "runtime/metrics/logging.h"

namespace fstore::router {
namespace {

// A node that is silent for this long is ejected however many others are.
constexpr Duration kUncappedEjectionDelay = 250ms;
// Its outstanding reads are then repeated. An overloaded node has thousands, and pauses between its rounds over them.
constexpr Duration kEjectionDelayPerRead = 50us;
// Replaces kSupersessionDelay for an old primary that is silent.
constexpr Duration kSilentSupersessionDelay = 100ms;
// The default --write-timeout. A longer absence of the primary is an outage, even if it was planned.
constexpr Duration kMaxSwitchoverDuration = 10s;
// The choice of the database waits this long for seeds that have neither answered nor failed.
constexpr Duration kSeedTimeout = 500ms;

}  // namespace

NodeDirectory::NodeDirectory(const RoutingOptions& options, StreamTransport& transport, Balancer& balancer,
                             RouterCounters& counters, TrustRegistry& trust, Callbacks callbacks)
    : options_(options),
      transport_(transport),
      balancer_(balancer),
      counters_(counters),
      trust_(trust),
      callbacks_(std::move(callbacks)) {
  for (const std::string& address : options.seed_addresses) find_or_add_backend(address).is_seed = true;
  tasks_.spawn(remove_absent_backends());
  tasks_.spawn(watch_trust());
}

Position NodeDirectory::get_highest_position() const {
  Position position = 0;
  for (const auto& node : backends_) position = std::max(position, node->position);
  return position;
}

void NodeDirectory::record_write_refusal(Backend& node) {
  if (!std::exchange(node.has_refused_write, true)) update_ranks();
  request_reports();
}

void NodeDirectory::set_link_refusal(Backend& node, std::string refusal) {
  if (node.link_refusal == refusal) return;
  node.link_refusal = std::move(refusal);
  update_ranks();
}

void NodeDirectory::request_reports() {
  for (const auto& node : backends_) entries_[node->index]->prober.request_report();
}

Backend& NodeDirectory::find_or_add_backend(const std::string& address) {
  const auto existing = std::ranges::find(backends_, address, &Backend::address);
  if (existing != backends_.end()) return **existing;
  Backend& node = *backends_.emplace_back(std::make_shared<Backend>());
  node.address = address;
  node.address_hash = hash_name(address);
  while (node.index < entries_.size() && entries_[node.index]) ++node.index;
  if (node.index == entries_.size()) entries_.emplace_back();
  entries_[node.index] = std::make_unique<Entry>(node, transport_, static_cast<NodeProber::Observer&>(*this));
  return node;
}

void NodeDirectory::receive_report(Backend& node, NodeReport report, bool is_timely) {
  Entry& entry = *entries_[node.index];
  if (report.node_id != node.report.node_id) {
    callbacks_.on_failure(node, Failure::kLost);
    trust_.record_exit(std::exchange(node.verified_id, 0));
    node.position = 0;
    node.proofs = {};
    node.is_ejected = false;
    Balancer::reset_node(node);
    entry.first_report_time = get_current_time();
  }
  if (report.node_id == failed_primary_id_) failed_primary_id_ = 0;
  entry.has_probe_result = true;
  node.proofs.add_report(report, get_current_time());
  node.report = std::move(report);
  node.is_connected = true;
  node.is_silent = false;
  node.has_refused_write = false;
  if (is_timely) node.is_ejected = false;
  Balancer::record_probe(node);

  verify_node(node, may_start_chain(node));
  verify_linked_nodes();
  revoke_untrusted_nodes();
  if (node.is_verified()) {
    log_problem(node, node.report.reader_count > 0 ? node.link_refusal
                                                   : "it runs fstore 0.4.0; upgrade the nodes before the routers");
  } else if (get_current_time() - entry.first_report_time > kNodeTimeout) {
    log_problem(node, describe_distrust(node.report));
  }
  update_ranks();
}

// The router's database is the one that more seeds belong to than to any other.
bool NodeDirectory::may_start_chain(const Backend& node) const {
  // The seeds may have been retired. The same address and the same --store identify a restarted node.
  if (node.verified_store_id != 0 && node.verified_store_id == node.report.store_id) return true;
  if (!node.is_seed || !trust_.get_database_id().empty()) return node.is_seed;
  std::map<std::string_view, std::set<NodeId>> seed_ids;  // By database id.
  for (const auto& seed : backends_) {
    if (!entries_[seed->index]->has_probe_result && get_current_time() - start_time_ < kSeedTimeout) return false;
    if (seed->is_connected && seed->report.term > 0) seed_ids[seed->report.database_id].insert(seed->report.node_id);
  }
  const size_t seed_count = seed_ids[node.report.database_id].size();
  return std::ranges::count_if(seed_ids, [&](const auto& entry) { return entry.second.size() >= seed_count; }) == 1;
}

bool NodeDirectory::verify_node(Backend& node, bool may_start_chain) {
  if (!trust_.record_report(node.report, may_start_chain)) return false;
  node.verified_id = node.report.node_id;
  apply_verified_report(node);
  return true;
}

void NodeDirectory::verify_linked_nodes() {
  // A verified node can add backends, and link earlier ones.
  for (size_t index = 0; index < backends_.size();) {
    Backend& node = *backends_[index++];
    if (node.is_connected && !node.is_verified() && verify_node(node, false)) index = 0;
  }
}

void NodeDirectory::revoke_untrusted_nodes() {
  for (const auto& node : backends_) {
    if (!node->is_verified() || trust_.is_trusted(node->report)) continue;
    node->verified_id = 0;
    callbacks_.on_failure(*node, Failure::kLost);
  }
}

std::string NodeDirectory::describe_distrust(const NodeReport& report) const {
  const std::string database_id = trust_.get_database_id();
  if (report.database_id == database_id || report.term == 0) {
    return trust_.has_foreign_store(report) ? "no verified node has had its --store, or proven that it uses the same "
                                              "store; restart the router if the store has moved"
                                            : "no verified node has proven that it uses the same store";
  }
  if (!database_id.empty()) return "it belongs to another database";
  return fmt::format("it belongs to the database {}, and as many seeds to another; correct --nodes",
                     report.database_id);
}

void NodeDirectory::apply_verified_report(Backend& node) {
  const NodeReport& report = node.report;
  node.contact_time = get_current_time();
  node.verified_store_id = report.store_id;
  node.position = std::max(node.position, report.position);
  node.has_served = node.has_served || report.is_serving;
  if (report.node_id == last_primary_id_ && report.is_draining) handover_term_ = report.term;
  if (report.term > term_) {
    term_ = report.term;
    tasks_.spawn(announce_term());
  }
  for (const NodeReport::Member& member : report.members) {
    find_or_add_backend(member.address).mention_time = node.contact_time;
    for (const auto& other : backends_) {
      if (other->report.node_id == member.id) other->address_hash = hash_name(member.address);
    }
  }
}

void NodeDirectory::handle_silence(Backend& node, Duration duration) {
  // When many nodes seem silent at once, the cause is probably the router's own machine or link.
  const auto usable_count =
      std::ranges::count_if(backends_, [](const auto& other) { return other->rank != Rank::kUnusable; });
  const bool is_below_cap =
      std::ranges::count(backends_, Rank::kEjected, &Backend::rank) < std::max<ptrdiff_t>(1, usable_count / 3);
  const bool is_worth_repeating = duration >= static_cast<int64_t>(node.outstanding_count) * kEjectionDelayPerRead;
  const bool ejects = options_.is_ejection_enabled && node.rank < Rank::kEjected &&
                      ((is_below_cap && is_worth_repeating) || duration >= kUncappedEjectionDelay);
  if (std::exchange(node.is_silent, true) && !ejects) return;
  node.is_ejected = node.is_ejected || ejects;
  update_ranks();
  if (!ejects) return;
  record_rare_branch("router ejected a node");
  counters_.ejections.increment();
  callbacks_.on_failure(node, Failure::kEjected);
}

void NodeDirectory::handle_probe_failure(Backend& node, const Error& error) {
  log_problem(node, error.message);
  const bool has_ended = error.code == ErrorCode::kNotFound;
  if (has_ended) trust_.record_exit(std::exchange(node.verified_id, 0));
  entries_[node.index]->has_probe_result = true;
  node.is_connected = false;
  update_ranks();
  // A node that stops closes its idle connections first, and still answers on the others.
  if (get_current_time() - node.receive_time >= kNodeTimeout - 1s) callbacks_.on_failure(node, Failure::kTimeout);
}

bool NodeDirectory::is_switchover_pending() const {
  if (primary_ != nullptr || get_current_time() - primary_loss_time_ >= kMaxSwitchoverDuration) return false;
  // A stopping primary may exit before its successor has completed the takeover.
  if (handover_term_ == term_ && term_ > last_primary_term_) return true;
  // A primary that stops may have no successor.
  const bool has_successor = term_ > last_primary_term_ || std::ranges::any_of(backends_, [](const auto& node) {
                               return node->is_usable() && node->report.is_promotable && !node->report.is_draining;
                             });
  return std::ranges::any_of(backends_, [&](const auto& node) {
    return node->report.node_id == last_primary_id_ && node->is_usable() && !node->is_silent &&
           (!node->report.is_draining || has_successor);
  });
}

void NodeDirectory::update_ranks() {
  const bool had_usable_node = balancer_.has_usable_node();
  const Backend* previous_primary = std::exchange(primary_, nullptr);
  if (had_usable_node) node_loss_time_ = get_current_time();
  if (previous_primary != nullptr) primary_loss_time_ = get_current_time();
  for (auto entry = backends_.begin(); entry != backends_.end(); ++entry) {
    Backend& node = **entry;
    node.is_alias = std::any_of(backends_.begin(), entry, [&](const auto& earlier) {
      return earlier->report.node_id == node.report.node_id && earlier->is_usable();
    });
    if (node.is_usable() && node.report.is_primary && node.report.term == term_ && !node.report.is_draining &&
        !node.is_silent && !node.has_refused_write) {
      primary_ = &node;
      if (node.report.node_id != last_primary_id_ || term_ != last_primary_term_) {
        ++primary_epoch_;
        primary_start_position_ = node.report.position;
      }
      last_primary_id_ = node.report.node_id;
      last_primary_term_ = term_;
    }
  }
  if (previous_primary != nullptr && primary_ != previous_primary) {
    const bool has_failed = !previous_primary->is_connected || previous_primary->is_silent;
    failed_primary_id_ = has_failed ? previous_primary->report.node_id : 0;
  }
  balancer_.rank_backends(backends_, get_current_time());
  if ((primary_ != nullptr && primary_ != previous_primary) || (!had_usable_node && balancer_.has_usable_node())) {
    callbacks_.on_availability();
  }
}

// `problem` is empty if there is none.
void NodeDirectory::log_problem(const Backend& node, const std::string& problem) {
  if (!options_.is_first_thread || std::exchange(entries_[node.index]->logged_problem, problem) == problem) return;
  if (problem.empty()) {
    log_event(spdlog::level::info, "node_usable", "a node is in use again", {{"address", node.address}});
  } else {
    log_event(spdlog::level::warn, "node_unusable", "a node is not in use",
              {{"address", node.address}, {"cause", problem}});
  }
}

Task<> NodeDirectory::announce_term() {
  request_reports();
  const Term term = term_;
  co_await sleep_for(kSilentSupersessionDelay);
  for (const auto& node : backends_) {
    if (get_current_time() - node->receive_time > 1s) callbacks_.on_failure(*node, Failure::kSuperseded);
  }
  co_await sleep_for(kSupersessionDelay - kSilentSupersessionDelay);
  if (term != term_) co_return;  // The writes of `term` get the same time.
  for (const auto& node : backends_) callbacks_.on_failure(*node, Failure::kSuperseded);
}

// Another thread can start a new chain.
Task<> NodeDirectory::watch_trust() {
  for (uint64_t generation = 0;;) {
    co_await trust_.chain_started.wait_for_change(generation);
    generation = trust_.chain_started.get_generation();
    verify_linked_nodes();
    revoke_untrusted_nodes();
    update_ranks();
  }
}

Task<> NodeDirectory::remove_absent_backends() {
  while (true) {
    co_await sleep_for(Balancer::kAbsenceTimeout / 4);
    // A router that is cut off keeps the addresses, since the seeds may no longer exist.
    if (primary_ == nullptr) continue;
    std::erase_if(backends_, [&](const auto& node) {
      const TimePoint time = std::max(node->contact_time, node->mention_time);
      if (node->is_seed || node->is_usable() || get_current_time() - time < Balancer::kAbsenceTimeout) return false;
      callbacks_.on_failure(*node, Failure::kLost);
      entries_[node->index].reset();
      return true;
    });
    update_ranks();
  }
}

}  // namespace fstore::router
