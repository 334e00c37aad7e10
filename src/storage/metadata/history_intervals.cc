#include "storage/metadata/history_intervals.h"

#include <algorithm>

#include "storage/metadata/history_policy.h"

namespace fstore {
namespace {

constexpr uint64_t kMaxDriftMs = 1000;

// The time of `first` plus the monotonic time until `last` was published.
uint64_t extrapolate_time_ms(const RecordedAges& ages, const KeptCheckpoint& first, const KeptCheckpoint& last) {
  const std::optional<uint64_t> first_age_ms = ages.find_age_ms(first.checkpoint.id);
  const std::optional<uint64_t> last_age_ms = ages.find_age_ms(last.checkpoint.id);
  const uint64_t interval_ms = to_milliseconds(kKeptCheckpointInterval);
  if (!first_age_ms || !last_age_ms) return std::max(first.time_ms, last.time_ms) + interval_ms;
  const uint64_t time_ms = first.time_ms + *first_age_ms - std::min(*first_age_ms, *last_age_ms);
  // Ages can omit the time around a takeover.
  const bool is_same_term = first.checkpoint.point.next_slot.term == last.checkpoint.point.next_slot.term;
  return time_ms + (is_same_term ? kMaxDriftMs : interval_ms);
}

}  // namespace

std::vector<HistoryInterval> list_history_intervals(const Root& root) {
  std::vector<KeptCheckpoint> checkpoints = root.get_extended_history().checkpoints;
  std::erase_if(checkpoints, std::mem_fn(&KeptCheckpoint::is_retired));
  const uint64_t interval_ms = std::min<uint64_t>(to_milliseconds(kKeptCheckpointInterval),
                                                  HistoryPolicy(root.history_window_ms, 0).get_widest_gap_ms());
  std::vector<HistoryInterval> intervals;
  for (size_t index = 1; index < checkpoints.size(); ++index) {
    const KeptCheckpoint& start = checkpoints[index - 1];
    const KeptCheckpoint& end = checkpoints[index];
    // After a forward step, the ages give no bound, but a larger step would have made a checkpoint due.
    uint64_t max_time_ms = std::max(extrapolate_time_ms(root.ages, start, end), start.time_ms + interval_ms);
    // The clock may have gone back after `start` was published, and before it was kept.
    if (index > 1) max_time_ms = std::max(max_time_ms, extrapolate_time_ms(root.ages, checkpoints[index - 2], end));
    intervals.push_back({start.checkpoint.point, end.checkpoint.point.position, end.time_ms, max_time_ms});
  }
  return intervals;
}

}  // namespace fstore
