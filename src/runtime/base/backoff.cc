#include "runtime/base/backoff.h"

#include <algorithm>
#include <random>
#include <utility>

namespace fstore {

Duration Backoff::take_delay(TimePoint now) {
  const Duration delay = std::exchange(delay_, std::min(2 * delay_, max_delay_));
  std::mt19937_64 random(static_cast<uint64_t>(now.time_since_epoch().count()));
  return Duration(std::uniform_int_distribution(delay.count() / 2, delay.count() * 3 / 2)(random));
}

}  // namespace fstore
