#pragma once

#include <algorithm>

#include "runtime/base/executor.h"

namespace fstore {

// A disk or peer counts as unresponsive once two checks at this interval have found no finished read. Checks are
// counted instead of time, so that a pause of this process is no failure.
inline constexpr Duration kStallCheckInterval = 100ms;
inline constexpr int kStallCheckCount = 2;

// The moving average of one disk's recent latencies.
class LatencyEstimator {
 public:
  void record_latency(Duration latency, TimePoint now) {
    average_ = is_current(now) ? average_ + (latency - average_) / kAverageWeight : latency;
    sample_time_ = now;
  }
  // Zero without a recent sample, so that the next read provides one.
  [[nodiscard]] Duration get_average(TimePoint now) const { return is_current(now) ? average_ : Duration::zero(); }
  [[nodiscard]] TimePoint get_sample_time() const { return sample_time_; }
  // A disk that stalls for long, as one with an exhausted quota of operations does, is thus avoided for long.
  [[nodiscard]] bool is_probe_due(TimePoint now) const {
    return now - sample_time_ >= std::max(kMinProbeInterval, average_);
  }

 private:
  // Two samples of ten times the usual latency make the average five times as high.
  static constexpr int kAverageWeight = 4;
  static constexpr Duration kMinProbeInterval = 10ms;
  static constexpr Duration kSampleLifetime = 1s;

  [[nodiscard]] bool is_current(TimePoint now) const { return now - sample_time_ < kSampleLifetime; }

  Duration average_{};
  TimePoint sample_time_ = kDistantPast;
};

}  // namespace fstore
