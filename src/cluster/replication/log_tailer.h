#pragma once

#include "cluster/replication/replica.h"

namespace fstore {

// The proof that the log was applied to its end as of `time`.
struct LogEnd {
  TimePoint time;
  Position position = 0;
  LogSlot free_slot;
  Term root_term = 0;  // From a read of the root after `free_slot` was found empty.

  [[nodiscard]] Freshness get_freshness() const { return {{time, position}, {time, position}}; }
};

// Reads the log from the store, which needs no primary.
//
// A segment is committed once it and all earlier ones exist, so it is applied on sight. An empty slot or a seal may be
// an effect of garbage collection, so it ends the log only if a root read afterwards has a floor at or below it.
// Following a false seal is harmless: the slots behind it are empty and below the floor.
class LogTailer {
 public:
  explicit LogTailer(const Replica& replica) : replica_(replica) {}

  // Retries until it succeeds. Calls may overlap. Requires that a root has been seen.
  Task<LogEnd> catch_up();

 private:
  struct EmptySlot {
    LogSlot slot;
    TimePoint request_time;
  };

  Task<Result<LogEnd>> find_log_end();
  Task<Result<EmptySlot>> apply_segments(LogSlot slot);

  static constexpr size_t kMaxWindow = 64;

  Replica replica_;
  LogSlot last_free_slot_;      // Avoids rereading the seals before it.
  size_t window_ = kMaxWindow;  // Parallel requests; follows the number of segments found per call.
};

}  // namespace fstore
