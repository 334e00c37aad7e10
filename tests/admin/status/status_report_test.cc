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
                                     {"newest_stored_format", "5"},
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

TEST(StatusReport, ShowsEachNodesLatencyAsItsPeersSeeIt) {
  ClusterSample previous = make_healthy_sample(1000);
  ClusterSample current = make_healthy_sample(3000);
  previous.nodes.at("p:1").info->emplace("peer0", "count=9,sum_us=9,le_1000000=9,address=a:1");
  current.nodes.at("p:1").info->insert({{"peer0", "count=1,sum_us=1,le_5000000=1,address=aa:1"},
                                        {"peer1", "count=12,sum_us=12,le_25000=3,le_1000000=9,address=a:1"},
                                        {"disk_read_duration", "count=1,sum_us=1,le_250=1"}});
  const boost::json::object report = report_status(previous, current);
  EXPECT_TRUE(report.at("nodes").at(0).at("as_peer_p99_us").is_null());
  EXPECT_EQ(report.at("nodes").at(0).at("disk_p99_us"), 250);
  EXPECT_EQ(report.at("nodes").at(1).at("as_peer_p99_us"), 25000);
}

TEST(StatusReport, SumsTheBusiestTenantsOverTheNodes) {
  ClusterSample sample = make_healthy_sample(1000);
  sample.nodes.at("p:1").info->insert({{"tenant_0", "name=a,reads=5.0"}, {"tenant_1", "name=b,reads=4.0"}});
  sample.nodes.at("a:1").info->insert({{"tenant_0", "name=c,reads=3.0"},
                                       {"tenant_1", "name=b,reads=2.5"},
                                       {"tenant_2", "name=d,reads=2.0"},
                                       {"tenant_3", "name=,reads=0.0,refusals=1.0"}});
  const boost::json::object report = report_status(sample, sample);
  std::vector<std::string> names;
  for (const auto& tenant : report.at("tenants").as_array()) names.emplace_back(tenant.at("name").as_string());
  EXPECT_THAT(names, testing::ElementsAre("b", "a", "c", ""));
  EXPECT_EQ(report.at("tenants").at(0).at("reads_per_second"), 6.5);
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
                                   {"a:1", "problem_store_failing", "\x1b[2J", R"(a:1: \\x1b[2J)"},
                                   {"p:1", "problem_writes_failing", "1 recent write", "p:1: 1 recent write"},
                                   {"a:1", "newest_stored_format", "4", "before 0.5.0"},
                                   {"p:1", "follower0", "connected=0,address=a:1", "a:1 does not receive the log"}}) {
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
