#pragma once

#include "engine/core/snapshot.h"
#include "engine/feed/feed_request.h"
#include "runtime/base/task_group.h"
#include "storage/format/purge_deadlines.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// The history keeps purged rows for one window, but only for operators. This finds the changes that a consumer must not
// get. The log does not say which values were deleted later, so it takes all changes before a purge, of the tables that
// the purge has covered.
class PurgeCheck {
 public:
  // The stored purges are read again after this time.
  static constexpr Duration kMaxAge = 1s;

  explicit PurgeCheck(ObjectStore& store) : store_(store) {}

  // True if find_purge() would wait for the store.
  [[nodiscard]] bool needs_read(const FeedBatch& batch, const Snapshot& snapshot) const;
  Task<Status> wait_for_read(TimePoint deadline);
  // Returns the position of the last purge that may have erased a change of `batch`, which has changes. `snapshot` is
  // the current one.
  Task<Result<std::optional<Position>>> find_purge(const FeedBatch& batch, const Snapshot& snapshot,
                                                   TimePoint deadline);

 private:
  Task<> read_purges();
  Task<Result<PurgeDeadlines>> replace_damaged_purges();

  ObjectStore& store_;
  PurgeDeadlines purges_;
  std::optional<std::string> damaged_version_;  // The ETag and time of the object that `purges_` replaces.
  Status read_status_;                          // Of the last read.
  TimePoint read_time_ = kDistantPast;          // When the last successful read started.
  Signal read_finished_;
  TaskGroup read_task_;
};

}  // namespace fstore
