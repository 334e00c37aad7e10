#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using testing::IsEmpty;
using testing::Not;
using enum StoreOperation;
using enum StoreFault;

class AdopterTest : public ClusterFixture {
 protected:
  AdopterTest() { options_.roles = {StartupRole::kPrimary, StartupRole::kFollower}; }

  AdoptionSummary get_adoption_summary() { return get_engine(1).get_adoption_statistics().get_summary(); }

  // Of the follower's trees.
  size_t count_uncached_roots(std::optional<std::string_view> table = std::nullopt) {
    const std::shared_ptr<const Snapshot> snapshot = get_snapshot(1);
    const PageCache& cache = get_node(1).get_node().get_page_fetcher().get_cache();
    size_t root_count = 0;
    snapshot->handles.visit_from(0, [&](TableId id, const TableHandle& handle) {
      if (table && snapshot->names.find_table(*table) != id) return true;
      const TableDescriptor& descriptor = handle.descriptor;
      for (const Tree& run : descriptor.runs) root_count += cache.contains_page(run.root.page.key) ? 0 : 1;
      if (!descriptor.base.is_empty()) root_count += cache.contains_page(descriptor.base.root.page.key) ? 0 : 1;
      return true;
    });
    return root_count;
  }

  // Fails if the follower needs the store for any row of the table.
  void expect_table_is_warm(const std::string& table) {
    const auto& pack_reads = record_requests(1, kGet, "packs/");
    EXPECT_EQ(scan_table(1, table), scan_table(0, table));
    EXPECT_THAT(pack_reads, IsEmpty());
  }
};

TEST_F(AdopterTest, RebuildsNewPagesWithoutFetchingPacks) {
  options_.node.primary.checkpoint.retention = 10min;  // No relocation, whose interior pages are fetched.
  start_cluster();
  const auto& pack_reads = record_requests(1, kGet, "packs/");
  fill_table("t", 2000, 'a');
  for (size_t round = 0; round < 20; ++round) {  // Writes runs, merges runs, and merges them into the base.
    wait_for_checkpoint();
    fill_table("t", 100, static_cast<char>('b' + round), round + 1);
  }
  wait_for_checkpoint();
  EXPECT_EQ(get_snapshot(1)->checkpoint.id, read_stored_root().checkpoint.id);
  EXPECT_THAT(pack_reads, IsEmpty());
  expect_table_is_warm("t");
}

TEST_F(AdopterTest, RowsInOverlayStayWarmWhenInputPagesAreNotCached) {
  start_cluster();
  fill_table("t", 1000, 'a');
  wait_for_checkpoint();
  // Prewarming would otherwise cache the input pages.
  for (const std::string& pack : list_keys("packs/")) inject_fault(1, kGet, pack, kFailRequest);
  restart_node(1);
  fill_table("t", 1000, 'b');
  wait_for_checkpoint();
  EXPECT_GT(get_branch_count("pages fetched because their inputs are not cached"), 0);
  EXPECT_EQ(get_snapshot(1)->checkpoint.id, 2);
  expect_table_is_warm("t");
}

TEST_F(AdopterTest, RelocationMakesNoRowCold) {
  start_cluster();
  commit_write({"TABLE.CREATE", "temporary"});
  fill_table("t", 500, 'a');
  fill_table("temporary", 3000, 'a');
  wait_for_checkpoint();
  const std::vector<std::string> old_packs = list_keys("packs/");
  commit_write({"TABLE.DROP", "temporary"});
  run_for(5 * kRetention);
  EXPECT_GT(get_branch_count("page relocated"), 0);
  for (const std::string& pack : old_packs) EXPECT_THAT(list_keys(pack), IsEmpty());
  expect_table_is_warm("t");
}

