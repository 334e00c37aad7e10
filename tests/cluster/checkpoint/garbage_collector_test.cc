#include <random>

#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using enum StoreOperation;
using enum StoreFault;

class GarbageCollectorTest : public ClusterFixture {
 protected:
  GarbageCollectorTest() {
    options_.listing_page_size = 5;
    options_.node.primary.checkpoint.min_retained_manifest_count = 2;
    options_.node.primary.checkpoint.pack_bytes = 64 * kKiB;
  }

  void expect_cold_start_reads_table(const std::string& table, const std::vector<std::string>& expected) {
    restart_node(2);
    EXPECT_EQ(scan_table(2, table), expected);
  }
};

TEST_F(GarbageCollectorTest, DeletesOldLogManifestsAndPacksOnlyAfterRetention) {
  start_cluster();
  fill_table("t", 100, 'a');
  wait_for_checkpoint();
  const std::vector<std::string> old_keys = list_keys("");
  const auto& deleted_keys = record_requests(0, kDelete, "");
  fill_table("t", 100, 'b');
  run_for(kRetention - 100ms);
  EXPECT_THAT(deleted_keys, IsEmpty());

  for (int round = 0; round < 10; ++round) {
    fill_table("t", 100, 'c');
    wait_for_checkpoint();
  }
  wait_for_collection();
  for (const std::string& key : old_keys) {
    if (key != kRootKey && key != kNodesKey && key != kNodesBackupKey && key != kRootBackupMarkerKey)
      EXPECT_THAT(list_keys(key), IsEmpty());
  }
  EXPECT_THAT(list_keys("log/"), IsEmpty());
  expect_cold_start_reads_table("t", scan_table(0, "t"));
}

TEST_F(GarbageCollectorTest, ListedSegmentWhoseRetentionHasEndedIsDeletedAtOnce) {
  start_cluster();
  fill_table("t", 100, 'a');
  wait_for_checkpoint();
  const std::string key = list_keys("log/").front();
  const SharedBytes body = get_bucket().get_object({key})->body;
  wait_for_collection();
  ASSERT_TRUE(get_bucket().put_object({key, body}));
  run_for(kRetention / 2);
  EXPECT_THAT(list_keys(key), IsEmpty());
}

TEST_F(GarbageCollectorTest, DeletesLogOneRetentionAfterItsCheckpointWithoutListing) {
  start_cluster();
  fill_table("t", 100, 'a');
  wait_for_checkpoint();
  const auto& deleted_keys = record_requests(0, kDelete, "log/");
  const std::vector<std::string> log_keys = list_keys("log/");
  ASSERT_THAT(log_keys, Not(IsEmpty()));
  run_for(kRetention + 50ms);
  EXPECT_THAT(deleted_keys, testing::IsSupersetOf(log_keys));
}

TEST_F(GarbageCollectorTest, PinnedSnapshotReadsColdPagesThatWereReplaced) {
  start_cluster();
  fill_table("t", 100, 'a');
  wait_for_checkpoint();
  restart_node(2);
  const auto connection = get_node(2).connect_client();
  ASSERT_EQ(get_cluster().run_command(*connection, {"SNAPSHOT.BEGIN"}).get_error_code(), "");
  commit_write({"TABLE.DROP", "t"});
  run_for(kRetention);
  EXPECT_EQ(format_result(get_cluster().run_command(*connection, {"ROW.GET", "t", make_key(0)})),
            '"' + std::string(200, 'a') + '"');
}

TEST_F(GarbageCollectorTest, DeletesAllPacksOfDroppedTableAfterTakeover) {
  options_.node.primary.checkpoint.layout.page_bytes = 512;  // Several levels of interior pages.
  start_cluster();
  fill_table("t", 3000, 'a');
  wait_for_checkpoint();
  ASSERT_GT(list_keys("packs/").size(), 5);
  restart_node(0);
  commit_write({"TABLE.DROP", "t"});
  wait_for_checkpoint();
  ASSERT_THAT(list_keys("packs/"), Not(IsEmpty()));
  get_node(0).crash();
  wait_for_takeover(1);
  run_for(6 * kRetention);
  EXPECT_THAT(list_keys("packs/"), IsEmpty());
}

TEST_F(GarbageCollectorTest, DeletesOrphansAndKeepsSealsAndUnknownObjects) {
  start_cluster();
  ASSERT_TRUE(get_bucket().put_object({"packs/notes.txt", share_bytes(std::string("not ours"))}));
  fill_table("t", 100, 'a');
  inject_fault(0, kPut, kRootKey, kFailRequest);
  run_for(1500ms);
  get_node(0).crash();
  ASSERT_THAT(list_keys("packs/0000000001/"), Not(IsEmpty()));
  ASSERT_THAT(list_keys("checkpoints/0000000001/"), Not(IsEmpty()));
  wait_for_takeover(1);
  put_row("k", "1");
  wait_for_collection();
  run_for(15 * kRetention);

  EXPECT_THAT(list_keys("packs/0000000001/"), IsEmpty());
  EXPECT_THAT(list_keys("checkpoints/0000000001/"), IsEmpty());
  EXPECT_THAT(list_keys("packs/notes"), ElementsAre("packs/notes.txt"));
  EXPECT_EQ(list_keys("log/").size(), 1);
  EXPECT_EQ(count_stored_bytes(kFirstTermLog), kEnvelopeBytes);
  expect_cold_start_reads_table("t", scan_table(1, "t"));
}

