#pragma once

#include <algorithm>
#include <array>

#include "runtime/base/bytes.h"
#include "runtime/base/executor.h"

namespace fstore {

// Says when the transfer of a pack is later than usual. It uses the median of recent transfers, so a slow minority
// does not lengthen the timeout, while a slow store or a slow link of the receiver does.
class TransferTimer {
 public:
  // Also for a transfer that has timed out.
  void record_transfer(uint64_t byte_count, Duration duration) {
    times_per_byte_[transfer_count_++ % times_per_byte_.size()] = duration / get_charged_bytes(byte_count);
    std::array sorted = times_per_byte_;
    std::ranges::nth_element(sorted, sorted.begin() + sorted.size() / 2);
    median_ = sorted[sorted.size() / 2];
  }
  [[nodiscard]] Duration get_timeout(uint64_t byte_count, Duration min_timeout) const {
    return std::max(min_timeout,
                    std::chrono::round<Duration>(kTimeoutFactor * get_charged_bytes(byte_count) * median_));
  }

 private:
  using TimePerByte = std::chrono::duration<double, std::nano>;
  static constexpr double kTimeoutFactor = 4;

  // A request's latency counts as 1 MiB.
  static double get_charged_bytes(uint64_t byte_count) { return static_cast<double>(byte_count + kMiB); }

  std::array<TimePerByte, 31> times_per_byte_{};  // A ring buffer.
  size_t transfer_count_ = 0;
  TimePerByte median_{};
};

}  // namespace fstore
