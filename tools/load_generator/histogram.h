#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <vector>

#include "runtime/base/executor.h"

namespace fstore::bench {

// Counts durations in buckets with a relative width below 1%.
class Histogram {
 public:
  void record_duration(Duration duration) {
    duration = std::max(duration, Duration::zero());
    const auto value = static_cast<uint64_t>(duration.count());
    const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - kPrecisionBits - 1);
    const size_t index = (static_cast<size_t>(shift) << kPrecisionBits) + (value >> shift);
    if (index >= bucket_counts_.size()) bucket_counts_.resize(index + 1);
    ++bucket_counts_[index];
    ++count_;
    max_ = std::max(max_, duration);
  }

  [[nodiscard]] uint64_t get_count() const { return count_; }
  [[nodiscard]] Duration get_max() const { return max_; }

  // Returns the upper end of the percentile's bucket, or zero if the histogram is empty.
  [[nodiscard]] Duration get_percentile(double percent) const {
    const auto rank = static_cast<uint64_t>(std::ceil(static_cast<double>(count_) * percent / 100));
    uint64_t count = 0;
    for (size_t index = 0; index < bucket_counts_.size(); ++index) {
      count += bucket_counts_[index];
      if (count < rank) continue;
      const size_t shift = std::max<size_t>(index >> kPrecisionBits, 1) - 1;
      return std::min(max_, Duration(((index - (shift << kPrecisionBits) + 1) << shift) - 1));
    }
    return max_;
  }

 private:
  static constexpr int kPrecisionBits = 7;

  std::vector<uint64_t> bucket_counts_;
  uint64_t count_ = 0;
  Duration max_{};
};

}  // namespace fstore::bench
