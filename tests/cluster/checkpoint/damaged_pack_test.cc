#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using enum StoreOperation;
using enum StoreFault;

class DamagedPackTest : public ClusterFixture {
 protected:
  DamagedPackTest() { options_.roles = {StartupRole::kPrimary, StartupRole::kFollower}; }

  // The primary has none of their pages in memory afterwards.
  void make_packs_undeliverable(const std::vector<std::string>& keys, StoreFault fault) {
    for (const std::string& key : keys) inject_fault(0, kGet, key, fault);
    restart_node(0);
    wait_for_takeover(0);
  }
  void expect_undeliverable_run_delays_one_checkpoint(StoreFault fault) {
    start_cluster();
    for (const size_t row_count : {1000, 5}) {
      fill_table("t", row_count, 'a');
      wait_for_checkpoint();
    }
    make_packs_undeliverable(list_keys("packs/"), fault);
    fill_table("t", 10, 'b');
    ASSERT_NO_FATAL_FAILURE(wait_for_checkpoint());
    const TimePoint start_time = get_time();
    for (char fill = 'c'; fill < 'm'; ++fill) {
      fill_table("t", 10, fill);
      wait_for_checkpoint();
    }
    EXPECT_LT(get_time() - start_time, 12 * options_.node.primary.checkpoint.interval);

    remove_faults(0);
    run_for(30s);
    fill_table("t", 100, 'z');
    wait_for_checkpoint();
    const std::shared_ptr<const Snapshot> snapshot = get_snapshot(0);
    EXPECT_EQ(snapshot->handles.find(*snapshot->names.find_table("t"))->descriptor.runs.size(), 1);
    EXPECT_EQ(scan_table(0, "t").size(), 2 * 1000);
  }
  // Its drop releases all packs only if their live bytes are exact.
  void expect_kept_table_recovers() {
    remove_faults(0);
    run_for(2min);
    restart_node(1);
    EXPECT_EQ(scan_table(1, "kept").size(), 2 * 1000);
    commit_write({"TABLE.DROP", "kept"});
    EXPECT_TRUE(run_until([&] { return list_keys("packs/").empty(); }, 2min));
  }
};

TEST_F(DamagedPackTest, RunWhoseReadsFailDelaysOneCheckpoint) {
  expect_undeliverable_run_delays_one_checkpoint(kFailRequest);
}

TEST_F(DamagedPackTest, RunWhoseReadsHangDelaysOneCheckpoint) {
  expect_undeliverable_run_delays_one_checkpoint(kHoldRequest);
}

TEST_F(DamagedPackTest, TableWithUndeliverableBaseAcceptsWritesBeyondTheBacklogLimit) {
  options_.node.primary.checkpoint.layout.merge_threshold_bytes = kKiB;
  options_.node.primary.checkpoint.backlog_limit_bytes = 64 * kKiB;
  start_cluster();
  fill_table("t", 1000, 'a');
  wait_for_checkpoint();
  make_packs_undeliverable(list_keys("packs/"), kFailRequest);
  for (char fill = 'b'; fill <= 'z' && !HasFailure(); ++fill) {
    fill_table("t", 500, fill);
    wait_for_checkpoint();
  }

  remove_faults(0);
  wait_for_merges();
  EXPECT_EQ(read_row(0, make_key(499)), '"' + std::string(200, 'z') + '"');
  EXPECT_EQ(read_row(0, make_key(500)), '"' + std::string(200, 'a') + '"');
}

TEST_F(DamagedPackTest, DropReleasesThePagesBelowAnUndeliverablePageAndNoOthers) {
  options_.node.primary.checkpoint.retention = 2s;
  start_cluster();
  commit_write({"TABLE.CREATE", "intact"});
  wait_for_checkpoint();
  fill_table("t", 1000, 'a');
  fill_table("intact", 10, 'b');  // One leaf, beside those of "t".
  wait_for_checkpoint();
  const std::vector<std::string> old_keys = list_keys("packs/");
  ASSERT_EQ(old_keys.size(), 2);
  make_packs_undeliverable({old_keys.back()}, kFailRequest);  // It has the root of "t".

  commit_write({"TABLE.DROP", "t"});
  ASSERT_TRUE(run_until([&] { return list_keys("packs/").front() > old_keys.back(); }, 2min));
  restart_node(1);
  EXPECT_EQ(scan_table(1, "intact").size(), 2 * 10);
  commit_write({"TABLE.DROP", "intact"});
  EXPECT_TRUE(run_until([&] { return list_keys("packs/").empty(); }, 2min));
}

