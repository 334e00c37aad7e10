#include "storage/metadata/checkpoint_ages.h"

#include <algorithm>

namespace fstore {

CheckpointAges::CheckpointAges(const RecordedAges& ages, TimePoint observation_time) {
  if (ages.clock_id != 0 && ages.clock_id == Executor::get_current().get_clock_id()) {
    observation_time = std::min(observation_time, TimePoint(std::chrono::milliseconds(ages.clock_time_ms)));
  }
  for (const CheckpointAge& age : ages.checkpoints) {
    record_publication(age.checkpoint_id, observation_time - std::chrono::milliseconds(age.age_ms));
  }
}

uint64_t CheckpointAges::find_newest_checkpoint(const DatabaseHistory& history, Duration min_age) {
  if (history.checkpoints.empty()) return 0;
  publication_times_.erase(publication_times_.begin(),
                           publication_times_.lower_bound(history.checkpoints.front().checkpoint.id));
  const TimePoint now = get_current_time();
  uint64_t newest_id = 0;
  for (const KeptCheckpoint& kept : history.checkpoints) {
    if (now - record_publication(kept.checkpoint.id, now) >= min_age) newest_id = kept.checkpoint.id;
  }
  return newest_id;
}

RecordedAges CheckpointAges::measure_ages(const Root& root) {
  if (root.history.checkpoints.empty()) return {};
  const TimePoint now = get_current_time();
  std::map<uint64_t, TimePoint> times{{root.checkpoint.id, record_publication(root.checkpoint.id, now)}};
  for (const KeptCheckpoint& kept : root.history.checkpoints) {
    times.emplace(kept.checkpoint.id, record_publication(kept.checkpoint.id, now));
  }
  publication_times_ = std::move(times);
  RecordedAges ages{.newest_time_ms = root.find_checkpoint_time_ms().value_or(get_wall_time_ms())};
  ages.clock_id = Executor::get_current().get_clock_id();
  if (ages.clock_id != 0) ages.clock_time_ms = to_milliseconds(now.time_since_epoch()) + 1;
  for (const auto& [id, time] : publication_times_) {
    ages.checkpoints.push_back({id, static_cast<uint64_t>(to_milliseconds(now - time))});
  }
  return ages;
}

TimePoint CheckpointAges::record_publication(uint64_t checkpoint_id, TimePoint latest_time) {
  TimePoint& time = publication_times_.try_emplace(checkpoint_id, latest_time).first->second;
  time = std::min(time, latest_time);
  return time;
}

}  // namespace fstore
