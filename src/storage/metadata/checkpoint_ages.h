#pragma once

#include <map>

#include "runtime/base/executor.h"
#include "storage/format/root.h"

namespace fstore {

// Lower bounds for the ages of kept checkpoints: the ages in the root, plus the monotonic time since this process first
// saw them, or since their measurement if it shares that clock. Other time does not count, because a step of all wall
// clocks looks the same.
//
// An age that the root lacks, as it does after a migration, starts at 0.
class CheckpointAges {
 public:
  // `ages` were stored by `observation_time`.
  CheckpointAges(const RecordedAges& ages, TimePoint observation_time);

  // Returns the id of the newest checkpoint of `history` that was published at least `min_age` ago, or 0.
  uint64_t find_newest_checkpoint(const DatabaseHistory& history, Duration min_age);
  // Returns the ages to store in `root`, and forgets the checkpoints that it lacks.
  RecordedAges measure_ages(const Root& root);
  // Returns the earliest `latest_time` that has been recorded for `checkpoint_id`.
  TimePoint record_publication(uint64_t checkpoint_id, TimePoint latest_time);

 private:
  std::map<uint64_t, TimePoint> publication_times_;  // Upper bounds, by checkpoint id.
};

}  // namespace fstore
