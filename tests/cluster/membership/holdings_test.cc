// Nodes read, fill and report by what their peers really hold.
#include "cluster/membership/shared_cache_fixture.h"
#include "support/test_import.h"

namespace fstore::simulation {
namespace {

using testing::IsEmpty;

class HoldingsTest : public SharedCacheFixture {
 protected:
  void expect_full_coverage(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) {
      SCOPED_TRACE(index);
      EXPECT_EQ(get_status(index).disk.get_coverage_percent(), 100);
      const std::vector<std::string>& requests = record_requests(index, kGet, "packs/");
      EXPECT_EQ(scan_table(index, "t").size(), 2 * kRowCount);
      EXPECT_THAT(requests, IsEmpty());
    }
  }
  void rewrite_table() {
    fill_table("t", kRowCount, 'b');
    wait_for_collection();
  }
  size_t count_database_bytes() { return list_keys("packs/").size() * kDiskBlockBytes; }

  TestImport upload_import() {
    const auto id =
        static_cast<LeaseId>(run_command(0, {"IMPORT.BEGIN", "LEASE", "600000"}).value.elements.at(1).integer);
    TestImport import(get_bucket(), id, get_node(0).get_node().get_page_fetcher(), 4 * kKiB);
    RowModel rows;
    for (size_t index = 0; index < kImportedRowCount; ++index) rows[make_key(index)] = std::string(200, 'i');
    for (size_t table = 0; table < kImportedTableCount; ++table) import.write_table(fmt::format("i{}", table), rows);
    return import;
  }
  void commit_import(TestImport& import) {
    commit_write({"IMPORT.COMMIT", std::to_string(import.get_id()), encode_object(import.get_contents())});
  }
  void expect_import_without_store(size_t index) {
    const std::vector<std::string>& requests = record_requests(index, kGet, "packs/");
    for (size_t table = 0; table < kImportedTableCount; ++table) {
      EXPECT_EQ(scan_table(index, fmt::format("i{}", table)).size(), 2 * kImportedRowCount);
    }
    EXPECT_THAT(requests, IsEmpty());
  }

