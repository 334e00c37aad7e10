#include <gmock/gmock.h>

#include "runtime/metrics/metric.h"

namespace fstore {
namespace {

using testing::HasSubstr;

TEST(DurationHistogram, BoundsAreInclusive) {
  DurationHistogram histogram;
  for (const Duration duration : std::initializer_list<Duration>{0ns, 5us, 5001ns, 1ms, 1h}) {
    histogram.record_duration(duration);
  }
  EXPECT_EQ(format_histogram(histogram.get_counts()), "count=5,sum_us=3600001010,le_5=2,le_10=1,le_1000=1,le_inf=1");
}

TEST(DurationHistogram, PercentilesOfAnInterval) {
  DurationHistogram histogram;
  EXPECT_EQ(histogram.get_counts().get_percentile_bound(99), std::nullopt);
  histogram.record_duration(1h, 1000);
  const HistogramCounts earlier = histogram.get_counts();
  EXPECT_EQ(earlier.get_percentile_bound(1), Duration::max());
  histogram.record_duration(30us, 99);
  histogram.record_duration(3ms);
  HistogramCounts interval = histogram.get_counts();
  interval -= earlier;
  EXPECT_EQ(interval.get_percentile_bound(99), 50us);
  EXPECT_EQ(interval.get_percentile_bound(99.1), 5ms);
}

TEST(DurationHistogram, TextRoundTrip) {
  DurationHistogram histogram;
  for (Duration duration = 1us; duration < 1h; duration *= 2) histogram.record_duration(duration, 3);
  EXPECT_EQ(parse_histogram(format_histogram(histogram.get_counts())), histogram.get_counts());
  for (const char* text : {"", "count=x", "count=2,le_5=1", "count=1,le_7=1"})
    EXPECT_FALSE(parse_histogram(text)) << text;
}

TEST(Metrics, HistogramsAreCumulativeAndLabelsAreEscaped) {
  DurationHistogram histogram;
  histogram.record_duration(1ms);
  histogram.record_duration(2s);
  const std::vector<Metric> metrics = {{"a_total", "Help.", 1.0, {{"code", "x\"\n"}}},
                                       {"a_total", "Help.", 9007199254740991.0, {{"code", "y"}}},
                                       {"b_seconds", "Help.", histogram.get_counts()}};
  const std::string text = format_metrics(metrics);
  EXPECT_THAT(text, HasSubstr("# TYPE a_total counter\na_total{code=\"x\\\"\\n\"} 1\n"
                              "a_total{code=\"y\"} 9007199254740991\n"));
  for (const char* line : {"b_seconds_bucket{le=\"0.001\"} 1\n", "b_seconds_bucket{le=\"2.5\"} 2\n",
                           "b_seconds_bucket{le=\"+Inf\"} 2\n", "b_seconds_count 2\n", "b_seconds_sum 2.001\n"}) {
    EXPECT_THAT(text, HasSubstr(line));
  }
}

}  // namespace
}  // namespace fstore
