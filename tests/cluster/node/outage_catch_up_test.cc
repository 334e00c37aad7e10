// A follower is behind when an outage of the store begins, and the database has log nodes.
#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

constexpr size_t kFollower = 2;
constexpr Duration kStoreLatency = 40ms;

class OutageCatchUpTest : public ClusterFixture {
 protected:
  void start_with_log_nodes() {
    options_.log_node_count = 3;
    start_cluster();
    std::vector<std::string> addresses;
    for (const SimulatedLogNode& node : get_cluster().get_log_nodes()) addresses.push_back(node.address);
    get_cluster().get_scheduler().run_task(get_cluster().get_executor(), get_cluster().set_log_nodes(addresses));
    wait_for_generation();
    for (SimulatedNode& node : get_cluster().get_nodes()) node.get_store().set_latency(kStoreLatency);
  }
  void wait_for_generation() {
    ASSERT_TRUE(run_until([&] {
      const Root root = read_stored_root();
      return root.generation.term == root.term && !root.generation.members.empty();
    }));
    run_for(1s);
  }
  void write_rows(Duration duration) {
    for (const TimePoint end_time = get_time() + duration; get_time() < end_time; run_for(50ms))
      put_row("key", std::to_string(++write_count_));
  }
  void start_outage(StoreFault fault) {
    for (SimulatedNode& node : get_cluster().get_nodes()) node.get_store().add_fault_rule({.fault = fault});
  }
  void end_outage() {
    for (size_t index = 0; index < options_.roles.size(); ++index) remove_faults(index);
    run_for(10s);
  }
  std::string read_latest() { return run_read(kFollower, {"ROW.GET", "t", "key", "LATEST"}); }
  [[nodiscard]] std::string get_last_value() const { return fmt::format("\"{}\"", write_count_); }

  size_t write_count_ = 0;
};

// The fault, how long the follower is paused, and how many store latencies pass until the outage.
class OutageDuringCatchUpTest : public OutageCatchUpTest,
                                public testing::WithParamInterface<std::tuple<StoreFault, Duration, int>> {};

TEST_P(OutageDuringCatchUpTest, PrimarySuppliesTheRestOfTheLog) {
  const auto [fault, pause, latency_count] = GetParam();
  start_with_log_nodes();
  get_cluster().isolate_node(kFollower);
  get_node(kFollower).pause();
  write_rows(pause);
  get_node(kFollower).resume();
  write_rows(latency_count * kStoreLatency);
  start_outage(fault);
  get_cluster().reconnect_node(kFollower);
  write_rows(3s);
  EXPECT_EQ(read_latest(), get_last_value());
}

INSTANTIATE_TEST_SUITE_P(All, OutageDuringCatchUpTest,
                         testing::Combine(testing::Values(StoreFault::kFailRequest, StoreFault::kHoldRequest),
                                          testing::Values(Duration(500ms), Duration(3s), Duration(15s)),
                                          testing::Values(0, 2, 4, 6, 9, 14, 30)));

TEST_F(OutageCatchUpTest, FollowerThatMissedATakeoverRefusesFreshReadsUntilTheOutageEnds) {
  start_with_log_nodes();
  get_node(kFollower).pause();
  write_rows(1s);
  get_node(0).crash();
  wait_for_takeover(1);
  wait_for_generation();
  start_outage(StoreFault::kFailRequest);
  get_node(kFollower).resume();
  write_rows(3s);
  EXPECT_EQ(read_latest(), "STALE");
  end_outage();
  EXPECT_EQ(read_latest(), get_last_value());
}

TEST_F(OutageCatchUpTest, FollowerWithAFullOverlayRefusesFreshReadsUntilTheOutageEnds) {
  options_.node.primary.overlay_limit_bytes = kMiB;
  start_with_log_nodes();
  inject_fault(kFollower, StoreOperation::kGet, "checkpoints/", StoreFault::kFailRequest);
  while (get_branch_count("log application paused for adoption") == 0) fill_table("t", 1000, 'a');
  wait_for_checkpoint();
  start_outage(StoreFault::kFailRequest);
  write_rows(3s);
  EXPECT_EQ(read_latest(), "STALE");
  end_outage();
  EXPECT_EQ(read_latest(), get_last_value());
}

}  // namespace
}  // namespace fstore::simulation