TEST_F(DamagedPackTest, RecountKeepsThePagesBelowAnUndeliverablePageOfARemainingTable) {
  start_cluster();
  commit_write({"TABLE.CREATE", "kept"});
  for (const char* table : {"t", "kept"}) {
    fill_table(table, 1000, 'a');
    wait_for_checkpoint();
  }
  const std::vector<std::string> keys = list_keys("packs/");  // The leaves and the root of each table.
  ASSERT_EQ(keys.size(), 4);
  make_packs_undeliverable({keys[1], keys[3]}, kFailRequest);
  commit_write({"TABLE.DROP", "t"});
  run_for(2min);
  EXPECT_THAT(list_keys("packs/"), testing::ElementsAre(keys[2], keys[3]));
  expect_kept_table_recovers();
}

TEST_F(DamagedPackTest, RecountReleasesNothingIfTwoDamagedTablesShareAPack) {
  start_cluster();
  commit_write({"TABLE.CREATE", "kept"});
  wait_for_checkpoint();
  for (const char* table : {"t", "kept"}) fill_table(table, 1000, 'a');
  wait_for_checkpoint();
  const std::vector<std::string> keys = list_keys("packs/");
  ASSERT_EQ(keys.size(), 2);
  make_packs_undeliverable({keys.back()}, kFailRequest);
  commit_write({"TABLE.DROP", "t"});
  run_for(2min);
  EXPECT_EQ(list_keys("packs/"), keys);
  expect_kept_table_recovers();
}

TEST_F(DamagedPackTest, SlowRecountKeepsThePacksOfItsCheckpoint) {
  start_cluster();
  commit_write({"TABLE.CREATE", "intact", "small"});
  std::map<std::string, std::string> root_pack_keys;
  for (const std::string table : {"t", "intact", "small"}) {
    fill_table(table, table == "small" ? 1 : 1000, 'a');
    wait_for_checkpoint();
    root_pack_keys[table] = list_keys("packs/").back();
  }
  get_bucket().delete_object(root_pack_keys["t"]);
  make_packs_undeliverable({root_pack_keys["intact"]}, kHoldRequest);
  commit_write({"TABLE.DROP", "t"});
  run_for(15s);
  ASSERT_GT(get_store(0).get_held_request_count(), 0);
  commit_write({"TABLE.DROP", "small"});
  run_for(5 * kRetention);
  EXPECT_THAT(list_keys("packs/"), testing::Contains(root_pack_keys["small"]));
  remove_faults(0);
  run_for(5 * kRetention);
  EXPECT_EQ(list_keys("packs/").size(), 2);
  EXPECT_EQ(scan_table(0, "intact").size(), 2 * 1000);
}

TEST_F(DamagedPackTest, OutageOfPackReadsDuringADropLosesNoRowOfAnotherTable) {
  start_cluster();
  commit_write({"TABLE.CREATE", "intact"});
  for (const char* table : {"t", "intact"}) fill_table(table, 1000, 'a');
  wait_for_checkpoint();
  make_packs_undeliverable({"packs/"}, kFailRequest);
  commit_write({"TABLE.DROP", "t"});
  run_for(2min);
  remove_faults(0);
  run_for(2min);
  restart_node(1);
  EXPECT_EQ(scan_table(1, "intact").size(), 2 * 1000);
  commit_write({"TABLE.DROP", "intact"});
  EXPECT_TRUE(run_until([&] { return list_keys("packs/").empty(); }, 2min));
}

TEST_F(DamagedPackTest, FollowerFetchesTheLargeRunOfADamagedTableInBoundedBatches) {
  options_.node.memory_cache_bytes = kMiB;
  start_cluster();
  fill_table("t", 10, 'a');
  wait_for_checkpoint();
  make_packs_undeliverable(list_keys("packs/"), kHoldRequest);
  put_row("first", "v");
  wait_for_checkpoint();
  size_t requested_bytes = 0;
  get_store(1).set_request_hook([&](const StoreRequest& request, RequestBehavior& behavior) {
    if (!request.key.starts_with("packs/") || !request.range) return;
    requested_bytes += request.range->length;
    behavior.fault = kHoldRequest;
  });
  CommandLine command{"ROW.PUT", "t"};
  for (size_t index = 0; index < 56; ++index) command.insert(command.end(), {make_key(index), std::string(kMiB, 'v')});
  commit_write(command);
  ASSERT_TRUE(run_until([&] { return requested_bytes > kMiB; }));
  run_for(100ms);
  EXPECT_LT(requested_bytes, 40 * kMiB);
  get_store(1).set_request_hook({});
}

}  // namespace
}  // namespace fstore::simulation
