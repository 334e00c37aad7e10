#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "runtime/base/bytes.h"

namespace fstore {

// Finds the connections of one loop that cause far more work than the others, so that the loop can serve them last.
// It compares them over windows of a fixed amount of work, and so needs neither a clock nor a pass over connections.
class LoadMeter {
 public:
  struct Share {
    uint64_t window_index = 0;
    size_t work_bytes = 0;
    bool is_heavy = false;
  };

  void record_transfer(Share& share, size_t received_bytes, size_t sent_bytes) {
    if (share.window_index != window_index_) {
      // Heavy from twice the mean, and until 1.25 times the mean, since serving it last may reduce its share.
      const size_t limit = std::max(kMinHeavyBytes, previous_mean_bytes_ * (share.is_heavy ? 5 : 8) / 4);
      share = {window_index_, 0, share.window_index + 1 == window_index_ && share.work_bytes > limit};
      ++active_count_;
    }
    const size_t work_bytes = kReceivedByteWeight * received_bytes + sent_bytes;
    share.work_bytes += work_bytes;
    window_bytes_ += work_bytes;
    if (window_bytes_ < kWindowBytes) return;
    previous_mean_bytes_ = window_bytes_ / active_count_;
    window_bytes_ = 0;
    active_count_ = 0;
    ++window_index_;
  }

 private:
  // A get of 64 bytes takes about as long as sending 2 KiB.
  static constexpr size_t kReceivedByteWeight = 32;
  static constexpr size_t kWindowBytes = 16 * kMiB;
  // Among thousands of connections, twice the mean is a few requests, which happens by chance.
  static constexpr size_t kMinHeavyBytes = kWindowBytes / 128;

  uint64_t window_index_ = 1;
  size_t window_bytes_ = 0;
  size_t active_count_ = 0;
  size_t previous_mean_bytes_ = 0;
};

}  // namespace fstore
