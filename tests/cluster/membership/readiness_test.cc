#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

constexpr auto kGet = StoreOperation::kGet;
constexpr size_t kRowCount = 10'000;  // About 2 MiB, or four times the memory.
constexpr size_t kLargeDiskBytes = 512 * kMiB;

// Node 0 is the primary, and has no disk. The three followers are stopped.
class ReadinessTest : public ClusterFixture {
 protected:
  void create_database(size_t table_count = 1) {
    options_.node.memory_cache_bytes = 512 * kKiB;
    options_.node.primary.checkpoint.pack_bytes = 64 * kKiB;
    options_.roles = {StartupRole::kPrimary};
    options_.roles.resize(4, StartupRole::kFollower);
    start_cluster();
    for (size_t index = 1; index < options_.roles.size(); ++index) get_node(index).crash();
    fill_table("t", kRowCount, 'a');
    for (size_t table = 1; table < table_count; ++table) {
      commit_write({"TABLE.CREATE", std::to_string(table)});
      fill_table(std::to_string(table), kRowCount, 'a');
    }
    wait_for_collection();
  }
  void start_follower(size_t index, size_t disk_bytes = kLargeDiskBytes) {
    get_node(index).attach_disk(disk_bytes);
    get_node(index).start();
  }
  void fail_pack_reads(size_t index) { inject_fault(index, kGet, "packs/", StoreFault::kFailRequest); }
  NodeStatus get_status(size_t index) { return get_node(index).get_node().get_status(); }
  bool wait_until_usable(size_t index, Duration timeout = 2min) {
    return run_until([&] { return get_status(index).is_usable(); }, timeout);
  }
  bool wait_until_warm(size_t index, Duration timeout = 2min) {
    return run_until([&] { return get_status(index).is_warm; }, timeout);
  }
};

TEST_F(ReadinessTest, OnlyMemberIsUsableOnceItsDiskIsFilledHoweverLongThatTakes) {
  create_database();
  const std::vector<std::string> keys = list_keys("packs/");
  for (size_t index = 0; index < keys.size(); index += 2) inject_fault(1, kGet, keys[index], StoreFault::kFailRequest);
  start_follower(1);
  EXPECT_FALSE(wait_until_usable(1, 10min));
  EXPECT_GT(get_status(1).disk.remaining_fill_bytes, 0);
  remove_faults(1);
  EXPECT_TRUE(wait_until_warm(1));
  EXPECT_EQ(get_status(1).disk.get_coverage_percent(), 100);
  EXPECT_EQ(get_status(1).disk.remaining_fill_bytes, 0);
}

TEST_F(ReadinessTest, OnePackThatTheStoreWithholdsDoesNotKeepAFollowerUnready) {
  create_database();
  // The memory of the second holds the database, so its prewarming needs the pack too.
  get_node(2).get_options().memory_cache_bytes = 16 * kMiB;
  for (const size_t index : {1, 2}) {
    get_node(index).get_options().membership.zone = std::to_string(index);
    inject_fault(index, kGet, list_keys("packs/").front(), StoreFault::kFailRequest);
    start_follower(index);
    EXPECT_TRUE(wait_until_usable(index, 15s));
    EXPECT_LT(get_status(index).disk.get_coverage_percent(), 100);
    remove_faults(index);
    EXPECT_TRUE(run_until([&] { return get_status(index).disk.get_coverage_percent() == 100; }));
  }
}

TEST_F(ReadinessTest, EmptyFollowerIsUsableThroughItsPeer) {
  create_database();
  start_follower(1);
  ASSERT_TRUE(wait_until_warm(1));
  run_for(1s);
  start_follower(2);
  get_node(2).get_disk()->hang();
  ASSERT_TRUE(wait_until_usable(2));
  EXPECT_TRUE(get_status(2).disk.is_covered());
}

TEST_F(ReadinessTest, DiskThatOpensLateIsFilledBeforeItsNodeIsWarm) {
  create_database();
  get_node(1).attach_disk(kLargeDiskBytes);
  DiskBehavior& behavior = get_node(1).get_disk()->get_behavior();
  behavior.fails_to_open = true;
  get_node(1).start();
  EXPECT_FALSE(wait_until_warm(1, 4s));
  ASSERT_TRUE(wait_until_warm(1));

  behavior = {.write_latency = 100ms};
  run_for(2s);
  EXPECT_FALSE(get_status(1).is_warm);
  ASSERT_TRUE(wait_until_warm(1));
  EXPECT_EQ(get_status(1).disk.get_local_coverage_percent(), 100);
}

TEST_F(ReadinessTest, PrewarmingDoesNotWaitForReleasedPacksWhileAPeerFills) {
  create_database();
  inject_fault(2, kGet, "packs/", StoreFault::kHoldRequest);
  start_follower(2);
  run_for(3s);
  get_node(1).get_options().memory_cache_bytes = 16 * kMiB;
  get_node(1).start();
  const auto is_prewarmed = [&] { return get_status(1).prewarm_progress >= 1; };
  ASSERT_FALSE(run_until(is_prewarmed, 5s));
  commit_write({"TABLE.DROP", "t"});
  EXPECT_TRUE(run_until(is_prewarmed, 30s));
  EXPECT_FALSE(get_status(2).is_warm);
}

TEST_F(ReadinessTest, PeerThatCannotBeReachedDoesNotCount) {
  create_database();
  start_follower(1);
  ASSERT_TRUE(wait_until_warm(1));
  run_for(1s);  // Its next announcement says so.
  get_cluster().get_network().block_link(get_node(2).get_address(), get_node(1).get_address());
  fail_pack_reads(2);
  start_follower(2);
  EXPECT_FALSE(wait_until_usable(2));
}

TEST_F(ReadinessTest, FleetThatIsColdEverywhereIsUsableOnlyOnceItsDisksAreFilled) {
  create_database();
  for (const size_t index : {1, 2, 3}) {
    fail_pack_reads(index);
    start_follower(index);
  }
  EXPECT_FALSE(wait_until_usable(1, 5min));
  for (const size_t index : {1, 2, 3}) {
    EXPECT_FALSE(get_status(index).is_usable());
    EXPECT_LT(get_status(index).get_load_share(), 0.01);
  }
  for (const size_t index : {1, 2, 3}) remove_faults(index);
  for (const size_t index : {1, 2, 3}) EXPECT_TRUE(wait_until_warm(index));
}

TEST_F(ReadinessTest, PeersThatWereFillingWhenThePrimaryDiedDoNotDelayWarmth) {
  options_.node.membership.copy_count = 1;
  create_database();
  for (const size_t index : {1, 2, 3}) {
    fail_pack_reads(index);
    start_follower(index);
  }
  EXPECT_FALSE(wait_until_warm(1, 5s));
  get_node(0).crash();
  run_for(1s);
  for (const size_t index : {1, 2, 3}) remove_faults(index);
  for (const size_t index : {1, 2, 3}) EXPECT_TRUE(wait_until_warm(index));
}

TEST_F(ReadinessTest, NodeWithoutADiskOrWithASmallOneBecomesWarm) {
  create_database(4);
  get_node(1).start();
  EXPECT_TRUE(wait_until_warm(1));
  start_follower(2, DiskCacheOptions::kMinCapacityBytes);
  EXPECT_TRUE(wait_until_warm(2));
  EXPECT_LT(get_status(2).disk.get_coverage_percent(), 60);
}

}  // namespace
}  // namespace fstore::simulation
