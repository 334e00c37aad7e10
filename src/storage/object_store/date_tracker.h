#pragma once

#include <optional>

#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"

namespace fstore {

// The store truncates its times to seconds.
inline constexpr uint64_t kStoreTimeResolutionMs = 1000;

// Inclusive bounds of a Unix time.
struct TimeRange {
  uint64_t min_ms = 0;
  uint64_t max_ms = 0;

  bool operator==(const TimeRange&) const = default;
};

// Bounds the store's clock by the `Date` headers of its responses. Thread-safe.
class DateTracker {
 public:
  // The store has read its clock between the two monotonic times.
  void record_date(uint64_t date_ms, TimePoint request_time, TimePoint response_time);
  // The range that all responses since the clock's last detected step allow. Responses at different fractions of a
  // second narrow it from a second to a round trip.
  [[nodiscard]] std::optional<TimeRange> find_range(TimePoint time) const;
  // An upper bound of the clock, without the forward steps since the first recorded response.
  [[nodiscard]] uint64_t get_max_time_ms(TimePoint time) const;

 private:
  // An offset is the store's clock minus the monotonic clock.
  struct Offsets {
    int64_t min_ms;
    int64_t max_ms;
    int64_t lowest_max_ms;
  };

  mutable Mutex mutex_;
  std::optional<Offsets> offsets_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
