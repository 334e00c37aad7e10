#pragma once

#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace fstore {

// Spreads the writes of new packs evenly until a deadline, one pack after the other. Written in a burst, they would
// exhaust the throughput limit of a cloud volume, and reads would then wait behind each write. Used on one executor.
class WriteSpreader {
 public:
  // When one pack is written.
  struct Period {
    TimePoint start_time;
    Duration duration{};
  };

  // Applies to later reservations. A `deadline` in the past also makes the reserved writes due at once.
  void set_deadline(TimePoint deadline);
  // `later_bytes` are those of the packs that will reserve a period before the same deadline.
  Period reserve_period(uint64_t byte_count, uint64_t later_bytes);
  // Resumes once the byte at `offset` of a pack of `byte_count` bytes is due, and returns how many are due from there.
  // After a late wakeup that is more than one request, so the rate does not depend on the executor's latency.
  Task<uint64_t> wait_for_due_bytes(Period period, uint64_t byte_count, uint64_t offset);

 private:
  TimePoint deadline_ = kDistantPast;
  TimePoint next_start_time_ = kDistantPast;
  Signal deadline_passed_;
};

}  // namespace fstore
