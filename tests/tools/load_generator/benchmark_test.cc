#include "tools/load_generator/benchmark.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/json/value.hpp>
#include <filesystem>

#include "tools/history/history_file.h"
#include "tools/load_generator/mock_cluster.h"

namespace fstore::bench {
namespace {

using history::Check;
using testing::HasSubstr;
using Fault = MockCluster::Fault;

const std::atomic<bool> kNotInterrupted = false;

Options make_small_options(const MockCluster& cluster) {
  return {.primary = cluster.get_address(0),
          .followers = {cluster.get_address(1)},
          .duration = 1s,
          .warmup = 0s,
          .seed = 1,
          .read_timeout = 60s,
          .write_timeout = 60s,
          .merchant_count = 20,
          .data_size = 256 * kKiB,
          .read_rate = 1000,
          .session_count = 4,
          .list_percent = 2,
          .latest_percent = 5,
          .write_rate = 1000,
          .write_connection_count = 2,
          .delete_percent = 10,
          .transaction_percent = 10,
          .shows_progress = false};
}

Report run_to_completion(const Options& options) {
  Result<Report> report = run_benchmark(options, kNotInterrupted);
  EXPECT_TRUE(report) << report.error().message;
  return std::move(report).value();
}

double get_figure(const Report& report, std::string_view group, std::string_view name) {
  return report.statistics.at(group).at(name).to_number<double>();
}

TEST(BenchmarkTest, ChecksEveryAnswerOnFreshReloadedAndReusedData) {
  const MockCluster cluster(Fault::kNone);
  Options options = make_small_options(cluster);
  options.roaming_session_count = 0;
  for (const bool skips_load : {false, false, true}) {
    options.skips_load = skips_load;
    ++options.seed;
    const Report report = run_to_completion(options);
    ASSERT_TRUE(report.has_passed()) << format_report_as_table(report);
    EXPECT_NEAR(get_figure(report, "reads", "count"), 1000, 150);
    EXPECT_EQ(report.verdict->get_result(Check::kSnapshotConsistency).checked_count,
              get_figure(report, "reads", "count"));
    EXPECT_GT(report.verdict->get_result(Check::kDurability).checked_count, 0);
    EXPECT_GT(get_figure(report, "schema_changes", "count"), 0);
  }
}

TEST(BenchmarkTest, ChecksEveryAnswerOnJsonRows) {
  const MockCluster cluster(Fault::kNone);
  Options options = make_small_options(cluster);
  options.value_format = ValueFormat::kJson;
  const Report report = run_to_completion(options);
  ASSERT_TRUE(report.has_passed()) << format_report_as_table(report);
  EXPECT_GT(report.verdict->get_result(Check::kSnapshotConsistency).checked_count, 0);

  options.min_value_size = 63;
  EXPECT_THAT(run_benchmark(options, kNotInterrupted).error().message, HasSubstr("--min-value-size of at least 64"));
}

TEST(BenchmarkTest, FollowsFailoversAndGetsTheSameVerdictOffline) {
  const MockCluster cluster(Fault::kFailover);
  Options options = make_small_options(cluster);
  options.history_path = testing::TempDir() + "fstore_bench_history_" + std::to_string(getpid());
  const Report report = run_to_completion(options);
  EXPECT_TRUE(report.has_passed()) << format_report_as_table(report);
  EXPECT_GT(report.verdict->indeterminate_write_count, 0);

  history::Checker checker;
  EXPECT_TRUE(history::read_history_file(options.history_path,
                                         [&](history::Event&& event) { checker.add_event(std::move(event)); }));
  checker.finish_history();
  EXPECT_EQ(format_verdict(checker.get_verdict()), format_verdict(*report.verdict));
  std::filesystem::remove(options.history_path);
}

TEST(BenchmarkTest, FailsWhenAnAcknowledgedWriteIsLost) {
  const MockCluster cluster(Fault::kLostWrite);
  const Report report = run_to_completion(make_small_options(cluster));
  EXPECT_FALSE(report.has_passed());
  EXPECT_GT(report.verdict->get_result(Check::kDurability).violation_count, 0);
  EXPECT_THAT(format_report_as_json(report), HasSubstr("\"passed\":false"));
}

TEST(BenchmarkTest, CountsARefusalAsATimeout) {
  const MockCluster cluster(Fault::kRefusedReads);
  const Report report = run_to_completion(make_small_options(cluster));
  EXPECT_GT(get_figure(report, "reads", "failed"), 0);
  EXPECT_GE(get_figure(report, "reads", "p99_ms"), 60'000);
  EXPECT_THAT(format_report_as_table(report), HasSubstr("UNAVAILABLE="));
}

TEST(BenchmarkTest, ReportsTheBurstMerchantSeparately) {
  const MockCluster cluster(Fault::kNone);
  Options options = make_small_options(cluster);
  options.burst_read_factor = 2;
  options.burst_write_factor = 0.5;
  options.hot_set_period = 100ms;
  const Report report = run_to_completion(options);
  EXPECT_TRUE(report.has_passed()) << format_report_as_table(report);
  EXPECT_NEAR(get_figure(report, "reads", "count"), 1000, 150);
  EXPECT_NEAR(get_figure(report, "burst_reads", "count"), 2000, 250);
  EXPECT_NEAR(get_figure(report, "burst_writes", "count"), 500, 100);
}

TEST(BenchmarkTest, SendsWholePipelinesInAClosedLoop) {
  const MockCluster cluster(Fault::kNone);
  Options options = make_small_options(cluster);
  options.pipeline_depth = 16;
  const Report report = run_to_completion(options);
  EXPECT_TRUE(report.has_passed()) << format_report_as_table(report);
  EXPECT_EQ(std::fmod(get_figure(report, "reads", "count"), 16), 0);
}

TEST(BenchmarkTest, ChecksOnlyTheSessionsThatTheStrideSelects) {
  const MockCluster cluster(Fault::kNone);
  Options options = make_small_options(cluster);
  options.roaming_session_count = 0;
  options.check_stride = options.session_count;
  const Report report = run_to_completion(options);
  ASSERT_TRUE(report.has_passed()) << format_report_as_table(report);
  EXPECT_NEAR(static_cast<double>(report.verdict->get_result(Check::kSnapshotConsistency).checked_count),
              get_figure(report, "reads", "count") / options.check_stride, 1);
}

TEST(BenchmarkTest, RejectsScansOfAPeer) {
  const MockCluster cluster(Fault::kNone);
  Options options = make_small_options(cluster);
  options.peer = Peer::kValkey;
  const Result<Report> report = run_benchmark(options, kNotInterrupted);
  ASSERT_FALSE(report);
  EXPECT_THAT(report.error().message, HasSubstr("--peer needs --scan-percent"));
}

TEST(BenchmarkTest, RejectsReuseOfAnEmptyDatabase) {
  const MockCluster cluster(Fault::kNone);
  Options options = make_small_options(cluster);
  options.skips_load = true;
  const Result<Report> report = run_benchmark(options, kNotInterrupted);
  ASSERT_FALSE(report);
  EXPECT_THAT(report.error().message, HasSubstr("--skip-load found 0 tables"));
}

}  // namespace
}  // namespace fstore::bench