TEST_F(AdopterTest, SkipsCheckpointsWithOneAdoption) {
  start_cluster();
  commit_write({"TABLE.CREATE", "u", "unchanged"});
  fill_table("unchanged", 10, 'a');
  wait_for_checkpoint();
  const AdoptionSummary before = get_adoption_summary();
  get_node(1).pause_executor(ExecutorRole::kAdoption);
  for (const std::string table : {"t", "u", "t"}) {
    fill_table(table, 10, 'b');
    wait_for_checkpoint();
  }
  get_node(1).resume_executor(ExecutorRole::kAdoption);
  run_for(100ms);

  EXPECT_EQ(get_snapshot(1)->checkpoint.id, 4);
  EXPECT_EQ(get_adoption_summary().adoption_count, before.adoption_count + 1);
  EXPECT_EQ(get_adoption_summary().replaced_handle_count, before.replaced_handle_count + 2);
  for (const std::string table : {"t", "u", "unchanged"}) expect_table_is_warm(table);
}

TEST_F(AdopterTest, AdoptsFromFullCatalogWhenManifestsAreCollected) {
  options_.node.primary.checkpoint.min_retained_manifest_count = 1;
  start_cluster();
  get_node(1).pause_executor(ExecutorRole::kAdoption);
  for (size_t round = 0; round < 20; ++round) {
    put_row(make_key(round), "1");
    wait_for_checkpoint();
  }
  get_node(1).resume_executor(ExecutorRole::kAdoption);
  run_for(100ms);
  EXPECT_EQ(get_branch_count("adoption from the full catalog"), 1);
  EXPECT_EQ(get_snapshot(1)->memtables.size(), 1);
  EXPECT_EQ(scan_table(1, "t"), scan_table(0, "t"));
}

TEST_F(AdopterTest, SchemaChangesDuringFirstPhaseAreAppliedAndSurviveCommit) {
  start_cluster();
  commit_write({"TABLE.CREATE", "dropped", "renamed"});
  for (const std::string table : {"t", "dropped", "renamed"}) fill_table(table, 10, 'a');
  inject_fault(1, kGet, "checkpoints/", kHoldResponse);
  wait_for_checkpoint();
  commit_write({"TABLE.DROP", "dropped", "t"});
  commit_write({"TABLE.CREATE", "t"});
  commit_write({"TABLE.RENAME", "renamed", "u"});
  EXPECT_EQ(run_read(1, {"TABLE.LIST"}), R"(["t", "u"])");
  ASSERT_EQ(get_snapshot(1)->checkpoint.id, 0);

  remove_faults(1);
  run_for(50ms);
  EXPECT_EQ(get_snapshot(1)->checkpoint.id, 1);
  EXPECT_EQ(get_adoption_summary().rebased_count, 1);
  EXPECT_EQ(get_snapshot(1)->handles.size(), 1);
  EXPECT_THAT(scan_table(1, "t"), IsEmpty());
  EXPECT_THAT(scan_table(1, "u"), Not(IsEmpty()));
}

TEST_F(AdopterTest, AdoptsWithoutPageList) {
  start_cluster();
  get_node(1).pause_executor(ExecutorRole::kAdoption);
  fill_table("t", 100, 'a');
  wait_for_checkpoint();
  get_bucket().delete_object(get_page_list_key({1, 1}));
  get_node(1).resume_executor(ExecutorRole::kAdoption);
  run_for(100ms);
  EXPECT_EQ(get_snapshot(1)->checkpoint.id, 1);
  EXPECT_EQ(scan_table(1, "t"), scan_table(0, "t"));
}

TEST_F(AdopterTest, NodeWithDiskWarmsPagesOfArrivedPacksWhileAnotherIsLate) {
  options_.node.primary.checkpoint.pack_bytes = 16 * kKiB;
  start_cluster();
  get_node(1).attach_disk(64 * kMiB);
  restart_node(1);
  fill_table("t", 5000, 'a');
  wait_for_merges();
  run_for(2s);
  get_node(1).pause_executor(ExecutorRole::kAdoption);
  fill_table("t", 400, 'b');
  wait_for_checkpoint();
  inject_fault(1, kGet, list_keys("packs/").back(), kHoldRequest);
  const PageCache& cache = get_node(1).get_node().get_page_fetcher().get_cache();
  const size_t used_bytes = cache.get_used_bytes();
  get_node(1).resume_executor(ExecutorRole::kAdoption);
  run_for(200ms);
  EXPECT_LT(get_snapshot(1)->checkpoint.id, get_snapshot(0)->checkpoint.id);
  EXPECT_GT(cache.get_used_bytes(), used_bytes + 48 * kKiB);
}

