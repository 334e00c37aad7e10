#include "cluster/membership/shared_cache_fixture.h"

namespace fstore::simulation {
namespace {

using testing::Each;
using testing::IsEmpty;
using testing::Pair;

using SharedCacheTest = SharedCacheFixture;

TEST_F(SharedCacheTest, EmptyFollowersTogetherDownloadEachPackOnce) {
  create_database(32);
  start_followers(1, 32);
  wait_for_fills();
  EXPECT_EQ(get_status(32).disk.get_local_coverage_percent(), 100);
  EXPECT_GT(download_counts_.size(), 100);
  EXPECT_THAT(download_counts_, Each(Pair(testing::_, 1)));
}

TEST_F(SharedCacheTest, ColdFleetWithTwoCopiesNeitherOverstatesItsCoverageNorPrewarmsFromTheStore) {
  options_.node.membership.copy_count = 2;
  options_.node.memory_cache_bytes = 4 * kMiB;
  create_database(8);
  // Two members get their shares long before the others.
  for (size_t index = 3; index <= 8; ++index) get_node(index).get_disk()->get_behavior().write_latency = 300ms;
  link_bytes_per_second_ = 2 * kMiB;
  start_followers(1, 8);
  ASSERT_TRUE(run_until([&] { return get_status(1).disk.get_coverage_percent() == 100; }, 2min));
  EXPECT_EQ(download_counts_.size(), list_keys("packs/").size());
  for (size_t index = 1; index <= 8; ++index) ASSERT_TRUE(run_until([&] { return get_status(index).is_warm; }, 2min));
  EXPECT_LE(get_downloads_per_pack(), 1.2);
}

TEST_F(SharedCacheTest, DiskThatFitsTheDatabaseStoresThePacksOfASmallOne) {
  create_database(2, 3);
  get_node(1).attach_disk(16 * kMiB);
  get_node(2).attach_disk(4 * kMiB);
  start_followers(1, 2);
  wait_for_fills();
  EXPECT_EQ(get_status(1).placement->get_copy_count(), 1);
  EXPECT_EQ(get_status(1).disk.get_local_coverage_percent(), 100);
  EXPECT_LT(get_status(2).disk.owned_bytes, get_status(2).disk.live_bytes / 2);
  expect_scan_without_store(2);
}

TEST_F(SharedCacheTest, NewPacksAreDownloadedOnce) {
  create_database(6);
  start_followers(1, 6);
  wait_for_fills();
  download_counts_.clear();
  fill_table("t", kRowCount, 'b');
  wait_for_collection();
  EXPECT_GT(download_counts_.size(), 100);
  EXPECT_LE(get_downloads_per_pack(), 1.05);
}

TEST_F(SharedCacheTest, SlowStartDoesNotBypassTheCoordinator) {
  create_database(4);
  for (size_t index = 1; index <= 4; ++index) inject_fault(index, kGet, kRootKey, StoreFault::kHoldResponse);
  start_followers(1, 4);
  run_for(15s);
  for (size_t index = 1; index <= 4; ++index) remove_faults(index);
  wait_for_fills();
  EXPECT_THAT(download_counts_, Each(Pair(testing::_, 1)));
}

TEST_F(SharedCacheTest, EachZoneDownloadsItsOwnCopy) {
  create_database(4);
  for (const size_t index : {3, 4}) get_node(index).get_options().membership.zone = "b";
  start_followers(1, 4);
  wait_for_fills();
  EXPECT_EQ(get_status(3).placement->get_members().size(), 2);
  EXPECT_THAT(download_counts_, Each(Pair(testing::_, 2)));
}

TEST_F(SharedCacheTest, FillsOfACongestedStoreSpareTheLogAndUseTheBandwidth) {
  options_.node.memory_cache_bytes = 4 * kMiB;
  create_database(8, 10);
  commit_write({"TABLE.CREATE", "log"});
  link_bytes_per_second_ = 2 * kMiB;
  get_store(0).set_request_hook([&](const auto& request, auto& behavior) { delay_request(request, behavior); });
  const std::vector<Duration> usual = measure_writes([](size_t count) { return count == 200; });
  const TimePoint start_time = get_time();
  start_followers(1, 8);
  const std::vector<Duration> loaded = measure_writes([&](size_t count) { return count > 5000 || are_disks_filled(); });
  const double seconds = std::chrono::duration<double>(get_time() - start_time).count();
  EXPECT_GE(static_cast<double>(get_status(1).disk.live_bytes) / seconds, 0.8 * 2 * kMiB);
  EXPECT_LE(loaded[loaded.size() * 99 / 100], usual[usual.size() * 99 / 100] * 3 / 2);
}

TEST_F(SharedCacheTest, ReadsThatSaturateTheStoreDoNotKeepTheFleetCold) {
  constexpr size_t kTableCount = 10;
  options_.node.memory_cache_bytes = 2 * kMiB;
  create_database(4, kTableCount);
  link_bytes_per_second_ = 2 * kMiB;
  start_followers(1, 4);
  std::mt19937_64 random(1);
  // The link alone needs 10 s.
  for (const TimePoint deadline = get_time() + 25s; !are_disks_filled() && get_time() < deadline; run_for(1ms)) {
    const std::string table = std::to_string(1 + random() % (kTableCount - 1));
    send_command(1 + random() % 4, {"ROW.GET", table, make_key(random() % kRowCount), "AFTER", "0"});
  }
  EXPECT_TRUE(are_disks_filled());
  EXPECT_GT(get_branch_count("misses throttled for fills"), 0);
}

TEST_F(SharedCacheTest, RestartsAndTakeoversMoveNothing) {
  options_.node.membership.copy_count = 2;
  create_database(5);
  get_node(1).get_options().role = StartupRole::kPromotableFollower;
  start_followers(1, 5);
  wait_for_fills();
  EXPECT_LT(get_status(2).disk.owned_bytes, get_status(2).disk.live_bytes * 7 / 10);
  const std::shared_ptr<const Placement> placement = get_status(2).placement;
  const uint64_t written_bytes = count_written_bytes();

  get_node(3).crash();
  get_node(0).crash();
  wait_for_takeover(1);
  run_for(kAbsenceTimeout / 2);
  EXPECT_EQ(get_status(2).disk.get_coverage_percent(), 100);
  expect_scan_without_store(2);
  for (size_t index = 1; index <= 5; ++index) get_node(index).crash();
  start_followers(0, 4);
  run_for(kAbsenceTimeout / 2);
  start_followers(5, 5);
  run_for(2 * kAbsenceTimeout);
  EXPECT_TRUE(get_status(2).placement->has_same_ownership(*placement));
  EXPECT_EQ(count_written_bytes(), written_bytes);
}

TEST_F(SharedCacheTest, NodeThatLostItsDiskRefillsItsShareFromPeers) {
  options_.node.membership.copy_count = 2;
  create_database(4);
  start_followers(1, 4);
  wait_for_fills();
  const std::shared_ptr<const Placement> placement = get_status(2).placement;
  download_counts_.clear();
  get_node(1).crash();
  get_node(1).get_disk()->replace_files({});
  get_node(1).start();
  wait_for_fills();
  EXPECT_TRUE(get_status(2).placement->has_same_ownership(*placement));
  EXPECT_THAT(download_counts_, IsEmpty());
}

TEST_F(SharedCacheTest, SingleCopiesMoveToNewMembersAndAwayFromAbsentOnes) {
  options_.node.membership.copy_count = 1;
  create_database(4);
  start_together(1, 2);
  wait_for_fills();
  download_counts_.clear();
  start_followers(3, 4);
  wait_for_fills();
  EXPECT_THAT(download_counts_, IsEmpty());
  expect_scan_without_store(4);

  get_node(1).crash();
  run_for(1s);
  EXPECT_NEAR(get_status(4).disk.get_coverage_percent(), 75, 8);
  EXPECT_THAT(download_counts_, IsEmpty());
  wait_for_fills();
  EXPECT_THAT(download_counts_, Each(Pair(testing::_, 1)));
  EXPECT_EQ(get_status(4).placement->get_members().size(), 4);
  run_for(kAbsenceTimeout);
  EXPECT_THAT(download_counts_, Each(Pair(testing::_, 1)));
  EXPECT_EQ(get_status(4).placement->get_members().size(), 3);
  expect_scan_without_store(4);
}

TEST_F(SharedCacheTest, FollowerWithoutADiskReadsNewPacksFromNodesThatOnlyHoldThem) {
  options_.node.membership.copy_count = 1;
  create_database(2);
  for (const size_t index : {1, 2}) get_node(index).get_options().role = StartupRole::kCacheOnly;
  start_followers(1, 2);
  wait_for_fills();
  EXPECT_EQ(get_status(0).disk.get_coverage_percent(), 100);
  const auto& log_reads = record_requests(1, kGet, "log/");
  const auto& primary_reads = record_requests(0, kGet, "packs/");
  commit_write({"TABLE.CREATE", "new"});
  fill_table("new", kRowCount, 'b');
  wait_for_checkpoint();
  EXPECT_GT(get_branch_count("adoption waits for a peer"), 0);
  EXPECT_EQ(scan_table(0, "new").size(), 2 * kRowCount);
  EXPECT_THAT(primary_reads, IsEmpty());
  EXPECT_THAT(log_reads, IsEmpty());
  EXPECT_EQ(get_snapshot(1), nullptr);
}

TEST_F(SharedCacheTest, StalledDownloaderAndPausedOwnerDelayAdoptionOnlyBriefly) {
  options_.node.membership.copy_count = 2;
  create_database(4);
  start_followers(1, 4);
  wait_for_fills();
  inject_fault(1, kGet, "packs/", StoreFault::kHoldRequest);
  get_node(2).pause();
  const TimePoint start_time = get_time();
  fill_table("t", 500, 'b');
  const Position position = put_row("last", "value");
  ASSERT_TRUE(run_until([&] { return get_snapshot(3)->checkpoint.point.position >= position; }));
  EXPECT_LT(get_time() - start_time, 8s);
  EXPECT_GT(get_branch_count("slow download reassigned"), 0);
}

TEST_F(SharedCacheTest, DamagedCopyOfAPeerIsRejectedAndRepaired) {
  create_database(2);
  start_followers(1, 1);
  wait_for_fills();
  get_node(1).get_disk()->flip_random_bits(50, 0);
  start_followers(2, 2);
  wait_for_fills();
  EXPECT_GT(get_status(1).disk.error_count, 0);
  wait_for_fills();
  const std::vector<std::string> rows = scan_table(0, "t");
  for (const size_t index : {1, 2}) {
    const uint64_t error_count = get_status(index).disk.error_count;
    expect_scan_without_store(index);
    EXPECT_EQ(scan_table(index, "t"), rows);
    EXPECT_EQ(get_status(index).disk.error_count, error_count);
    get_node(index).crash();
  }
}

TEST_F(SharedCacheTest, ClonedCacheDirectoryGetsAnIdOfItsOwn) {
  create_database(2);
  start_followers(1, 1);
  wait_for_fills();
  get_node(2).get_disk()->replace_files(get_node(1).get_disk()->get_files());
  start_followers(2, 2);
  ASSERT_TRUE(run_until([&] { return get_status(1).placement->get_members().size() == 2; }));
  run_for(1s);
  const MemberId id = get_status(2).placement->get_own_id();
  EXPECT_NE(id, get_status(1).placement->get_own_id());
  restart_node(2);
  run_for(1s);
  EXPECT_EQ(get_status(2).placement->get_own_id(), id);
}

TEST_F(SharedCacheTest, CloneThatChoosesItsIdAfterTheMemberListNoticesTheConflict) {
  create_database(2);
  start_followers(1, 1);
  wait_for_fills();
  get_node(2).get_disk()->replace_files(get_node(1).get_disk()->get_files());
  inject_fault(2, kGet, "checkpoints/", StoreFault::kHoldRequest);
  start_followers(2, 2);
  ASSERT_TRUE(run_until([&] { return get_status(2).placement->get_members().size() == 1; }));
  remove_faults(2);
  EXPECT_TRUE(run_until([&] { return get_status(1).placement->get_members().size() == 2; }));
}

TEST_F(SharedCacheTest, FollowersFillWithoutAPrimary) {
  create_database(2);
  get_node(0).crash();
  start_followers(1, 2);
  wait_for_fills();
  EXPECT_EQ(get_status(2).disk.get_local_coverage_percent(), 100);
}

TEST_F(SharedCacheTest, NodeThatIsStillPrewarmingDoesNotReplaceTheHotSet) {
  create_database(1);
  const auto read_rows = [&](size_t first_index) {
    for (size_t count = 0; count < 150; ++count) read_row(1, make_key(first_index + count % 50 * 10));
  };
  start_followers(1, 1);
  wait_for_fills();
  read_rows(0);
  run_for(2 * HotSetSaver::kInterval);
  const std::string key = list_keys(kHotSetKeyPrefix).at(0);
  const std::string etag = get_bucket().get_object({key}).value().etag;

  get_node(1).crash();
  get_node(1).get_disk()->replace_files({});
  get_store(1).set_request_hook([](const StoreRequest& request, RequestBehavior& behavior) {
    if (request.key.starts_with("packs/") && request.priority != Priority::kRead) behavior.response_latency = 1h;
  });
  restart_node(1);
  read_rows(5000);
  run_for(4 * HotSetSaver::kInterval);
  EXPECT_EQ(get_bucket().get_object({key})->etag, etag);
}

}  // namespace
}  // namespace fstore::simulation
