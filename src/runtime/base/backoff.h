#pragma once

#include <algorithm>
#include <utility>

#include "runtime/base/signal.h"

namespace fstore {

// Exponentially growing pauses between the attempts of one operation.
class Backoff {
 public:
  Signal::Awaiter sleep() { return sleep_for(std::exchange(delay_, std::min<Duration>(2 * delay_, kMaximumDelay))); }
  void reset() { delay_ = kInitialDelay; }

 private:
  static constexpr Duration kInitialDelay = 10ms;
  static constexpr Duration kMaximumDelay = 500ms;
  Duration delay_ = kInitialDelay;
};

}  // namespace fstore
