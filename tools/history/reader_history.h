// Checks the reads of a generator on another machine against the history of the one that sent all writes.
#pragma once

#include <optional>
#include <string>

#include "runtime/base/result.h"
#include "tools/history/checker.h"

namespace fstore::history {

// Relates another machine's clock to the writer's, by causality alone: an answer at a write's position was received
// after that write was sent.
class ClockAligner {
 public:
  // Called with each event of the writer's history.
  void add_writer_event(const Event& event);
  void add_answer(const Read& read);
  // Added to a time of the answers' clock, it gives a time of the writer's clock that is never too late, so a
  // staleness check is never too strict. Absent if no answer is at a write's position. Clears the answers.
  std::optional<Duration> take_offset();

 private:
  absl::flat_hash_map<Position, TimePoint> send_times_;
  std::optional<Duration> offset_;
};

// `checker` has the writer's complete history, and `aligner` has seen it.
Status check_reader_history(const std::string& path, ClockAligner& aligner, Checker& checker);

}  // namespace fstore::history
