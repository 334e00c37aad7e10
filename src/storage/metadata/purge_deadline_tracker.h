#pragma once

#include <map>

#include "runtime/base/task_group.h"
#include "storage/format/purge_deadlines.h"
#include "storage/format/root.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// The deadlines of the purges that preceded a primary's term. CheckpointAges omits the downtime that no monotonic clock
// has measured, so for the checkpoints with purged rows, the store's clock may take its place. HistoryPolicy still
// requires the wall clock to agree, so one wrong clock removes nothing early.
class PurgeDeadlineTracker {
 public:
  enum class TimeSource : uint8_t {
    kRootModificationTime,  // Exact if the root has just been written, and too early otherwise.
    kDateHeader,            // For a store that refuses PUTs. A proxy may set it.
  };

  // Starts at once to read the deadlines and the store's time.
  PurgeDeadlineTracker(ObjectStore& store, const Root& root,
                       TimeSource time_source = TimeSource::kRootModificationTime);

  // Returns the id of the newest checkpoint of `history` whose predecessors are past a deadline, or 0.
  [[nodiscard]] uint64_t find_newest_checkpoint(const DatabaseHistory& history, Duration window) const;

 private:
  Task<> load_deadlines(Root root, TimeSource time_source);
  Task<Status> set_deadlines(const PurgeDeadlines& deadlines, TimeSource time_source);

  ObjectStore& store_;
  std::multimap<uint64_t, TimePoint> start_times_;  // By clean checkpoint id.
  TaskGroup tasks_;
};

}  // namespace fstore