TEST_F(GarbageCollectorTest, KeepsObjectsOfCheckpointThatIsSlowToPublish) {
  options_.roles[1] = StartupRole::kFollower;  // A promotable follower would take over.
  start_cluster();
  fill_table("t", 1000, 'a');
  inject_fault(0, kPut, kRootKey, kHoldRequest);
  const auto& deleted_keys = record_requests(0, kDelete, "");
  run_for(15 * kRetention);
  EXPECT_THAT(deleted_keys, IsEmpty());
  remove_faults(0);
  wait_for_collection();
  expect_cold_start_reads_table("t", scan_table(0, "t"));
}

TEST_F(GarbageCollectorTest, RetriesFailedDeletions) {
  start_cluster();
  inject_fault(0, kDelete, "", kFailRequest);
  wait_for_collection();
  ASSERT_THAT(list_keys("log/"), Not(IsEmpty()));
  remove_faults(0);
  run_for(2 * kRetention);
  EXPECT_THAT(list_keys("log/"), IsEmpty());
}

TEST_F(GarbageCollectorTest, StoredBytesLevelOffUnderScatteredOverwrites) {
  constexpr size_t kRowCount = 4000;
  constexpr size_t kLiveBytes = kRowCount * 210;
  options_.node.primary.checkpoint.interval = 250ms;
  options_.node.primary.checkpoint.layout = {.page_bytes = kKiB, .merge_threshold_bytes = 4 * kKiB};
  start_cluster();
  fill_table("t", kRowCount, 'a');
  std::mt19937 random(1);
  std::vector<size_t> peak_bytes(3);
  for (size_t& peak : peak_bytes) {
    for (int round = 0; round < 100; ++round) {
      for (int index = 0; index < 10; ++index) put_row(make_key(random() % kRowCount), std::string(200, 'b'));
      wait_for_checkpoint();
      peak = std::max(peak, count_stored_bytes(""));
    }
  }
  EXPECT_LT(peak_bytes[2], peak_bytes[1] * 12 / 10);
  EXPECT_GT(get_branch_count("page relocated"), 0);
  run_for(5 * kRetention);
  EXPECT_LT(count_stored_bytes("packs/"), 2 * kLiveBytes);
  expect_cold_start_reads_table("t", scan_table(0, "t"));
}

TEST_F(GarbageCollectorTest, DroppedTableWithUnreadableInteriorPageCausesNoIdleCheckpoints) {
  options_.roles = {StartupRole::kPrimary};
  options_.node.primary.checkpoint.layout.page_bytes = 512;
  start_cluster();
  commit_write({"TABLE.CREATE", "kept"});  // It is damaged too, so no recount can release "t".
  wait_for_checkpoint();
  fill_table("kept", 10, 'a');
  fill_table("t", 3000, 'a');
  wait_for_checkpoint();
  const std::string root_pack_key = list_keys("packs/").back();
  const SharedBytes root_pack = get_bucket().get_object({root_pack_key})->body;
  get_bucket().delete_object(root_pack_key);
  restart_node(0);
  commit_write({"TABLE.DROP", "t"});
  wait_for_collection();
  const uint64_t checkpoint_id = read_stored_root().checkpoint.id;
  run_for(10 * kRetention);
  EXPECT_EQ(read_stored_root().checkpoint.id, checkpoint_id);
  ASSERT_LT(list_keys("packs/").front(), root_pack_key);

  ASSERT_TRUE(get_bucket().put_object({root_pack_key, root_pack}));
  run_for(10 * kRetention);
  EXPECT_GT(list_keys("packs/").front(), root_pack_key) << "the release resumes once the page is readable";
  EXPECT_EQ(scan_table(0, "kept").size(), 2 * 10);
  commit_write({"TABLE.DROP", "kept"});
  run_for(10 * kRetention);
  EXPECT_THAT(list_keys("packs/"), IsEmpty());
}

TEST_F(GarbageCollectorTest, ListsAFixedNumberOfPackPagesPerSweepAndStillFindsALateOrphan) {
  start_cluster();
  fill_table("t", 20'000, 'a');
  wait_for_collection();
  ASSERT_GT(list_keys("packs/").size(), 10 * options_.listing_page_size);
  commit_write({"TABLE.CREATE", "dropped"});
  fill_table("dropped", 1, 'a');
  wait_for_checkpoint();
  const std::string orphan_key = list_keys("packs/").back();
  commit_write({"TABLE.DROP", "dropped"});
  wait_for_collection();
  ASSERT_THAT(list_keys(orphan_key), IsEmpty());
  ASSERT_TRUE(get_bucket().put_object({orphan_key, share_bytes(std::string("a late PUT"))}));

  const auto& listings = record_requests(0, kList, "packs/");
  for (int sweep = 0; sweep < 60; ++sweep) {
    const size_t listing_count = listings.size();
    run_for(kRetention / 4);
    EXPECT_LE(listings.size() - listing_count, 4);
  }
  EXPECT_THAT(list_keys(orphan_key), IsEmpty());
}

}  // namespace
}  // namespace fstore::simulation
