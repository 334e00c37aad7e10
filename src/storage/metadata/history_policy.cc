#include "storage/metadata/history_policy.h"

#include <algorithm>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// The history exceeds its window by up to one gap between kept checkpoints.
constexpr uint64_t kMinIntervalsPerWindow = 4;
// Thinning widens a gap up to these fractions of its age and of the window.
constexpr uint64_t kMinGapsPerAge = 4;
constexpr uint64_t kMinGapsPerWindow = 24;
// How often an idle primary stores the ages.
constexpr uint64_t kAgeUpdatesPerInterval = 10;
constexpr uint64_t kMinAgeUpdatePeriodMs = 1000;

uint64_t get_distance(uint64_t first, uint64_t second) { return std::max(first, second) - std::min(first, second); }

// The newest of `exports`, up to `last_reader`, that may be reading `kept`, or 0.
LeaseId find_last_reader(const KeptCheckpoint& kept, const absl::btree_set<LeaseId>& exports, LeaseId last_reader) {
  const auto end = exports.upper_bound(last_reader);
  return end != exports.begin() && kept.precedes_lease(*std::prev(end)) ? *std::prev(end) : 0;
}

}  // namespace

HistoryStatus get_history_status(const Root& root, uint64_t now_ms) {
  HistoryStatus status{std::chrono::milliseconds(root.history_window_ms)};
  if (const KeptCheckpoint* oldest = root.history.find_oldest_readable()) {
    status.length = std::chrono::milliseconds(now_ms - std::min(now_ms, oldest->time_ms));
    status.oldest_position = oldest->checkpoint.point.position;
  }
  const uint64_t truncation_time_ms = root.history.truncation_time_ms;
  status.is_shortened =
      truncation_time_ms != 0 && status.length < status.window && now_ms < truncation_time_ms + root.history_window_ms;
  return status;
}

HistoryPolicy::HistoryPolicy(uint64_t window_ms, uint64_t now_ms, Duration interval)
    : window_ms_(window_ms),
      now_ms_(now_ms),
      interval_ms_(std::min<uint64_t>(to_milliseconds(interval), window_ms / kMinIntervalsPerWindow)) {}

uint64_t HistoryPolicy::get_age_ms(const KeptCheckpoint& kept) const {
  return now_ms_ - std::min(now_ms_, kept.time_ms);
}

uint64_t HistoryPolicy::get_max_gap_ms(uint64_t age_ms) const {
  return std::max(interval_ms_, std::min(age_ms / kMinGapsPerAge, window_ms_ / kMinGapsPerWindow));
}

bool HistoryPolicy::is_checkpoint_due(const Root& root) const {
  if (window_ms_ == 0) return false;
  if (root.history.find_oldest_readable() == nullptr) return true;
  const KeptCheckpoint& newest = root.history.checkpoints.back();
  return newest.checkpoint.id < root.checkpoint.id && get_distance(now_ms_, newest.time_ms) >= interval_ms_;
}

uint64_t HistoryPolicy::choose_kept_time_ms(const Root& root) const {
  if (root.history.find_oldest_readable() == nullptr) return now_ms_;
  const uint64_t publication_time_ms = root.find_checkpoint_time_ms().value_or(now_ms_);
  return std::min(now_ms_, std::max(publication_time_ms, root.history.checkpoints.back().time_ms + interval_ms_));
}

void HistoryPolicy::correct_future_time(Root& root) const {
  // The time of the oldest one is the lower bound of the times that can be restored.
  if (std::ranges::count(root.history.checkpoints, false, &KeptCheckpoint::is_retired) < 2) return;
  KeptCheckpoint& newest = root.history.checkpoints.back();
  if (newest.checkpoint.id != root.checkpoint.id || newest.time_ms <= now_ms_ + interval_ms_) return;
  newest.time_ms = now_ms_ - std::min(now_ms_, root.ages.find_age_ms(root.checkpoint.id).value_or(0));
}

bool HistoryPolicy::is_age_update_due(const Root& root, const RecordedAges& current_ages) const {
  // A single checkpoint never expires.
  if (std::ranges::count(root.history.checkpoints, false, &KeptCheckpoint::is_retired) < 2) return false;
  const uint64_t period_ms = std::max(interval_ms_ / kAgeUpdatesPerInterval, kMinAgeUpdatePeriodMs);
  return std::ranges::any_of(current_ages.checkpoints, [&](const CheckpointAge& age) {
    return age.age_ms > root.ages.find_age_ms(age.checkpoint_id).value_or(0) + period_ms;
  });
}

