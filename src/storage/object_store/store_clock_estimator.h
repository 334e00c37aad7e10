#pragma once

#include <optional>

#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"

namespace fstore {

// Estimates the clock against which the store checks the expiry of a request. Too high an estimate prolongs a request's
// lifetime, and too low a one gets it refused. Thread-safe. All `_ms` values are Unix times.
//
// The local wall clock can be wrong, and so can `Date`, which a proxy may set. The estimate is the lower of the two,
// unless a refusal has shown that one to be behind. If both are, each refusal raises the estimate.
class StoreClockEstimator {
 public:
  // A response with this `Date` has arrived by `now`.
  void record_date(uint64_t date_ms, TimePoint now);
  // By `now`, the store has refused a request with this expiry as expired.
  void record_refusal(uint64_t expiry_time_ms, TimePoint now);
  [[nodiscard]] uint64_t estimate_time_ms(uint64_t wall_time_ms, TimePoint now) const;

 private:
  mutable Mutex mutex_;
  // An offset is the store's clock minus the monotonic clock.
  std::optional<int64_t> date_offset_ms_ ABSL_GUARDED_BY(mutex_);
  int64_t min_offset_ms_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint min_offset_expiry_time_ ABSL_GUARDED_BY(mutex_) = kDistantPast;
};

}  // namespace fstore
