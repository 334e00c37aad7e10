#include "runtime/metrics/metric.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <limits>

namespace fstore {
namespace {

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

prometheus::MetricType get_metric_type(const Metric& metric) {
  if (std::holds_alternative<HistogramCounts>(metric.value)) return prometheus::MetricType::Histogram;
  return metric.name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
}

prometheus::ClientMetric convert_metric(const Metric& metric) {
  prometheus::ClientMetric series;
  for (const auto& [name, value] : metric.labels) series.label.push_back({name, value});
  if (const auto* number = std::get_if<double>(&metric.value)) {
    series.counter.value = series.gauge.value = *number;
    return series;
  }
  const auto& counts = std::get<HistogramCounts>(metric.value);
  series.histogram.sample_sum = to_seconds(counts.sum);
  for (size_t index = 0; index < kBucketCount; ++index) {
    series.histogram.sample_count += counts.bucket_counts[index];
    series.histogram.bucket.push_back({series.histogram.sample_count, index < kBucketBounds.size()
                                                                          ? to_seconds(kBucketBounds[index])
                                                                          : std::numeric_limits<double>::infinity()});
  }
  return series;
}

}  // namespace

std::string format_metrics(std::span<const Metric> metrics) {
  std::vector<prometheus::MetricFamily> families;
  for (const Metric& metric : metrics) {
    if (families.empty() || families.back().name != metric.name) {
      families.push_back({metric.name, std::string(metric.help), get_metric_type(metric)});
    }
    families.back().metric.push_back(convert_metric(metric));
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace fstore
