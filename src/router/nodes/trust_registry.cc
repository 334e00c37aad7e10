#include "router/nodes/trust_registry.h"

#include <algorithm>

#include "runtime/base/coverage.h"

namespace fstore::router {
namespace {

// A trusted process cannot extend the chain if it has not answered, or had no proof of freshness, for this long.
constexpr Duration kVerificationLifetime = 30s;
// A process that reports a higher staleness cannot verify the successor of a primary that has ended.
constexpr Duration kMaxVerifierStaleness = 3s;
// A process is forgotten once a primary reports, and no report has named it for this long.
constexpr Duration kMentionLifetime = 24h;

}  // namespace

bool TrustRegistry::record_report(const NodeReport& report, bool may_start_chain) {
  const MutexLock lock(mutex_);
  const bool was_linked = is_linked(report);
  if (!was_linked && !(may_start_chain && can_start_chain(report))) return false;
  // Followers without a primary cannot be linked, so they are trusted side by side until a process names one.
  if (has_known_primary_ ? !was_linked : report.primary_id != 0) {
    processes_.clear();
    claim_id_ = 0;
    has_known_primary_ = report.primary_id != 0;
    chain_started.notify_all();
  }
  database_id_ = report.database_id;
  if (has_known_primary_ && report.store_id != 0) store_ids_.insert(report.store_id);
  if (report.term > term_ || (report.term == term_ && claim_id_ == 0)) claim_id_ = report.claim_id;
  term_ = std::max(term_, report.term);
  if (report.is_primary && report.term == term_) primary_id_ = report.node_id;
  const TimePoint now = get_current_time();
  Process& process = processes_[report.node_id];
  process.mention_time = now;
  process.has_ended = false;
  if (report.is_serving) {
    process.contact_time = std::max(process.contact_time, report.request_time);
    process.proof_time = std::max(process.proof_time, report.get_proof_time());
  }
  for (const NodeReport::Member& member : report.members) processes_[member.id].mention_time = now;
  if (report.is_primary) {
    std::erase_if(processes_, [&](const auto& entry) { return now - entry.second.mention_time > kMentionLifetime; });
  }
  reconcile_positions(report, was_linked);
  return true;
}

// After a rollback of the store, the positions of the previous history would make reads fail without end. The newest
// primary, or a node with a later proof, has every write of the present history, so its position replaces them.
void TrustRegistry::reconcile_positions(const NodeReport& report, bool was_linked) {
  if (const Position position = delivered_positions.get_highest_position(); !was_linked && position != 0) {
    unlinked_start_ = {get_current_time(), position};
  }
  if (!unlinked_start_ || !report.is_serving) return;
  const bool is_newest_primary = report.is_primary && report.term == term_;
  if (!is_newest_primary && report.get_proof_time() < unlinked_start_->time) return;
  delivered_positions.replace_positions(report.position, report.position < unlinked_start_->delivered_position);
  unlinked_start_.reset();
}

void TrustRegistry::record_exit(NodeId node_id) {
  const MutexLock lock(mutex_);
  if (const auto entry = processes_.find(node_id); entry != processes_.end()) {
    entry->second.contact_time = kDistantPast;
    entry->second.has_ended = true;
  }
}

bool TrustRegistry::is_trusted(const NodeReport& report) const {
  const MutexLock lock(mutex_);
  return is_linked(report);
}

bool TrustRegistry::has_foreign_store(const NodeReport& report) const {
  const MutexLock lock(mutex_);
  return is_store_foreign(report.store_id);
}

std::string TrustRegistry::get_database_id() const {
  const MutexLock lock(mutex_);
  return database_id_;
}

bool TrustRegistry::is_linked(const NodeReport& report) const {
  // A follower that cannot reach a new primary still reads its claim. A chain without a primary may be that of a
  // duplicate, whose root has a claim from the original.
  const bool has_claimed_root =
      has_known_primary_ && report.is_primary && report.term == term_ && claim_id_ != 0 && report.claim_id == claim_id_;
  return report.database_id == database_id_ &&
         (has_claimed_root || processes_.contains(report.node_id) || processes_.contains(report.primary_id));
}

bool TrustRegistry::can_start_chain(const NodeReport& report) const {
  if (report.term < std::max<Term>(term_, 1) || (!database_id_.empty() && report.database_id != database_id_)) {
    return false;
  }
  if (is_store_foreign(report.store_id)) return false;
  const TimePoint now = get_current_time();
  const TimePoint min_time = now - kVerificationLifetime;
  const auto primary = processes_.find(primary_id_);
  const bool replaces_primary = report.is_primary && primary != processes_.end() && primary->second.has_ended;
  // A process without the store cannot verify a new primary, so it says nothing against one.
  const bool is_successor = report.term > term_ && report.get_proof_time() > min_time;
  const auto can_extend_chain = [&](const auto& entry) {
    const Duration staleness = entry.second.contact_time - entry.second.proof_time;
    if (is_successor && replaces_primary && staleness > kMaxVerifierStaleness) return false;
    return entry.second.contact_time > min_time && (!is_successor || entry.second.proof_time > min_time);
  };
  if ((!has_known_primary_ && report.is_serving) || std::ranges::none_of(processes_, can_extend_chain)) return true;
  record_rare_branch("router refused an unverified seed");
  return false;
}

}  // namespace fstore::router
