#pragma once

#include <deque>
#include <string>
#include <vector>

#include "engine/core/snapshot.h"
#include "engine/feed/change_window.h"

namespace fstore {

// False if `position` is not in the log of `snapshot`. After an accepted loss, a node replaces the lost end of its log
// by a checkpoint, so this can hold for the position of an earlier snapshot.
inline bool has_position(const Snapshot& snapshot, Position position) {
  return position <= snapshot.point.position && snapshot.position_gaps->find_gap(position) == nullptr;
}

// The points of the checkpoints that this node has adopted, and the changes of table names since the oldest. With them
// a read of the history starts close to its cursor, and needs no catalog. The kept checkpoints are up to an hour apart.
//
// It takes at most a few MiB, and usually about 100 KiB.
class AdoptedCheckpoints {
 public:
  // It forgets everything if `snapshot` has adopted schema changes that no earlier call has seen, or lacks the previous
  // snapshot.
  void record_snapshot(const Snapshot& snapshot);
  // Returns the newest point that is not after `position`, or null.
  [[nodiscard]] const LogPoint* find_point(Position position) const;
  // `snapshot` is the last recorded one, and `point` is from find_point().
  [[nodiscard]] TableNamesById restore_names(const Snapshot& snapshot, const LogPoint& point) const;

 private:
  struct NameChange {
    uint64_t schema_epoch = 0;  // After the change.
    TableId table = kNoTable;
    std::string previous_name;  // Empty if the table did not exist.
  };

  void record_name_changes(const Snapshot& snapshot);
  void add_point(const LogPoint& point);

  std::vector<LogPoint> points_;  // Oldest first.
  // All changes after `start_epoch_` and up to `end_epoch_`, oldest first.
  std::deque<NameChange> changes_;
  uint64_t start_epoch_ = 0;
  uint64_t end_epoch_ = 0;
  Position end_position_ = 0;
};

}  // namespace fstore
