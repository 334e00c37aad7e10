#pragma once

#include <optional>

#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"

namespace fstore {

// Estimates the clock against which the store checks signatures. The local wall clock can be wrong, and so can `Date`,
// which a proxy may set. Thread-safe. All `_ms` values are Unix times.
class StoreClockEstimator {
 public:
  // A response with this `Date` has arrived by `now`.
  void record_date(uint64_t date_ms, TimePoint now);
  // By `now`, the store has refused a request with this expiry as expired.
  void record_refusal(uint64_t expiry_time_ms, TimePoint now);
  // For the expiry of a request. Too high an estimate prolongs its lifetime, and too low a one gets it refused. It is
  // the lower of the two clocks, unless a refusal has shown that one to be behind. If both are, each refusal raises it.
  [[nodiscard]] uint64_t estimate_time_ms(uint64_t wall_time_ms, TimePoint now) const;

  // By `now`, the store has refused a signature of `signing_time_ms` as too far from its clock, with this `Date`.
  void record_skew_refusal(uint64_t signing_time_ms, std::optional<uint64_t> date_ms, TimePoint now);
  // For a signature in a header. It follows the `Date` of the last such refusal, if that explained the refusal, and
  // otherwise the wall clock.
  [[nodiscard]] uint64_t get_signing_time_ms(uint64_t wall_time_ms, TimePoint now) const;

 private:
  mutable Mutex mutex_;
  // An offset is the store's clock minus the monotonic clock.
  std::optional<int64_t> date_offset_ms_ ABSL_GUARDED_BY(mutex_);
  std::optional<int64_t> signing_offset_ms_ ABSL_GUARDED_BY(mutex_);
  int64_t min_offset_ms_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint min_offset_expiry_time_ ABSL_GUARDED_BY(mutex_) = kDistantPast;
};

}  // namespace fstore
