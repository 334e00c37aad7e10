#include "runtime/metrics/duration_histogram.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <cmath>
#include <map>
#include <numeric>

namespace fstore {
namespace {

std::string get_bucket_name(size_t index) {
  return index < kBucketBounds.size() ? fmt::format("le_{}", kBucketBounds[index] / 1us) : "le_inf";
}

}  // namespace

HistogramCounts& HistogramCounts::operator+=(const HistogramCounts& other) {
  for (size_t index = 0; index < kBucketCount; ++index) bucket_counts[index] += other.bucket_counts[index];
  sum += other.sum;
  return *this;
}

HistogramCounts& HistogramCounts::operator-=(const HistogramCounts& earlier) {
  for (size_t index = 0; index < kBucketCount; ++index) bucket_counts[index] -= earlier.bucket_counts[index];
  sum -= earlier.sum;
  return *this;
}

uint64_t HistogramCounts::get_count() const { return std::reduce(bucket_counts.begin(), bucket_counts.end()); }

std::optional<Duration> HistogramCounts::get_percentile_bound(double percent) const {
  if (get_count() == 0) return std::nullopt;
  const auto rank = static_cast<uint64_t>(std::ceil(static_cast<double>(get_count()) * percent / 100));
  uint64_t count = 0;
  for (size_t index = 0; index < kBucketBounds.size(); ++index) {
    count += bucket_counts[index];
    if (count >= rank) return kBucketBounds[index];
  }
  return Duration::max();
}

std::string format_histogram(const HistogramCounts& counts) {
  std::string text = fmt::format("count={},sum_us={}", counts.get_count(), counts.sum / 1us);
  for (size_t index = 0; index < kBucketCount; ++index) {
    if (const uint64_t count = counts.bucket_counts[index])
      text += fmt::format(",{}={}", get_bucket_name(index), count);
  }
  return text;
}

std::optional<HistogramCounts> parse_histogram(std::string_view text) {
  std::map<std::string, uint64_t> values;
  for (const absl::string_view item : absl::StrSplit(std::string(text), ',')) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(item, absl::MaxSplits('=', 1));
    if (!absl::SimpleAtoi(parts.second, &values[parts.first])) return std::nullopt;
  }
  HistogramCounts counts{.sum = Duration(values["sum_us"] * 1000)};
  for (size_t index = 0; index < kBucketCount; ++index) counts.bucket_counts[index] = values[get_bucket_name(index)];
  return counts.get_count() == values["count"] ? std::optional(counts) : std::nullopt;
}

HistogramCounts DurationHistogram::get_counts() const {
  HistogramCounts counts{.sum = Duration(sum_ns_.load(std::memory_order_relaxed))};
  for (size_t index = 0; index < kBucketCount; ++index) {
    counts.bucket_counts[index] = bucket_counts_[index].load(std::memory_order_relaxed);
  }
  return counts;
}

}  // namespace fstore
