#pragma once

#include <absl/container/flat_hash_map.h>

#include <queue>
#include <span>

#include "tools/history/register.h"

namespace fstore::history {

// The position of a reply, and the time at which its client received it.
struct Observation {
  Position position = 0;
  TimePoint time;
};

// The positions at which the rows of committed ROW.PUTEX commands may have expired. Clients do not see the log time, so
// the replies narrow each range: a row expires at one position, after its own, and not before its time.
class ExpiryTracker {
 public:
  // Takes every committed write, since each one shows that time has passed.
  void add_committed_write(std::span<const Operation> operations, const WriteResult& result);
  // For reads whose times are from another clock.
  void ignore_read_times() { ignores_times_ = true; }

  [[nodiscard]] bool may_have_expired(const Version& version, Observation observation) const;
  // True if the row of the write at `write_position` has certainly expired at `position`.
  [[nodiscard]] bool has_expired(Position write_position, Position position) const;
  // Returns true if the expiry of the committed version explains `value`. Sets that version to nil if it has certainly
  // expired.
  bool observe_row(Candidates& candidates, ValueHash value, Observation observation);
  // Forgets the rows that have expired at `horizon`.
  void prune_expiries(Position horizon);

 private:
  struct Expiry {
    TimePoint earliest_time;
    Position last_live_position = 0;
    Position first_expired_position = kMaxPosition;
  };
  using Deadline = std::pair<TimePoint, Position>;  // The latest time, and the position of the write.

  absl::flat_hash_map<Position, Expiry> expiries_;  // By the position of the write.
  std::priority_queue<Deadline, std::vector<Deadline>, std::greater<>> deadlines_;
  bool ignores_times_ = false;
};

}  // namespace fstore::history
