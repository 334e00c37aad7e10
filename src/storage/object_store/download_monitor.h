#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/base/bytes.h"
#include "runtime/base/executor.h"

namespace fstore {

// Detects a congested path from the rate of large response bodies. Unlike a request's latency, that rate does not
// depend on the store's time to the first byte. A path that has always been slow is not congested, and needs its
// parallel connections. Not thread-safe.
class DownloadMonitor {
 public:
  // `duration` counts from the first byte of the response.
  void record_download(uint64_t byte_count, Duration duration) {
    if (byte_count >= kMinSampleBytes) best_rate_ = std::max(best_rate_, compute_rate(byte_count, duration));
  }

  // Also for an unfinished body.
  [[nodiscard]] bool is_slow(uint64_t byte_count, Duration duration) const {
    return duration > kGracePeriod &&
           compute_rate(byte_count, duration - kGracePeriod) < std::min(best_rate_ / kSlowdownFactor, kSufficientRate);
  }

 private:
  static constexpr uint64_t kMinSampleBytes = 256 * kKiB;
  // Longer than a retransmission timeout, so that one lost packet does not count.
  static constexpr Duration kGracePeriod = 250ms;
  static constexpr double kSlowdownFactor = 4;
  static constexpr double kSufficientRate = 8 * kMiB;

  // In bytes per second.
  static double compute_rate(uint64_t byte_count, Duration duration) {
    return static_cast<double>(byte_count) / std::chrono::duration<double>(std::max<Duration>(duration, 1us)).count();
  }

  double best_rate_ = 0;
};

}  // namespace fstore