class UndeliveredPackTest : public AdopterTest {
 protected:
  void expect_warm_adoption(StoreFault fault) {
    options_.node.primary.checkpoint.retention = 10min;  // No relocation, whose interior pages are fetched.
    start_cluster();
    get_node(1).attach_disk(64 * kMiB);
    restart_node(1);
    commit_write({"TABLE.CREATE", "large"});
    fill_table("large", 20'000, 'a');  // The missing packs hardly lower the disk's coverage.
    fill_table("t", 10, 'a');
    wait_for_merges();
    run_for(2s);
    scan_table(1, "t");
    inject_fault(1, kGet, "packs/", fault);
    for (const char fill : {'b', 'c'}) {
      fill_table("t", 1, fill);
      wait_for_checkpoint();
      ASSERT_TRUE(run_until([&] { return get_snapshot(1)->checkpoint == get_snapshot(0)->checkpoint; }, 15s));
      ASSERT_EQ(count_uncached_roots("t"), 0);
      EXPECT_EQ(scan_table(1, "t"), scan_table(0, "t"));
    }
  }
};

TEST_F(UndeliveredPackTest, NodeWithDiskRebuildsPagesOfFailingPack) { expect_warm_adoption(kFailRequest); }

TEST_F(UndeliveredPackTest, NodeWithDiskRebuildsPagesOfStalledPack) { expect_warm_adoption(kHoldRequest); }

TEST_F(AdopterTest, FullCacheWarmsOnlyTablesThatClientsRead) {
  options_.node.memory_cache_bytes = 512 * kKiB;
  start_cluster();
  get_node(1).attach_disk(64 * kMiB);
  restart_node(1);
  commit_write({"TABLE.CREATE", "read", "unread"});
  for (const std::string table : {"t", "read", "unread"}) fill_table(table, 5000, 'a');
  wait_for_merges();
  for (size_t round = 0; round < 3; ++round) scan_table(1, "t");
  ASSERT_TRUE(get_node(1).get_node().get_page_fetcher().get_cache().is_full());
  run_read(1, {"ROW.GET", "read", make_key(0)});

  for (size_t round = 0; round < 3; ++round) {  // Each new handle inherits the reads.
    for (const std::string table : {"read", "unread"}) fill_table(table, 1, static_cast<char>('b' + round));
    wait_for_checkpoint();
    EXPECT_EQ(count_uncached_roots("read"), 0);
    EXPECT_GT(count_uncached_roots("unread"), 0);
  }
  expect_table_is_warm("unread");
}

// The follower is two checkpoints behind, and its adoption executor is so slow that warming either takes 2 s.
class StarvedAdopterTest : public AdopterTest {
 protected:
  static constexpr size_t kTableCount = 2560;

  static std::string get_table_name(size_t index) { return fmt::format("table{}", index); }

