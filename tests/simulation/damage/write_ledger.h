#pragma once

#include <deque>

#include "simulation/cluster.h"
#include "simulation/verdict.h"

namespace fstore::simulation {

// Writes rows with unique keys, and checks reads against the acknowledgements alone, because a damaged store does not
// show which log was committed.
class WriteLedger {
 public:
  WriteLedger(Cluster& cluster, Verdict& verdict) : cluster_(cluster), verdict_(verdict) {}

  // Returns true if the node has acknowledged the row.
  Task<bool> write_row(size_t node_index);
  // Reads an acknowledged row with its token. Fails if the node refuses with another code than DIVERGED.
  Task<Status> check_row(size_t node_index, size_t row_index, bool is_latest = false, bool is_final = false);
  // Requires that the node has applied a write that follows every loss, so it must agree with the others about those.
  Task<Status> check_all_rows(size_t node_index);

  // Rows are indexed in the order of their acknowledgements.
  [[nodiscard]] size_t get_row_count() const { return rows_.size(); }
  // The rows so far whose position exceeds `position` may get DIVERGED from now on.
  void allow_loss_after(Position position);
  // While the store hides the end of the log, a node that has no evidence of that can serve LATEST from an old state.
  void allow_stale_reads_until(TimePoint time) { stale_end_time_ = time; }
  [[nodiscard]] Position get_highest_position() const { return find_position_before(kNoDeadline); }
  // The highest position that was acknowledged before `time`.
  [[nodiscard]] Position find_position_before(TimePoint time) const;

 private:
  struct AcknowledgedRow {
    std::string key;
    Position position = 0;
    TimePoint time;
    bool may_be_lost = false;
    bool is_lost = false;  // A node has answered DIVERGED.
  };

  Task<Response> send_command(size_t node_index, CommandLine command);

  Cluster& cluster_;
  Verdict& verdict_;
  std::deque<AcknowledgedRow> rows_;
  uint64_t sent_count_ = 0;
  TimePoint stale_end_time_ = kDistantPast;
};

}  // namespace fstore::simulation
