#pragma once

#include <map>

#include "runtime/base/task_group.h"
#include "storage/format/root.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Lower bounds for the ages of kept checkpoints: the ages in the root, plus the monotonic time since this process first
// saw them, or since their measurement if it shares that clock. Other time does not count, because a step of all wall
// clocks looks the same.
//
// The store's clock gives the initial ages that the root lacks, as it does before stored format 4. Its forward steps
// during the lifetime of this process do not count.
class CheckpointAges {
 public:
  // The source of the store's current time.
  enum class StoreClock : uint8_t {
    kRootModificationTime,  // For a root that has just been written. Unlike `Date`, no proxy replaces it.
    kResponseTime,          // Falls back to the former if the store sends no `Date`.
  };

  // `root.ages` were stored by `observation_time`. Starts at once to read the modification times of the other
  // checkpoints that `root` keeps.
  CheckpointAges(ObjectStore& store, const Root& root, TimePoint observation_time, StoreClock clock);

  // Resumes once each modification time has been requested. Failed requests are repeated afterwards.
  Task<> wait_for_first_attempt() { co_await attempt_finished_.wait_for_change(0); }
  // Returns the id of the newest checkpoint of `history` that was published at least `min_age` ago, or 0.
  uint64_t find_newest_checkpoint(const DatabaseHistory& history, Duration min_age);
  // Returns the ages to store in `root`, and forgets the checkpoints that it lacks.
  RecordedAges measure_ages(const Root& root);

 private:
  // Returns the earliest `latest_time` that has been recorded for `checkpoint_id`.
  TimePoint record_publication(uint64_t checkpoint_id, TimePoint latest_time);
  Task<> read_modification_times(std::map<uint64_t, std::string> keys, StoreClock clock);

  ObjectStore& store_;
  std::map<uint64_t, TimePoint> publication_times_;  // Upper bounds, by checkpoint id.
  Signal attempt_finished_;
  TaskGroup tasks_;
};

}  // namespace fstore