uint64_t HistoryPolicy::find_window_start(const DatabaseHistory& history, uint64_t expired_id) const {
  if (window_ms_ == 0) return UINT64_MAX;
  // The window starts in the log after this one. If an earlier primary's clock was wrong, a time in the past does not
  // remove the younger checkpoints before it, and one in the future goes with the checkpoints after it.
  uint64_t start_id = 0;
  for (const KeptCheckpoint& kept : history.checkpoints) {
    if (kept.is_retired() || kept.time_ms > now_ms_) continue;
    if (get_age_ms(kept) < window_ms_ || kept.checkpoint.id > expired_id) break;
    start_id = kept.checkpoint.id;
  }
  return start_id;
}

void HistoryPolicy::retire_close_checkpoints(DatabaseHistory& history, uint64_t start_id,
                                             ThinningPredicate may_thin) const {
  std::vector<KeptCheckpoint*> readable;
  for (KeptCheckpoint& kept : history.checkpoints) {
    if (!kept.is_retired() && kept.checkpoint.id >= start_id) readable.push_back(&kept);
  }
  for (size_t index = 1, needed_index = 0; index + 1 < readable.size(); ++index) {
    const KeptCheckpoint& next = *readable[index + 1];
    if (get_distance(next.time_ms, readable[needed_index]->time_ms) > get_max_gap_ms(get_age_ms(next)) ||
        !may_thin(readable[index]->checkpoint.id, readable[needed_index]->checkpoint.id)) {
      needed_index = index;
    } else {
      record_rare_branch("history thinned");
      readable[index]->last_reader = kMaxLeaseId;
    }
  }
}

void HistoryPolicy::remove_checkpoints(DatabaseHistory& history, const absl::btree_set<LeaseId>& exports,
                                       uint64_t expired_id, uint64_t intact_id, ThinningPredicate may_thin) const {
  const uint64_t start_id = find_window_start(history, expired_id);
  retire_close_checkpoints(history, std::max(start_id, intact_id), may_thin);
  remove_checkpoints_before(start_id, history, exports);
}

uint64_t HistoryPolicy::find_start_after_thinning(const DatabaseHistory& history, uint64_t start_id,
                                                  uint64_t stored_window_ms) const {
  if (window_ms_ == 0) return start_id;
  // The widest gap that ends inside the window. It is capped at the window, so that one of seconds also frees space.
  const uint64_t stored_interval_ms = HistoryPolicy(stored_window_ms, now_ms_).interval_ms_;
  const uint64_t gap_ms = std::clamp(stored_interval_ms, window_ms_ / kMinGapsPerAge, window_ms_);
  // Thinning joins only checkpoints that are close to each other, such as those of imports. They are spared until the
  // next one has left the window.
  const auto next = std::ranges::find_if(history.checkpoints, [&](const KeptCheckpoint& kept) {
    return !kept.is_retired() && kept.checkpoint.id > start_id;
  });
  const auto first = std::ranges::find_if(history.checkpoints, [&](const KeptCheckpoint& kept) {
    const bool is_close_to_next =
        next != history.checkpoints.end() && get_distance(next->time_ms, kept.time_ms) <= stored_interval_ms;
    return !kept.is_retired() && (get_age_ms(kept) < window_ms_ + gap_ms || is_close_to_next);
  });
  return first != history.checkpoints.end() ? std::min(first->checkpoint.id, start_id) : start_id;
}

void remove_checkpoints_before(uint64_t checkpoint_id, DatabaseHistory& history,
                               const absl::btree_set<LeaseId>& exports) {
  std::vector<KeptCheckpoint>& checkpoints = history.checkpoints;
  std::vector<KeptCheckpoint> remaining;
  for (KeptCheckpoint& kept : checkpoints) {
    if (!kept.is_retired() && kept.checkpoint.id < checkpoint_id) kept.last_reader = kMaxLeaseId;
    if (kept.is_retired()) {
      kept.last_reader = find_last_reader(kept, exports, kept.last_reader);
      // The held pack list ends at the newest checkpoint, so that is the last to go.
      if (kept.last_reader == 0 && &kept == &checkpoints.back() && !remaining.empty()) {
        kept.last_reader = remaining.back().last_reader;
      }
      if (kept.last_reader == 0) continue;
      record_rare_branch("checkpoint held for an export");
    }
    remaining.push_back(std::move(kept));
  }
  checkpoints = std::move(remaining);
  if (checkpoints.empty()) history.held_pack_list_key.clear();
}

}  // namespace fstore
