#pragma once

#include "runtime/base/signal.h"

namespace fstore {

// Exponentially growing pauses between the attempts of one operation. Each varies by up to half, so that nodes
// that fail together do not retry together.
class Backoff {
 public:
  Backoff() = default;
  Backoff(Duration initial_delay, Duration max_delay) : initial_delay_(initial_delay), max_delay_(max_delay) {}

  // The jitter is a function of `now`, which keeps a simulation deterministic.
  Duration take_delay(TimePoint now);
  // That of the next take_delay(), without its jitter.
  [[nodiscard]] Duration get_mean_delay() const { return delay_; }
  Signal::Awaiter sleep() { return sleep_for(take_delay(get_current_time())); }
  void reset() { delay_ = initial_delay_; }

 private:
  Duration initial_delay_ = 10ms;
  Duration max_delay_ = 500ms;
  Duration delay_ = initial_delay_;
};

}  // namespace fstore
