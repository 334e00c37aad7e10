#pragma once

#include <array>
#include <optional>

#include "runtime/base/executor.h"

namespace fstore {

// Decides when a slow request is duplicated: past the 95th percentile of recent latencies, and for at most a tenth of
// the requests, so that hedging cannot overload a store that is slow as a whole.
class HedgingPolicy {
 public:
  // Below `min_delay`, a slow response is scheduling noise that a second request would share.
  explicit HedgingPolicy(Duration min_delay = 2ms) : min_delay_(min_delay) {}

  void record_latency(Duration latency);
  // Absent until enough latencies are recorded.
  [[nodiscard]] std::optional<Duration> get_delay() const { return delay_; }
  // Returns false if the budget is exhausted.
  bool try_acquire_hedge();

 private:
  Duration min_delay_;
  std::array<Duration, 256> latencies_{};  // A ring buffer.
  size_t latency_count_ = 0;
  std::optional<Duration> delay_;
  size_t token_count_ = 0;  // A token bucket that limits the share of hedged requests.
};

}  // namespace fstore
