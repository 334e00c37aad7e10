#include "router/nodes/node_directory.h"

#include <algorithm>

#include "runtime/base/coverage.h"
#include "runtime/metrics/logging.h"

namespace fstore::router {
namespace {

// A node that is silent for this long is ejected however many others are.
constexpr Duration kUncappedEjectionDelay = 250ms;
// Its outstanding reads are then repeated. An overloaded node has thousands, and pauses between its rounds over them.
constexpr Duration kEjectionDelayPerRead = 50us;
// Writes on the old primary become indeterminate this long after the term has risen.
constexpr Duration kSilentSupersessionDelay = 100ms;
// The same if it still answers. In a planned switchover, it holds writes for up to 1 s before it refuses them.
constexpr Duration kSupersessionDelay = 1500ms;
// A verified process that neither answers nor is known to have ended counts as gone after this time.
constexpr Duration kVerificationLifetime = 30s;

}  // namespace

NodeDirectory::NodeDirectory(const RoutingOptions& options, StreamTransport& transport, Balancer& balancer,
                             RouterCounters& counters, Callbacks callbacks)
    : options_(options),
      transport_(transport),
      balancer_(balancer),
      counters_(counters),
      callbacks_(std::move(callbacks)) {
  for (const std::string& address : options.seed_addresses) find_or_add_backend(address).is_seed = true;
  tasks_.spawn(remove_absent_backends());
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
    node.verified_id = 0;
    node.position = 0;
    node.is_ejected = false;
    Balancer::reset_node(node);
    entry.first_report_time = get_current_time();
  }
  node.report = std::move(report);
  node.is_connected = true;
  node.is_silent = false;
  node.has_refused_write = false;
  if (is_timely) node.is_ejected = false;
  Balancer::record_probe(node);

  if (!node.is_verified() && node.is_seed && !is_linked(node)) try_trust_seed(node);
  if (node.is_verified()) apply_verified_report(node);
  verify_linked_nodes();
  if (node.is_verified()) {
    log_problem(node, {});
  } else if (get_current_time() - entry.first_report_time > kNodeTimeout) {
    log_problem(node, node.report.database_id == database_id_ || node.report.term == 0
                          ? "no verified node has proven that it uses the same store"
                          : "it belongs to another database");
  }
  update_ranks();
}

void NodeDirectory::verify_linked_nodes() {
  while (true) {
    const auto linked = std::ranges::find_if(
        backends_, [&](const auto& node) { return node->is_connected && !node->is_verified() && is_linked(*node); });
    if (linked == backends_.end()) return;
    Backend& node = **linked;
    node.verified_id = node.report.node_id;
    apply_verified_report(node);
  }
}

bool NodeDirectory::is_linked(const Backend& node) const {
  return std::ranges::any_of(backends_, [&](const auto& other) {
    return other->is_verified() &&
           (other->verified_id == node.report.primary_id || other->verified_id == node.report.node_id ||
            std::ranges::count(other->report.members, node.report.node_id, &NodeReport::Member::id) > 0);
  });
}

void NodeDirectory::try_trust_seed(Backend& seed) {
  const NodeReport& report = seed.report;
  if (report.term < std::max<Term>(term_, 1) || (!database_id_.empty() && report.database_id != database_id_)) return;
  const auto may_be_running = [now = get_current_time()](const auto& node) {
    return node->is_verified() && now - node->contact_time < kVerificationLifetime;
  };
  if (has_known_primary_ && std::ranges::any_of(backends_, may_be_running)) {
    return record_rare_branch("router refused an unverified seed");
  }
  // Followers without a primary cannot be linked, so they are trusted side by side until a seed names one.
  if (std::exchange(has_known_primary_, false) || report.primary_id != 0) {
    for (const auto& node : backends_) {
      if (std::exchange(node->verified_id, 0) != 0) callbacks_.on_failure(*node, Failure::kLost);
    }
  }
  seed.verified_id = report.node_id;
}

void NodeDirectory::apply_verified_report(Backend& node) {
  const NodeReport& report = node.report;
  node.contact_time = get_current_time();
  node.position = std::max(node.position, report.position);
  node.has_served = node.has_served || report.is_serving;
  database_id_ = report.database_id;
  has_known_primary_ = has_known_primary_ || report.primary_id != 0;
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
  if (has_ended) node.verified_id = 0;
  node.is_connected = false;
  update_ranks();
  // A node that stops closes its idle connections first, and still answers on the others.
  if (get_current_time() - node.receive_time >= kNodeTimeout - 1s) callbacks_.on_failure(node, Failure::kTimeout);
}

void NodeDirectory::update_ranks() {
  const bool had_usable_node = balancer_.has_usable_node();
  const Backend* previous_primary = std::exchange(primary_, nullptr);
  for (auto entry = backends_.begin(); entry != backends_.end(); ++entry) {
    Backend& node = **entry;
    node.is_alias = std::any_of(backends_.begin(), entry, [&](const auto& earlier) {
      return earlier->report.node_id == node.report.node_id && earlier->is_usable();
    });
    if (node.is_usable() && node.report.is_primary && node.report.term == term_ && !node.report.is_draining &&
        !node.is_silent && !node.has_refused_write) {
      primary_ = &node;
    }
  }
  balancer_.rank_backends(backends_, get_current_time());
  if ((primary_ != nullptr && primary_ != previous_primary) || (!had_usable_node && balancer_.has_usable_node())) {
    callbacks_.on_availability();
  }
}

// `problem` is empty if there is none.
void NodeDirectory::log_problem(const Backend& node, const std::string& problem) {
  if (!options_.logs_node_events || std::exchange(entries_[node.index]->logged_problem, problem) == problem) return;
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
