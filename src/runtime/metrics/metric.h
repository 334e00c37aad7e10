#pragma once

#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "runtime/metrics/duration_histogram.h"

namespace fstore {

// One time series. A number is a counter if the name ends in "_total", and otherwise a gauge.
struct Metric {
  std::string name;
  std::string_view help;
  std::variant<double, HistogramCounts> value;
  std::vector<std::pair<std::string, std::string>> labels;
};

inline constexpr std::string_view kPrometheusContentType = "text/plain; version=0.0.4; charset=utf-8";

// Returns the Prometheus text format. Metrics of the same name are adjacent in `metrics`.
std::string format_metrics(std::span<const Metric> metrics);

}  // namespace fstore
