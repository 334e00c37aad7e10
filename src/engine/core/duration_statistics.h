#pragma once

#include <deque>

#include "runtime/base/mutex.h"
#include "runtime/metrics/duration_histogram.h"

namespace fstore {

struct DurationSummary {
  uint64_t count = 0;
  Duration total{};
  Duration last{};
  Duration p99{};  // Of the last 1,024 durations.
  Duration max{};
  HistogramCounts histogram;
};

// The durations of a recurring operation. One thread records; any thread reads.
class DurationStatistics {
 public:
  void record_duration(Duration duration);
  [[nodiscard]] DurationSummary get_summary() const;

 private:
  mutable Mutex mutex_;
  DurationSummary summary_ ABSL_GUARDED_BY(mutex_);
  std::deque<Duration> recent_durations_;
};

}  // namespace fstore
