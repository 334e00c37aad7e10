// The parts of the log between kept checkpoints, with an upper bound for their times. After a primary's clock went
// back, the time of a kept checkpoint is no such bound for the log before it.
#pragma once

#include <vector>

#include "storage/format/root.h"

namespace fstore {

struct HistoryInterval {
  LogPoint start;
  Position end_position = 0;
  uint64_t end_time_ms = 0;  // Of the kept checkpoint at `end_position`.
  uint64_t max_time_ms = 0;  // What the clock at `start` would have shown at `end_position`, at most.
};

// Oldest first. The last one ends at the newest checkpoint if that has a recorded time.
std::vector<HistoryInterval> list_history_intervals(const Root& root);

}  // namespace fstore
