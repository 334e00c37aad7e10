#include <gtest/gtest.h>

#include "tools/load_generator/dataset.h"
#include "tools/load_generator/histogram.h"
#include "tools/load_generator/reader.h"

namespace fstore::bench {
namespace {

TEST(RandomTest, ZipfRanksHaveTheExactDistribution) {
  constexpr int kSampleCount = 200'000;
  for (const double exponent : {0.0, 0.99, 1.0, 2.0}) {
    Random random(1, 0);
    std::vector<double> counts(10);
    for (int sample = 0; sample < kSampleCount; ++sample) ++counts.at(random.draw_zipf_rank(counts.size(), exponent));
    double total_weight = 0;
    for (size_t rank = 1; rank <= counts.size(); ++rank) total_weight += std::pow(rank, -exponent);
    for (size_t rank = 1; rank <= counts.size(); ++rank) {
      EXPECT_NEAR(counts[rank - 1] / kSampleCount, std::pow(rank, -exponent) / total_weight, 0.004) << exponent;
    }
  }
}

TEST(HistogramTest, PercentilesAreUpperBoundsWithinOnePercent) {
  Histogram histogram;
  EXPECT_EQ(histogram.get_percentile(99), 0s);
  for (int sample = 1; sample <= 1000; ++sample) histogram.record_duration(sample * 1ms);
  EXPECT_GE(histogram.get_percentile(50), 500ms);
  EXPECT_LE(histogram.get_percentile(50), 505ms);
  EXPECT_EQ(histogram.get_percentile(100), 1000ms);
}

TEST(DatasetTest, PermanentMerchantsHoldTheRequestedDataSize) {
  const Options options;
  const Dataset dataset(options);
  EXPECT_EQ(dataset.get_table_count() - (dataset.get_absent_merchant_count() * kTablesPerMerchant), 16'000);
  double row_count = 0;
  for (TableNumber table = 0; table < dataset.get_table_count(); ++table) {
    if (std::ranges::count(dataset.get_churning_merchants(), table / kTablesPerMerchant) > 0) continue;
    row_count += dataset.get_initial_row_count(table);
  }
  EXPECT_NEAR(row_count * 550 / static_cast<double>(options.data_size), 1.005, 0.005);
}

TEST(ReadStreamTest, EveryFollowerGetsItsSessionsAndRateForAnyThreadCount) {
  for (uint32_t thread_count = 1; thread_count <= 13; ++thread_count) {
    const Options options{.followers = {"a", "b", "c", "d"}, .thread_count = thread_count, .roaming_session_count = 0};
    std::vector<ReadStream> totals(options.get_node_count());
    const auto threads = assign_read_streams(options);
    EXPECT_EQ(threads.size(), thread_count);
    for (const std::vector<ReadStream>& streams : threads) {
      for (const ReadStream& stream : streams) {
        totals[stream.node].session_count += stream.session_count;
        totals[stream.node].rate += stream.rate;
      }
    }
    for (const ReadStream& total : std::span(totals).subspan(1)) {
      EXPECT_EQ(total.session_count, options.session_count);
      EXPECT_NEAR(total.rate, options.read_rate, 1e-6);
    }
  }
}

}  // namespace
}  // namespace fstore::bench
