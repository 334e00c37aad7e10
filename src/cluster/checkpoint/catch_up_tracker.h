#pragma once

#include "runtime/base/executor.h"

namespace fstore {

// Tracks whether the checkpoints are *catching up*: storing the rows that have accumulated before this term, or during
// a store outage. That lasts while each checkpoint is late, but faster than the previous one. Checkpoints that are
// slow because of the load alone thus never count.
class CatchUpTracker {
 public:
  CatchUpTracker(Duration checkpoint_interval, TimePoint now)
      : max_period_(checkpoint_interval + checkpoint_interval / 2), checkpoint_time_(now) {}

  [[nodiscard]] bool is_catching_up() const { return last_period_ > max_period_; }
  void note_outage() { last_period_ = Duration::max(); }
  // For a checkpoint with log, whose pages are durable.
  void note_checkpoint(TimePoint now) {
    const Duration period = now - std::exchange(checkpoint_time_, now);
    last_period_ = is_catching_up() && period < last_period_ ? period : Duration();
  }

 private:
  Duration max_period_;
  TimePoint checkpoint_time_;
  Duration last_period_ = Duration::max();
};

}  // namespace fstore
