// The store loses the last segments of the log, which a running node has applied.
#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

class LostTailTest : public ClusterFixture {
 protected:
  LostTailTest() {
    options_.node.primary.checkpoint.interval = 1h;
    options_.roles = {StartupRole::kPrimary, StartupRole::kFollower, StartupRole::kFollower};
  }

  // Node 1 is paused and lacks the rows, and node 2 has them. The primary crashes, and its last segments are deleted.
  void lose_rows(size_t row_count) {
    run_for(1s);  // The object `nodes` lists the followers.
    get_node(1).pause();
    const std::vector<std::string> kept_keys = list_keys("log/");
    for (size_t index = 0; index < row_count; ++index) put_row(make_key(index), "value");
    run_for(100ms);
    get_node(0).crash();
    delete_log_except(kept_keys);
  }
  void delete_log_except(const std::vector<std::string>& kept_keys) {
    for (const std::string& key : list_keys("log/")) {
      if (std::ranges::count(kept_keys, key) == 0) get_bucket().delete_object(key);
    }
  }
  size_t count_rows(size_t index) { return scan_table(index, "t").size() / 2; }
};

TEST_F(LostTailTest, RestartedPrimaryRestoresSegmentsFromFollower) {
  start_cluster();
  lose_rows(40);
  restart_node(0);
  put_row("later", "value");
  get_node(1).resume();
  run_for(2s);
  for (size_t index = 0; index < 3; ++index) EXPECT_EQ(count_rows(index), 41);
}

TEST_F(LostTailTest, LaggingCandidateRestoresSegmentsFromFollower) {
  options_.roles[1] = StartupRole::kPromotableFollower;
  start_cluster();
  get_node(1).restart();
  get_node(1).pause();  // Before it subscribes, so that no segment waits in its stream.
  lose_rows(3);
  get_node(1).resume();
  wait_for_takeover(1);
  EXPECT_EQ(count_rows(1), 3);
  EXPECT_EQ(get_branch_count("lost segment restored from a node"), 3);
}

TEST_F(LostTailTest, StartingFollowerServesNothingUntilTheSegmentsAreRestored) {
  start_cluster();
  lose_rows(1);
  get_node(1).restart();
  run_for(2s);
  EXPECT_EQ(run_read(1, {"ROW.GET", "t", make_key(0), "LATEST"}), "LOADING");
  EXPECT_THAT(get_node(1).get_node().get_status().last_store_error, testing::HasSubstr(get_node(2).get_address()));
  EXPECT_THAT(run_read(2, {"ROW.GET", "t", make_key(0), "LATEST"}), testing::HasSubstr("value"));
  restart_node(0);
  run_for(1s);
  EXPECT_THAT(run_read(1, {"ROW.GET", "t", make_key(0), "LATEST"}), testing::HasSubstr("value"));
}

TEST_F(LostTailTest, RunningFollowerRefusesLatestUntilTheOnlyNodeWithTheSegmentsStops) {
  start_cluster();
  run_for(1s);
  get_node(0).crash();
  run_for(1s);
  // It misses the whole next term, whose segments the store loses.
  get_node(1).pause();
  restart_node(0);
  run_for(2s);
  lose_rows(1);
  get_node(1).resume();
  run_for(2s);
  EXPECT_EQ(run_read(1, {"ROW.GET", "t", make_key(0), "LATEST"}), "STALE");
  get_node(2).crash();
  EXPECT_EQ(run_read(1, {"ROW.GET", "t", make_key(0), "LATEST"}), "nil");
}

TEST_F(LostTailTest, PausedFollowerDelaysOnlyTheFirstProofFromTheStore) {
  start_cluster();
  lose_rows(0);
  for (size_t round = 0; round < 100; ++round) {
    run_for(200ms);
    const TimePoint start_time = get_time();
    EXPECT_EQ(run_read(2, {"ROW.GET", "t", "key", "LATEST"}), "nil");
    if (round > 5) EXPECT_LT(get_time() - start_time, 50ms);
  }
}

TEST_F(LostTailTest, RestoresSegmentsOnBothSidesOfLostSeal) {
  start_cluster();
  const std::vector<std::string> kept_keys = list_keys("log/");
  put_row("first term", "value");
  restart_node(0);
  put_row("second term", "value");
  run_for(2s);
  get_node(0).crash();
  delete_log_except(kept_keys);
  restart_node(0);
  EXPECT_EQ(count_rows(0), 2);
}

TEST_F(LostTailTest, CandidateWaitsWhileFollowerCannotProveItsStore) {
  start_cluster();
  lose_rows(1);
  const std::vector<std::string> keys = list_keys("log/");
  inject_fault(2, StoreOperation::kGet, kRootKey, StoreFault::kFailRequest);
  get_node(0).restart();
  run_for(3 * kRetention);
  EXPECT_FALSE(get_node(0).is_primary());
  EXPECT_EQ(list_keys("log/"), keys);
  EXPECT_THAT(get_node(0).get_node().get_status().last_store_error, testing::HasSubstr(get_node(2).get_address()));

  remove_faults(2);
  wait_for_takeover(0);
  EXPECT_EQ(count_rows(0), 1);
}

TEST_F(LostTailTest, PausedFollowerDelaysTakeoverBriefly) {
  options_.roles[2] = StartupRole::kPromotableFollower;
  start_cluster();
  lose_rows(0);
  ASSERT_TRUE(run_until([&] { return read_stored_root().term == 2; }));
  EXPECT_TRUE(run_until([&] { return get_node(2).is_primary(); }, 400ms));
}

TEST_F(LostTailTest, StartingNodeWaitsLongerForPausedFollower) {
  start_cluster();
  lose_rows(0);
  get_node(0).restart();
  ASSERT_TRUE(run_until([&] { return read_stored_root().term == 2; }));
  EXPECT_FALSE(run_until([&] { return get_node(0).is_primary(); }, 5s));
  EXPECT_TRUE(run_until([&] { return get_node(0).is_primary(); }, 400ms));
}

}  // namespace
}  // namespace fstore::simulation
