#include "admin/status/status_report.h"

#include <gmock/gmock.h>

#include <boost/json/serialize.hpp>

namespace fstore::monitoring {
namespace {

using testing::HasSubstr;

ClusterSample make_healthy_sample(int64_t time_ms) {
  const client::InfoFields common = {{"state", "serving"},
                                     {"database_id", "0000000000000007"},
                                     {"term", "2"},
                                     {"process_id", "9"},
                                     {"uptime_ms", std::to_string(time_ms)},
                                     {"reads_total", std::to_string(10 * time_ms)},
                                     {"reads_store_miss_total", std::to_string(time_ms)},
                                     {"reads_refused_unavailable_total", "0"},
                                     {"writes_failed_indeterminate_total", "0"}};
  client::InfoFields primary = {
      {"role", "primary"}, {"applied_position", "50"}, {"follower0", "connected=1,address=a:1"}};
  client::InfoFields follower = {{"role", "follower"}, {"applied_position", "42"}};
  primary.insert(common.begin(), common.end());
  follower.insert(common.begin(), common.end());
  const TimePoint time(time_ms * 1ms);
  return {Root{.database_id = 7, .term = 2, .primary_address = "p:1"},
          {{"p:1", {primary, time}}, {"a:1", {follower, time}}}};
}

TEST(StatusReport, RatesCoverTheInterval) {
  const boost::json::object report = report_status(make_healthy_sample(1000), make_healthy_sample(3000));
  EXPECT_EQ(report.at("health"), "healthy") << serialize(report);
  const boost::json::value& follower = report.at("nodes").at(1);
  EXPECT_EQ(follower.at("lag_positions"), 8);
  EXPECT_EQ(follower.at("reads_per_second"), 10000.0);
  EXPECT_EQ(follower.at("hit_percent"), 90.0);
}

TEST(StatusReport, ShowsTheProgressOfAFill) {
  ClusterSample previous = make_healthy_sample(1000);
  ClusterSample current = make_healthy_sample(3000);
  previous.nodes.at("a:1").info->emplace("peer_bytes_read_total", "1000");
  current.nodes.at("a:1").info->insert({{"warm", "0"},
                                        {"ready", "0"},
                                        {"cache_members", "2"},
                                        {"cache_coverage_percent", "70"},
                                        {"fill_percent", "40"},
                                        {"fill_remaining_ms", "9000"},
                                        {"peer_bytes_read_total", "5000"}});
  current.nodes.at("p:1").info->insert({{"cache_members", "0"}, {"cache_coverage_percent", "0"}});
  const boost::json::object report = report_status(previous, current);
  EXPECT_TRUE(report.at("nodes").at(0).at("coverage_percent").is_null());
  const boost::json::value& follower = report.at("nodes").at(1);
  EXPECT_EQ(follower.at("state"), "prewarming");
  EXPECT_EQ(follower.at("coverage_percent"), 70);
  EXPECT_EQ(follower.at("fill_percent"), 40);
  EXPECT_EQ(follower.at("fill_remaining_ms"), 9000);
  EXPECT_EQ(follower.at("peer_bytes_per_second"), 2000.0);
}

TEST(StatusReport, RestartedNodeHasNoRates) {
  const boost::json::object report = report_status(make_healthy_sample(3000), make_healthy_sample(1000));
  EXPECT_TRUE(report.at("nodes").at(1).at("reads_per_second").is_null());
}

TEST(StatusReport, EachProblemDegradesTheCluster) {
  struct Case {
    std::string address, field, value, problem;
  };
  for (const Case& test :
       std::initializer_list<Case>{{"a:1", "state", "recovering", "a:1 is recovering"},
                                   {"a:1", "warm", "0", "a:1 is filling"},
                                   {"a:1", "draining", "1", "a:1 is draining"},
                                   {"a:1", "database_id", "0000000000000008", "another database"},
                                   {"a:1", "role", "primary", "earlier term"},
                                   {"a:1", "staleness_ms", "2001", "2001 ms ago"},
                                   {"a:1", "adoption_backlog", "11", "11 checkpoints behind"},
                                   {"a:1", "reads_refused_unavailable_total", "1", "refuses reads"},
                                   {"a:1", "last_store_error", "\x1b[2J", R"(\\x1b[2J)"},
                                   {"p:1", "follower0", "connected=0,address=a:1", "a:1 does not receive the log"},
                                   {"p:1", "checkpoints_behind", "1", "behind its log"},
                                   {"p:1", "writes_failed_indeterminate_total", "1", "writes fail on p:1"}}) {
    ClusterSample sample = make_healthy_sample(2000);
    (*sample.nodes.at(test.address).info)[test.field] = test.value;
    const boost::json::object report = report_status(make_healthy_sample(1000), sample);
    EXPECT_EQ(report.at("health"), "degraded") << test.field;
    EXPECT_EQ(report.at("problems").as_array().size(), 1) << serialize(report);
    EXPECT_THAT(serialize(report.at("problems")), HasSubstr(test.problem));
  }
}

}  // namespace
}  // namespace fstore::monitoring