  static constexpr size_t kImportedTableCount = 20;
  static constexpr size_t kImportedRowCount = 500;
};

TEST_F(HoldingsTest, FollowersAreReplacedInTurnByEmptyOnesAtNewAddresses) {
  options_.node.membership = {.copy_count = 2, .absence_timeout = 1h};
  create_database(8);
  start_together(1, 4);
  wait_for_fills();
  for (size_t index = 1; index <= 4; ++index) {
    get_node(index).crash();
    start_followers(4 + index, 4 + index);
    wait_for_fills();
  }
  expect_full_coverage({0, 5, 8});
  rewrite_table();
  expect_full_coverage({0, 5, 8});
}

TEST_F(HoldingsTest, LargeZoneReplacesTheOnlyCopiesOfLostMembers) {
  constexpr size_t kMemberCount = 80;
  options_.node.membership = {.copy_count = 1, .absence_timeout = 1h};
  create_database(kMemberCount);
  start_together(1, kMemberCount);
  wait_for_fills();
  for (size_t index = kMemberCount / 2 + 1; index <= kMemberCount; ++index) get_node(index).crash();
  run_for(2s);
  const uint64_t coverage_percent = get_status(0).disk.get_coverage_percent();
  EXPECT_LT(coverage_percent, 100);
  for (size_t index = 1; index <= kMemberCount / 2; ++index) {
    EXPECT_EQ(get_status(index).disk.get_coverage_percent(), coverage_percent) << index;
  }
  run_for(3s);
  expect_full_coverage({0, 1, kMemberCount / 2});
}

TEST_F(HoldingsTest, ManyCacheOnlyNodesNoticeASilentPeerLaterThanReadersDo) {
  constexpr size_t kMemberCount = 40;
  options_.node.membership = {.copy_count = 1, .absence_timeout = 1h};
  create_database(kMemberCount);
  for (size_t index = 1; index <= kMemberCount; ++index) get_node(index).get_options().role = StartupRole::kCacheOnly;
  start_together(1, kMemberCount);
  wait_for_fills();
  rewrite_table();
  run_for(10s);
  EXPECT_EQ(get_status(1).disk.get_coverage_percent(), 100);
  for (size_t index = kMemberCount / 2; index <= kMemberCount; ++index) get_node(index).pause();
  run_for(2s);
  EXPECT_LT(get_status(0).disk.get_coverage_percent(), 100);
  EXPECT_EQ(get_status(1).disk.get_coverage_percent(), 100);
  run_for(6s);
  expect_full_coverage({0});
}

TEST_F(HoldingsTest, MemberOnAFullFileSystemAnnouncesItsRealCapacity) {
  options_.node.membership.copy_count = 1;
  create_database(4);
  for (size_t index = 1; index <= 4; ++index) get_node(index).attach_disk(2 * kMiB);
  get_node(1).get_disk()->get_behavior().max_data_bytes = 2 * kMiB / 10;
  start_together(1, 4);
  run_for(10s);
  EXPECT_TRUE(get_status(1).disk.is_file_system_full);
  const MemberId id = get_status(1).placement->get_own_id();
  EXPECT_LE(get_status(0).placement->find_member(id)->capacity_bytes, 2 * kMiB / 10);
  expect_full_coverage({0, 1, 2});
  rewrite_table();
  expect_full_coverage({0, 1, 2});

  get_node(1).get_disk()->get_behavior() = {};
  run_for(3s);
  EXPECT_FALSE(get_status(1).disk.is_file_system_full);
  EXPECT_GT(get_status(0).placement->find_member(id)->capacity_bytes, kMiB);
}

TEST_F(HoldingsTest, MemberThatItsPeersCannotReachHoldsNoOnlyCopy) {
  options_.node.membership.copy_count = 1;
  create_database(3);
  start_together(1, 2);
  wait_for_fills();
  start_followers(3, 3);
  get_cluster().get_network().stop_listening(get_node(3).get_address());
  run_for(5s);
  EXPECT_TRUE(get_status(3).disk.is_address_unreachable);
  EXPECT_FALSE(get_status(1).disk.is_address_unreachable);
  EXPECT_EQ(get_status(1).disk.unreachable_peer_count, 1);
  expect_full_coverage({0, 1, 2, 3});
  rewrite_table();
  expect_full_coverage({0, 1, 2, 3});
}

TEST_F(HoldingsTest, TwoCopiesOnDisksThatFitFewerCoverTheDatabase) {
  options_.node.membership.copy_count = 2;
  create_database(4);
  for (size_t index = 1; index <= 4; ++index) get_node(index).attach_disk(count_database_bytes() * 16 / 10 / 4);
  start_followers(1, 4);
  run_for(10s);
  EXPECT_EQ(get_status(1).placement->get_copy_count(), 1);
  EXPECT_EQ(get_status(1).disk.requested_copy_count, 2);
  expect_full_coverage({0, 1, 4});
}

TEST_F(HoldingsTest, DatabaseThatOutgrowsItsSecondCopyNeverLosesTheFirst) {
  options_.node.membership.copy_count = 2;
  create_database(4);
  for (size_t index = 1; index <= 4; ++index) get_node(index).attach_disk(count_database_bytes() * 26 / 10 / 4);
  start_together(1, 4);
  wait_for_fills();
  commit_write({"TABLE.CREATE", "new"});
  const std::vector<std::string> old_keys = list_keys("packs/");
  download_counts_.clear();
  fill_table("new", kRowCount * 3 / 4, 'b');
  wait_for_collection();
  EXPECT_EQ(get_status(1).placement->get_copy_count(), 1);
  for (const std::string& key : old_keys) EXPECT_FALSE(download_counts_.contains(key)) << key;
  expect_full_coverage({0, 1, 4});
}

TEST_F(HoldingsTest, ZeroedFileOfAPeerDoesNotSpread) {
  create_database(2);
  start_followers(1, 1);
  wait_for_fills();
  DiskFiles files = get_node(1).get_disk()->get_files();
  files.data.write_bytes(0, std::string(count_database_bytes(), '\0'));
  get_node(1).get_disk()->replace_files(files);
  start_followers(2, 2);
  ASSERT_TRUE(run_until([&] { return get_status(2).disk.get_local_coverage_percent() == 100; }));
  get_node(1).crash();
  run_for(1s);
  expect_full_coverage({0, 2});
}

TEST_F(HoldingsTest, MemberThatStopsHandsOverItsOnlyCopies) {
  options_.node.membership.copy_count = 1;
  create_database(3);
  start_together(1, 3);
  wait_for_fills();
  download_counts_.clear();
  const Future<Status> handover = get_node(1).get_node().hand_over_packs();
  ASSERT_TRUE(run_until([&] { return handover.is_ready(); }, 2s));
  EXPECT_EQ(get_branch_count("packs handed over"), 1);
  get_node(1).crash();
  run_for(100ms);
  EXPECT_THAT(download_counts_, IsEmpty());
  expect_full_coverage({0, 2, 3});
}

TEST_F(HoldingsTest, EmptyFollowersFillFromEachOther) {
  options_.node.memory_cache_bytes = kMiB;
  create_database(9, 4);
  start_followers(1, 1);
  wait_for_fills();
  download_counts_.clear();
  for (SimulatedNode& node : get_cluster().get_nodes())
    get_cluster().get_network().limit_bandwidth(node.get_address(), kMiB, kMiB);
  start_followers(2, 9);
  wait_for_fills();
  EXPECT_THAT(download_counts_, IsEmpty());
  for (size_t index = 1; index <= 9; ++index) {
    EXPECT_LT(get_status(index).peers.served_bytes, 8 * get_status(index).disk.used_bytes / 4) << index;
  }
}

TEST_F(HoldingsTest, CacheOnlyNodeCopiesAnImportBeforeItsCommit) {
  create_database(2);
  get_node(1).get_options().role = StartupRole::kCacheOnly;
  start_followers(1, 1);
  wait_for_fills();
  TestImport import = upload_import();
  run_for(3s);
  inject_fault(1, kGet, "packs/", StoreFault::kFailRequest);
  commit_import(import);
  expect_import_without_store(0);

  // The copies that were made before the commit have trailers too.
  wait_for_checkpoint();
  inject_fault(2, kGet, "packs/", StoreFault::kFailRequest);
  start_followers(2, 2);
  wait_for_fills();
  EXPECT_EQ(get_branch_count("pack verified against its directory"), 0);
}

TEST_F(HoldingsTest, FollowerThatStartsBetweenAnImportAndItsCheckpointWaitsForItsPacks) {
  create_database(1);
  TestImport import = upload_import();
  inject_fault(0, StoreOperation::kPut, "checkpoints/", StoreFault::kHoldRequest);
  commit_import(import);
  inject_fault(1, kGet, get_pack_key_prefix(get_first_import_pack(import.get_id())), StoreFault::kHoldRequest);
  start_followers(1, 1);
  EXPECT_FALSE(run_until([&] { return get_status(1).is_usable(); }, 10s));
  EXPECT_LT(get_status(1).disk.get_coverage_percent(), 60);
  remove_faults(1);
  ASSERT_TRUE(run_until([&] { return get_status(1).is_warm; }));
  expect_import_without_store(1);
}

}  // namespace
}  // namespace fstore::simulation