  void starve_adoption_behind_two_checkpoints() {
    get_node(1).pause_executor(ExecutorRole::kAdoption);
    for (size_t index = 0; index < 2 * kTableCount;) {
      Transaction transaction;
      for (size_t count = 0; count < kTableCount; ++count, ++index) {
        transaction.push_back({Mutation::Type::kCreateTable, get_table_name(index)});
        transaction.push_back({Mutation::Type::kPutRow, get_table_name(index), "key", "value"});
      }
      get_cluster().get_scheduler().wait_for_future(get_node(0).get_node().submit_write(
          1, std::move(transaction), kAnyTerm, get_node(0).get_node().get_control_executor().get_time(), /*token=*/0));
      wait_for_checkpoint();
    }
    get_node(1).get_executor(ExecutorRole::kAdoption).set_preemption([] { return 200ms; });
    get_node(1).resume_executor(ExecutorRole::kAdoption);
  }
  bool has_follower_caught_up() { return get_snapshot(1)->checkpoint == get_snapshot(0)->checkpoint; }
  uint64_t get_partial_warming_count() {
    return get_engine(1).get_background_times().partial_warming_count.get_value();
  }
};

TEST_F(StarvedAdopterTest, NodeWithDiskStopsWarmingAtNextCheckpoint) {
  start_cluster();
  get_node(1).attach_disk(64 * kMiB);
  restart_node(1);
  run_for(2s);
  starve_adoption_behind_two_checkpoints();
  const uint64_t checkpoint_id = get_snapshot(0)->checkpoint.id;
  put_row("key", "value");
  ASSERT_TRUE(run_until([&] { return get_snapshot(1)->checkpoint.id >= checkpoint_id; }, 2s));
  EXPECT_EQ(get_partial_warming_count(), 1);
  expect_table_is_warm(get_table_name(2 * kTableCount - 1));
}

TEST_F(StarvedAdopterTest, NodeWithDiskWarmsEveryPageWithoutNextCheckpoint) {
  start_cluster();
  get_node(1).attach_disk(64 * kMiB);
  restart_node(1);
  run_for(2s);
  starve_adoption_behind_two_checkpoints();
  ASSERT_TRUE(run_until([&] { return has_follower_caught_up(); }));
  EXPECT_EQ(get_partial_warming_count(), 0);
  EXPECT_EQ(count_uncached_roots(), 0);
}

TEST_F(StarvedAdopterTest, NodeWithoutDiskWarmsEveryPage) {
  start_cluster();
  starve_adoption_behind_two_checkpoints();
  ASSERT_TRUE(run_until([&] { return has_follower_caught_up(); }));
  EXPECT_EQ(get_partial_warming_count(), 0);
  expect_table_is_warm(get_table_name(2 * kTableCount - 1));
}

// The follower cannot rebuild the new pages of "t", and has no page of "other".
class ColdAdopterTest : public AdopterTest {
 protected:
  void SetUp() override {
    options_.node.min_retention = kRetention;
    start_cluster();
    commit_write({"TABLE.CREATE", "other"});
    fill_table("t", 1000, 'a');
    fill_table("other", 10, 'a');
    wait_for_checkpoint();
    for (const std::string& pack : list_keys("packs/")) inject_fault(1, kGet, pack, kFailRequest);
    restart_node(1);
  }

  void expect_adoption_before_collection(std::string_view key_prefix, StoreFault fault) {
    inject_fault(1, kGet, key_prefix, fault);
    fill_table("t", 1000, 'b');
    wait_for_checkpoint();
    EXPECT_EQ(get_snapshot(1)->checkpoint.id, 1);
    EXPECT_TRUE(run_until([&] { return get_snapshot(1)->checkpoint.id == 2; }, kRetention / 2));
    remove_faults(1);
    for (const std::string table : {"t", "other"}) EXPECT_EQ(scan_table(1, table), scan_table(0, table));
  }
};

TEST_F(ColdAdopterTest, FailingPackDoesNotPostponeAdoptionPastRetention) {
  expect_adoption_before_collection("packs/", kFailRequest);
}

TEST_F(ColdAdopterTest, StalledPackDoesNotPostponeAdoptionPastRetention) {
  expect_adoption_before_collection("packs/", kHoldRequest);
}

TEST_F(ColdAdopterTest, FailingPageListDoesNotPostponeAdoptionPastRetention) {
  expect_adoption_before_collection(get_page_list_key({1, 2}), kFailRequest);
}

TEST_F(ColdAdopterTest, StalledPageListDoesNotPostponeAdoptionPastRetention) {
  expect_adoption_before_collection(get_page_list_key({1, 2}), kHoldRequest);
}

TEST_F(ColdAdopterTest, OverlayKeepsServingThroughOutageThatBeginsDuringWarming) {
  const auto client = get_node(1).connect_client();
  inject_fault(1, kGet, "packs/", kHoldRequest);
  fill_table("t", 1000, 'b');
  wait_for_checkpoint();
  const auto read_first_row = [&] {
    return format_result(get_cluster().run_command(*client, {"ROW.GET", "t", make_key(0)}));
  };
  const std::string row = read_first_row();
  ASSERT_THAT(row, testing::HasSubstr("bbb"));

  inject_fault(1, kGet, "", kFailRequest);
  run_for(5 * kRetention);
  EXPECT_EQ(read_first_row(), row);
  remove_faults(1);
  ASSERT_TRUE(run_until([&] { return get_snapshot(1)->checkpoint.id >= 2; }, 1s));
  expect_table_is_warm("t");
}

}  // namespace
}  // namespace fstore::simulation
