#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using testing::IsEmpty;
using testing::Not;

constexpr auto kGet = StoreOperation::kGet;
constexpr auto kPut = StoreOperation::kPut;
constexpr size_t kFollower = 1;
constexpr size_t kRowCount = 20'000;  // About 4 MiB.

class PrewarmTest : public ClusterFixture {
 protected:
  void start_with_rows(size_t cache_bytes) {
    options_.node.memory_cache_bytes = cache_bytes;
    start_cluster();
    fill_table("t", kRowCount, 'a');
    wait_for_checkpoint();
  }
  // Only the keys of existing rows are sampled.
  void add_named_rows() {
    commit_write({"ROW.PUT", "t", "purged-key", "", "other-key", ""});
    wait_for_checkpoint();
  }
  bool is_warm() { return get_node(kFollower).get_node().get_status().is_warm; }
  void restart_and_wait_until_warm() {
    restart_node(kFollower);
    ASSERT_TRUE(run_until([&] { return is_warm(); }, 2min));
  }
  // Reads rows in three separate ranges near the end of the table, and returns the packs that this fetched from.
  std::vector<std::string> read_hot_rows(size_t node_index = kFollower) {
    const auto& pack_reads = record_requests(node_index, kGet, "packs/");
    for (const size_t first_index : {12'000, 15'000, 19'500}) {
      for (size_t index = first_index; index < first_index + 500; index += 10) {
        EXPECT_GE(read_row(node_index, make_key(index)).size(), 200);
      }
    }
    return pack_reads;
  }
  void wait_for_hot_sets(size_t count) {
    ASSERT_TRUE(run_until([&] { return list_keys(kHotSetKeyPrefix).size() == count; }));
    run_for(2s);  // An object is created without keys.
  }
  std::string read_saved_hot_set() { return *get_bucket().get_object({list_keys(kHotSetKeyPrefix).at(0)})->body; }
  void erase_caches() {
    Node& node = get_node(kFollower).get_node();
    while (!get_cluster().get_scheduler().wait_for_future(node.submit_purge_request({PurgeStep::kCache})).value().at(0))
      run_for(1s);
  }
  void save_hot_set() {
    for (int count = 0; count < 3; ++count) read_hot_rows();
    wait_for_hot_sets(1);
  }
};

TEST_F(PrewarmTest, DatabaseThatFitsIsLoadedWithFewRequests) {
  start_with_rows(16 * kMiB);
  const auto& prewarm_reads = record_requests(kFollower, kGet, "packs/");
  restart_and_wait_until_warm();
  EXPECT_LE(prewarm_reads.size(), 8);
  const auto& scan_reads = record_requests(kFollower, kGet, "packs/");
  EXPECT_EQ(scan_table(kFollower, "t").size(), 2 * kRowCount);
  EXPECT_THAT(scan_reads, IsEmpty());
}

TEST_F(PrewarmTest, SavedRangesAreWarmAfterEveryPageWasRewritten) {
  start_with_rows(kMiB);
  restart_and_wait_until_warm();
  EXPECT_THAT(read_hot_rows(), Not(IsEmpty()));
  save_hot_set();
  get_node(kFollower).crash();
  fill_table("t", kRowCount, 'b');
  wait_for_merges();
  restart_and_wait_until_warm();
  EXPECT_THAT(read_hot_rows(), IsEmpty());
}

TEST_F(PrewarmTest, CorruptHotSetIsIgnored) {
  start_with_rows(kMiB);
  save_hot_set();
  ASSERT_TRUE(get_bucket().put_object({list_keys(kHotSetKeyPrefix).at(0), share_bytes("corrupt")}));
  restart_and_wait_until_warm();
  EXPECT_THAT(read_hot_rows(), Not(IsEmpty()));
}

TEST_F(PrewarmTest, NodePrefersItsOwnHotSetAndOtherwiseUsesTheLargest) {
  options_.roles = {StartupRole::kPrimary};
  options_.roles.resize(4, StartupRole::kFollower);
  start_with_rows(kMiB);
  read_hot_rows(1);
  read_row(2, make_key(3000));
  wait_for_hot_sets(2);
  for (const size_t index : {2, 3}) {
    restart_node(index);
    ASSERT_TRUE(run_until([&] { return get_node(index).get_node().get_status().is_warm; }));
  }
  const auto& pack_reads = record_requests(2, kGet, "packs/");
  read_row(2, make_key(3000));
  EXPECT_THAT(pack_reads, IsEmpty());
  EXPECT_THAT(read_hot_rows(2), Not(IsEmpty()));
  EXPECT_THAT(read_hot_rows(3), IsEmpty());
}

TEST_F(PrewarmTest, ScannedRangeIsWarmAfterARestart) {
  start_with_rows(2 * kMiB);
  const auto scan_rows = [&] { run_read(kFollower, {"ROW.SCAN", "t", "LIMIT", "100", "REV"}); };
  scan_rows();
  wait_for_hot_sets(1);
  restart_and_wait_until_warm();
  const auto& pack_reads = record_requests(kFollower, kGet, "packs/");
  scan_rows();
  EXPECT_THAT(pack_reads, IsEmpty());
}

TEST_F(PrewarmTest, PrimaryDeletesAbandonedHotSetsUnlessTheClusterIsIdle) {
  start_with_rows(16 * kMiB);
  for (const std::string& key : {get_hot_set_key("removed:7400"), std::string(kHotSetKey)}) {
    ASSERT_TRUE(get_bucket().put_object({key, share_bytes("abandoned")}));
  }
  run_for(150min);
  EXPECT_EQ(list_keys(kHotSetKey).size(), 2);
  read_hot_rows();
  run_for(1h);
  EXPECT_THAT(list_keys(kHotSetKey), testing::ElementsAre(get_hot_set_key(get_node(kFollower).get_address())));
}

TEST_F(PrewarmTest, SmallHotSetOfADatabaseThatNearlyFitsLeavesNoMemoryUnused) {
  start_with_rows(3 * kMiB);
  save_hot_set();
  restart_and_wait_until_warm();
  EXPECT_GT(get_node(kFollower).get_node().get_page_fetcher().get_cache().get_used_bytes(), 5 * kMiB / 2);
  EXPECT_THAT(read_hot_rows(), IsEmpty());
}

TEST_F(PrewarmTest, NodeServesWhileStoreWithholdsPagesAndIsNotWarmBeforeItHasThem) {
  start_with_rows(16 * kMiB);
  inject_fault(kFollower, kGet, "packs/", StoreFault::kHoldRequest, 1);
  restart_node(kFollower);
  run_for(1s);
  EXPECT_GE(read_row(kFollower, make_key(0)).size(), 200);
  EXPECT_FALSE(is_warm());
  run_for(5min);
  EXPECT_FALSE(is_warm());
  remove_faults(kFollower);
  run_for(1s);
  EXPECT_TRUE(is_warm());
  EXPECT_THAT(read_hot_rows(), IsEmpty());
}

TEST_F(PrewarmTest, NoNumberOfFailedPassesMakesTheNodeWarm) {
  start_with_rows(16 * kMiB);
  inject_fault(kFollower, kGet, "packs/", StoreFault::kFailRequest);
  restart_node(kFollower);
  EXPECT_FALSE(run_until([&] { return is_warm(); }, 15min));
  remove_faults(kFollower);
  EXPECT_TRUE(run_until([&] { return is_warm(); }, 2min));
  EXPECT_THAT(read_hot_rows(), IsEmpty());
}

TEST_F(PrewarmTest, FailedRequestsAreRepeated) {
  start_with_rows(16 * kMiB);
  inject_fault(kFollower, kGet, "packs/", StoreFault::kFailRequest, 6);
  restart_and_wait_until_warm();
  EXPECT_THAT(read_hot_rows(), IsEmpty());
}

TEST_F(PrewarmTest, RestartFromCheckpointPrewarmsAgain) {
  start_with_rows(16 * kMiB);
  get_node(kFollower).pause();
  get_cluster().isolate_node(kFollower);
  fill_table("t", kRowCount, 'b');
  wait_for_collection();
  get_node(kFollower).resume();
  ASSERT_TRUE(run_until([&] { return get_branch_count("restart from a checkpoint") > 0; }));
  ASSERT_TRUE(run_until([&] { return is_warm(); }));
  EXPECT_THAT(read_hot_rows(), IsEmpty());
}

TEST_F(PrewarmTest, FollowerSavesOncePerMinuteAndNotWhenIdle) {
  start_with_rows(16 * kMiB);
  const auto& saves = record_requests(kFollower, kPut, kHotSetKeyPrefix);
  for (size_t second = 0; second < 180; ++second) {
    read_row(kFollower, make_key(second));
    run_for(1s);
  }
  EXPECT_EQ(saves.size(), 1 + 3);  // The first creates the object.
  run_for(10min);
  EXPECT_EQ(saves.size(), 1 + 4);
}

TEST_F(PrewarmTest, NodeDiscardsItsSamplesOnceItsHotSetIsDeleted) {
  start_with_rows(16 * kMiB);
  add_named_rows();
  read_row(kFollower, "purged-key");
  run_for(2 * HotSetSaver::kInterval);
  ASSERT_THAT(read_saved_hot_set(), testing::HasSubstr("purged-key"));
  for (const std::string& key : list_keys(kHotSetKeyPrefix)) get_bucket().delete_object(key);
  for (int round = 0; round < 3; ++round) {
    read_row(kFollower, "other-key");
    run_for(4 * HotSetSaver::kInterval);
  }
  EXPECT_THAT(read_saved_hot_set(),
              testing::AllOf(testing::HasSubstr("other-key"), Not(testing::HasSubstr("purged-key"))));
}

TEST_F(PrewarmTest, FirstHotSetOmitsSamplesThatAPurgeMayHaveMissed) {
  start_with_rows(16 * kMiB);
  add_named_rows();
  inject_fault(kFollower, kPut, kHotSetKeyPrefix, StoreFault::kFailRequest);
  read_row(kFollower, "purged-key");
  run_for(5min);
  remove_faults(kFollower);
  for (int round = 0; round < 3; ++round) {
    read_row(kFollower, "other-key");
    run_for(4 * HotSetSaver::kInterval);
  }
  EXPECT_THAT(read_saved_hot_set(),
              testing::AllOf(testing::HasSubstr("other-key"), Not(testing::HasSubstr("purged-key"))));
}

TEST_F(PrewarmTest, LatePutDoesNotUndoAnErasure) {
  start_with_rows(16 * kMiB);
  add_named_rows();
  for (int round = 0; round < 2; ++round) {  // Without and with an existing object.
    inject_fault(kFollower, kPut, kHotSetKeyPrefix, StoreFault::kFailAndHold, 1);
    read_row(kFollower, "purged-key");
    ASSERT_TRUE(run_until([&] { return get_store(kFollower).get_held_request_count() > 0; }, 2min));
    erase_caches();
    remove_faults(kFollower);
    run_for(100ms);
    EXPECT_THAT(read_saved_hot_set(), Not(testing::HasSubstr("purged-key")));
  }
}

TEST_F(PrewarmTest, ErasureWithoutSamplesReplacesTheHotSet) {
  start_with_rows(16 * kMiB);
  add_named_rows();
  read_row(kFollower, "purged-key");
  wait_for_hot_sets(1);
  ASSERT_THAT(read_saved_hot_set(), testing::HasSubstr("purged-key"));
  restart_and_wait_until_warm();
  erase_caches();
  EXPECT_THAT(read_saved_hot_set(), Not(testing::HasSubstr("purged-key")));
}

TEST_F(PrewarmTest, ReadOnlyCredentialsOnlyStopTheSaving) {
  start_with_rows(16 * kMiB);
  get_store(kFollower).add_fault_rule({kPut, "", StoreFault::kFailRequest, ErrorCode::kPermissionDenied});
  const uint64_t put_count = get_store(kFollower).get_request_count(kPut);  // Of the store check.
  read_hot_rows();
  run_for(4 * HotSetSaver::kInterval);
  EXPECT_EQ(get_store(kFollower).get_request_count(kPut), put_count + 1);
  EXPECT_FALSE(get_node(kFollower).get_fatal_error());
  EXPECT_EQ(get_node(kFollower).get_node().get_status().last_store_error, "");
}

// Small pages make the tree at least five levels deep, and the cache holds a small part of its lowest interior level.
TEST_F(PrewarmTest, MissInAnOpenTableTakesAtMostTwoRequests) {
  options_.node.primary.checkpoint.layout.page_bytes = 512;
  options_.node.primary.checkpoint.layout.merge_threshold_bytes = 0;
  start_with_rows(kMiB / 2);
  restart_and_wait_until_warm();
  read_row(kFollower, make_key(0));
  run_for(1s);
  size_t max_request_count = 0;
  for (size_t index = 0; index < kRowCount; index += 199) {
    const auto& pack_reads = record_requests(kFollower, kGet, "packs/");
    EXPECT_GE(read_row(kFollower, make_key(index)).size(), 200);
    max_request_count = std::max(max_request_count, pack_reads.size());
  }
  EXPECT_EQ(max_request_count, 2);
}

// The follower's cache is full and holds under a quarter of the table, and one merge rewrites most leaves.
TEST_F(PrewarmTest, MergeOfMostlyColdTableKeepsWarmRowsAndFetchesLittle) {
  options_.node.primary.checkpoint.layout.merge_threshold_bytes = 0;
  start_with_rows(2 * kMiB);
  commit_write({"TABLE.CREATE", "u", "cold"});
  fill_table("cold", kRowCount, 'a');
  wait_for_checkpoint();
  fill_table("u", kRowCount, 'a');
  for (const size_t stride : {30, 100}) {  // The first touches consecutive leaves, and the second separate ones.
    wait_for_checkpoint();
    scan_table(kFollower, "u");
    read_hot_rows();
    // Cold pages move the hot ones out of the entry queue.
    const auto& cold_reads = record_requests(kFollower, kGet, "packs/");
    run_read(kFollower, {"ROW.SCAN", "cold", "FROM", make_key(100 * stride), "LIMIT", "1500"});
    ASSERT_THAT(cold_reads, Not(IsEmpty()));
    read_hot_rows();
    const uint64_t bytes_read = get_store(kFollower).get_traffic().bytes_read;
    const size_t merge_count = get_branch_count("merge warmed leaf by leaf");
    fill_table("t", kRowCount / stride, 'b', stride);
    wait_for_merges();
    EXPECT_GT(get_branch_count("merge warmed leaf by leaf"), merge_count);
    EXPECT_LT(get_store(kFollower).get_traffic().bytes_read - bytes_read, 3 * kMiB / 2);
    EXPECT_THAT(read_hot_rows(), IsEmpty());
  }
}

}  // namespace
}  // namespace fstore::simulation
