// Conversions that the parts of a status report share.
#pragma once

#include <boost/json/value.hpp>
#include <optional>

#include "runtime/metrics/duration_histogram.h"
#include "runtime/metrics/logging.h"

namespace fstore::monitoring {

template <typename T>
boost::json::value to_json(const std::optional<T>& value) {
  if constexpr (std::is_same_v<T, std::string>) {
    return value ? boost::json::value(escape_unprintable(*value)) : nullptr;
  } else {
    return value ? boost::json::value(*value) : nullptr;
  }
}

inline HistogramCounts subtract_histograms(std::string_view current_text, std::string_view previous_text) {
  const HistogramCounts previous = parse_histogram(previous_text).value_or(HistogramCounts());
  return parse_histogram(current_text).value_or(HistogramCounts()).get_increase_since(previous);
}

inline boost::json::value get_p99_us(const HistogramCounts& counts) {
  const std::optional<Duration> bound = counts.get_percentile_bound(99);
  return bound ? boost::json::value(std::min(*bound, kBucketBounds.back()) / 1us) : nullptr;
}

}  // namespace fstore::monitoring
