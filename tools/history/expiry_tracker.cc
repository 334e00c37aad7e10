#include "tools/history/expiry_tracker.h"

#include <algorithm>

namespace fstore::history {
namespace {

// A new primary's clock may be this far behind that of its predecessor.
constexpr Duration kMaxDelay = 5s;

}  // namespace

void ExpiryTracker::add_committed_write(std::span<const Operation> operations, const WriteResult& result) {
  for (; !deadlines_.empty() && deadlines_.top().first < result.intended_time; deadlines_.pop()) {
    const auto entry = expiries_.find(deadlines_.top().second);
    if (entry == expiries_.end()) continue;
    entry->second.first_expired_position = std::min(entry->second.first_expired_position, result.position);
  }
  if (operations.empty() || operations.front().kind != OperationKind::kTimeToLive) return;
  const std::chrono::milliseconds time_to_live(operations.front().row.key);
  expiries_[result.position] = {result.intended_time + time_to_live, result.position};
  deadlines_.emplace(result.receive_time + time_to_live + kMaxDelay, result.position);
}

bool ExpiryTracker::may_have_expired(const Version& version, Observation observation) const {
  const auto entry = expiries_.find(version.position);
  return entry != expiries_.end() && observation.position > entry->second.last_live_position &&
         (ignores_times_ || observation.time >= entry->second.earliest_time);
}

bool ExpiryTracker::has_expired(Position write_position, Position position) const {
  const auto entry = expiries_.find(write_position);
  return entry != expiries_.end() && entry->second.first_expired_position <= position;
}

bool ExpiryTracker::observe_row(Candidates& candidates, ValueHash value, Observation observation) {
  Version& version = candidates.committed;
  const auto entry = expiries_.find(version.position);
  if (entry == expiries_.end()) return false;
  Expiry& expiry = entry->second;
  const bool is_only_source = candidates.indeterminate.empty();
  if (value == kNil && may_have_expired(version, observation)) {
    if (is_only_source) expiry.first_expired_position = std::min(expiry.first_expired_position, observation.position);
    return true;
  }
  if (value != kNil && observation.position >= expiry.first_expired_position) {
    version.value = kNil;
  } else if (value == version.value && is_only_source) {
    expiry.last_live_position = std::max(expiry.last_live_position, observation.position);
  }
  return false;
}

void ExpiryTracker::prune_expiries(Position horizon) {
  absl::erase_if(expiries_, [&](const auto& entry) { return entry.second.first_expired_position <= horizon; });
}

}  // namespace fstore::history
