#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/base/executor.h"

namespace fstore {

// The inclusive upper bounds of all buckets but the last, which has none.
inline constexpr std::array<Duration, 22> kBucketBounds = {5us, 10us,   20us, 50us, 100us, 250us, 500us, 1ms,
                                                           2ms, 5ms,    10ms, 25ms, 50ms,  100ms, 250ms, 500ms,
                                                           1s,  2500ms, 5s,   10s,  30s,   60s};
inline constexpr size_t kBucketCount = kBucketBounds.size() + 1;

inline size_t find_bucket_index(Duration duration) {
  return static_cast<size_t>(std::ranges::lower_bound(kBucketBounds, duration) - kBucketBounds.begin());
}

// The content of a DurationHistogram at one time.
struct HistogramCounts {
  std::array<uint64_t, kBucketCount> bucket_counts{};  // Not cumulative.
  Duration sum{};

  void add_duration(Duration duration) {
    ++bucket_counts[find_bucket_index(duration)];
    sum += duration;
  }
  HistogramCounts& operator+=(const HistogramCounts& other);
  // `earlier` was read from the same histogram.
  HistogramCounts& operator-=(const HistogramCounts& earlier);
  bool operator==(const HistogramCounts&) const = default;

  [[nodiscard]] uint64_t get_count() const;
  // Everything, if the histogram has started again since `earlier`.
  [[nodiscard]] HistogramCounts get_increase_since(const HistogramCounts& earlier) const {
    HistogramCounts increase = *this;
    return std::ranges::equal(bucket_counts, earlier.bucket_counts, std::greater_equal()) ? increase -= earlier
                                                                                          : increase;
  }
  // The upper bound of the bucket that holds the percentile, Duration::max() for the last bucket, or nothing if the
  // histogram is empty.
  [[nodiscard]] std::optional<Duration> get_percentile_bound(double percent) const;
};

// Returns "count=N,sum_us=N", then ",le_BOUND=N" for each non-empty bucket. BOUND is in microseconds, or "inf".
std::string format_histogram(const HistogramCounts& counts);
// The inverse, with the sum rounded down to microseconds.
std::optional<HistogramCounts> parse_histogram(std::string_view text);

// One thread at a time records, without a lock or a locked instruction; any thread reads.
class DurationHistogram {
 public:
  // `weight` is the number of events that this sample represents.
  void record_duration(Duration duration, uint64_t weight = 1) {
    add_to_counter(bucket_counts_[find_bucket_index(duration)], weight);
    add_to_counter(sum_ns_, weight * static_cast<uint64_t>(duration.count()));
  }
  [[nodiscard]] HistogramCounts get_counts() const;

 private:
  static void add_to_counter(std::atomic<uint64_t>& counter, uint64_t increment) {
    counter.store(counter.load(std::memory_order_relaxed) + increment, std::memory_order_relaxed);
  }

  std::atomic<uint64_t> sum_ns_ = 0;
  std::array<std::atomic<uint64_t>, kBucketCount> bucket_counts_{};
};

// For events so short that reading the clock after each would slow them down. It times one in kInterval, and
// counts each of the following ones with that duration.
class SampledHistogram {
 public:
  // A prime, so that the samples do not always select the same request of a pipeline.
  static constexpr uint32_t kInterval = 17;

  // Called when an event that began at `start_time` has ended.
  void record_event(TimePoint start_time, const Executor& clock) {
    if (event_count_++ % kInterval == 0) sampled_duration_ = clock.get_time() - start_time;
    histogram_.record_duration(sampled_duration_);
  }
  [[nodiscard]] HistogramCounts get_counts() const { return histogram_.get_counts(); }

 private:
  uint64_t event_count_ = 0;
  Duration sampled_duration_{};
  DurationHistogram histogram_;
};

}  // namespace fstore
