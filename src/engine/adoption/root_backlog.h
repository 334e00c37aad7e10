#pragma once

#include <deque>
#include <memory>

#include "engine/core/snapshot.h"
#include "runtime/base/task.h"
#include "storage/metadata/root_tracker.h"

namespace fstore {

// The recent roots that this node has seen, one per checkpoint. A node whose overlay fills before its log has reached
// the newest checkpoint adopts one of these, which keeps its cached rows. See journal/overload-recovery.md.
class RootBacklog {
 public:
  // A root is discarded `max_age` after its successor was seen, because its packs may be deleted later.
  RootBacklog(RootTracker& roots, Duration max_age) : roots_(roots), max_age_(max_age) {}

  Task<> record_roots();

  // Returns the newest root after the checkpoint of `snapshot` whose log `snapshot` has applied, or else the root of
  // the next checkpoint. Null if neither is recorded.
  [[nodiscard]] std::shared_ptr<const Root> find_nearest_root(const Snapshot& snapshot);

 private:
  struct Entry {
    std::shared_ptr<const Root> root;
    TimePoint observation_time;
  };

  void discard_old_roots();

  RootTracker& roots_;
  Duration max_age_;
  std::deque<Entry> entries_;  // Of one term, oldest first.
};

}  // namespace fstore
