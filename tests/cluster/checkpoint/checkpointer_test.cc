#include <algorithm>
#include <numeric>

#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using testing::IsEmpty;
using enum StoreOperation;
using enum StoreFault;

class CheckpointerTest : public ClusterFixture {
 protected:
  CheckpointerTest() { options_.roles = {StartupRole::kPrimary, StartupRole::kFollower}; }

  void create_tables(size_t first_index, size_t table_count) {
    for (size_t index = first_index; index < first_index + table_count; ++index) {
      commit_write({"TABLE.CREATE", make_key(index)});
      fill_table(make_key(index), 1, 'a');
    }
    wait_for_checkpoint();
  }
  struct CheckpointBytes {
    uint64_t mean;    // Includes the share of the full catalogs.
    uint64_t median;  // Of a checkpoint without a full catalog.
  };
  CheckpointBytes measure_checkpoint_bytes(size_t changed_table_count) {
    constexpr uint64_t kCheckpointCount = 128;  // The longest interval between two full catalogs.
    std::vector<uint64_t> byte_counts;
    while (byte_counts.size() < kCheckpointCount) {
      for (size_t index = 0; index < changed_table_count; ++index) fill_table(make_key(index), 1, 'b');
      const uint64_t bytes_before = get_store(0).get_traffic().bytes_written;
      wait_for_checkpoint();
      byte_counts.push_back(get_store(0).get_traffic().bytes_written - bytes_before);
    }
    std::ranges::sort(byte_counts);
    return {std::reduce(byte_counts.begin(), byte_counts.end()) / kCheckpointCount, byte_counts[kCheckpointCount / 2]};
  }
  // Replaces every pack with `bytes`, or deletes it, after writing the table "t". No cache has the pages.
  void start_with_damaged_table(const std::optional<std::string>& bytes) {
    start_cluster();
    fill_table("t", 100, 'a');
    wait_for_checkpoint();
    for (const std::string& key : list_keys("packs/")) {
      get_bucket().delete_object(key);
      if (bytes) ASSERT_TRUE(get_bucket().put_object({key, share_bytes(*bytes)}));
    }
    for (const size_t index : {0, 1}) restart_node(index);
  }
  // A table "t" of 2,000 rows whose merges take many steps, on nodes that cache little of it.
  void start_with_large_table() {
    options_.node.memory_cache_bytes = 32 * kKiB;
    options_.node.primary.checkpoint.pack_bytes = 8 * kKiB;
    options_.node.primary.checkpoint.layout = {.page_bytes = 512, .merge_threshold_bytes = 0};
    start_cluster();
    fill_table("t", 2000, 'a');
    wait_for_checkpoint();
  }
  void expect_no_packs_after_drop() {
    commit_write({"TABLE.DROP", "t"});
    EXPECT_TRUE(run_until([&] { return list_keys("packs/").empty(); }, 20 * kRetention));
  }
  void expect_checkpoints_continue() {
    fill_table("t", 50, 'b');
    wait_for_checkpoint();
    EXPECT_GT(get_branch_count("merge postponed because a page is unreadable"), 0);
    EXPECT_EQ(read_row(1, make_key(0)), '"' + std::string(200, 'b') + '"');
    EXPECT_EQ(read_row(1, make_key(99)), "UNAVAILABLE");
  }
};

TEST_F(CheckpointerTest, BytesFollowChangedTablesNotTableCount) {
  options_.node.primary.checkpoint.interval = 200ms;
  options_.node.primary.checkpoint.retention = 10min;  // No relocation.
  start_cluster();
  create_tables(0, 50);
  const CheckpointBytes small_catalog = measure_checkpoint_bytes(5);
  create_tables(50, 1000);
  const CheckpointBytes large_catalog = measure_checkpoint_bytes(5);
  EXPECT_LT(large_catalog.median, small_catalog.median * 11 / 10);
  EXPECT_LT(large_catalog.mean, small_catalog.mean * 5 / 4);
  EXPECT_LT(measure_checkpoint_bytes(50).mean, small_catalog.mean * 10);
}

TEST_F(CheckpointerTest, CheckpointHoldsExactlyItsLogPrefix) {
  start_cluster();
  const Position cut_position = put_row("k", "before the cut");
  inject_fault(0, kPut, "packs/", kHoldRequest);
  ASSERT_TRUE(run_until([&] { return get_store(0).get_held_request_count() > 0; }));
  put_row("k", "after the cut");
  EXPECT_EQ(read_stored_root().checkpoint.id, 0) << "the root must not name pages that are not durable";
  remove_faults(0);
  ASSERT_TRUE(run_until([&] { return read_stored_root().checkpoint.id == 1; }));

  for (const size_t index : {0, 1}) get_node(index).crash();
  for (const std::string& key : list_keys("log/")) get_bucket().delete_object(key);
  restart_node(1);
  const Response response = run_command(1, {"ROW.GET", "t", "k"});
  EXPECT_EQ(response.get_position(), cut_position);
  EXPECT_EQ(format_result(response), R"("before the cut")");
}

TEST_F(CheckpointerTest, ScatteredMergesInStepsCombineWithRelocation) {
  start_with_large_table();
  std::string fills(2000, 'a');
  for (size_t round = 0; round < 12; ++round) {
    const size_t stride = 3 + round % 5;
    const auto fill = static_cast<char>('b' + round);
    fill_table("t", fills.size() / stride, fill, stride);
    for (size_t index = 0; index < fills.size() / stride; ++index) fills[index * stride] = fill;
    wait_for_checkpoint();
  }
  wait_for_merges();
  EXPECT_GT(get_branch_count("merge in several steps"), 20);
  EXPECT_GT(get_branch_count("page relocated"), 0);
  EXPECT_EQ(get_node(0).get_node().get_status().last_store_error, "");

  restart_node(1);
  const std::vector<std::string> fields = scan_table(1, "t");
  ASSERT_EQ(fields.size(), 2 * fills.size());
  for (size_t index = 0; index < fills.size(); ++index)
    ASSERT_EQ(fields[2 * index + 1], std::string(200, fills[index]));
  expect_no_packs_after_drop();
}

TEST_F(CheckpointerTest, MergeContinuesOnceAnUnreadablePageIsRestored) {
  start_with_large_table();
  const std::vector<std::string> keys = list_keys("packs/");
  // The packs of the leaves have the table's key order.
  std::map<std::string, SharedBytes> removed_packs;
  for (const std::string& key : std::span(keys).subspan(keys.size() / 2, 3)) {
    removed_packs[key] = get_bucket().get_object({key})->body;
    get_bucket().delete_object(key);
  }
  fill_table("t", 1000, 'b', 2);
  ASSERT_TRUE(run_until([&] { return get_branch_count("merge postponed because a page is unreadable") > 0; }, 2min));
  EXPECT_GT(get_branch_count("merge in several steps"), 0);

  for (const auto& [key, body] : removed_packs) ASSERT_TRUE(get_bucket().put_object({key, body}));
  wait_for_collection();
  restart_node(1);
  const std::vector<std::string> fields = scan_table(1, "t");
  ASSERT_EQ(fields.size(), 4000);
  for (size_t index = 0; index < 2000; ++index) ASSERT_EQ(fields[2 * index + 1].front(), index % 2 == 0 ? 'b' : 'a');
  expect_no_packs_after_drop();
}

TEST_F(CheckpointerTest, CheckpointsDoNotWaitForTheInputsOfMerges) {
  start_with_large_table();
  commit_write({"TABLE.CREATE", "other"});
  hold_reads_of_current_packs(0);
  fill_table("t", 1000, 'b', 2);
  const TimePoint start_time = get_time();
  for (char fill = 'c'; fill < 'h'; ++fill) {
    fill_table("other", 1, fill);
    wait_for_checkpoint();
  }
  EXPECT_LT(get_time() - start_time, 6 * options_.node.primary.checkpoint.interval);
  EXPECT_GT(get_store(0).get_held_request_count(), 0);
  EXPECT_EQ(read_row(1, make_key(1998)), '"' + std::string(200, 'b') + '"');

  remove_faults(0);
  wait_for_merges();
  EXPECT_EQ(read_row(1, make_key(1998)), '"' + std::string(200, 'b') + '"');
  commit_write({"TABLE.DROP", "other"});
  expect_no_packs_after_drop();
}

TEST_F(CheckpointerTest, RestartedPrimaryFinishesMergeWithoutFurtherWrites) {
  start_with_large_table();
  CommandLine command{"ROW.DEL", "t"};
  for (size_t index = 0; index < 2000; index += 2) command.push_back(make_key(index));
  commit_write(command);
  ASSERT_TRUE(run_until([&] { return get_branch_count("merge in several steps") > 3; }));
  restart_node(0);
  wait_for_takeover(0);
  wait_for_merges();
  const std::shared_ptr<const Snapshot> snapshot = get_snapshot(1);
  EXPECT_EQ(snapshot->handles.find(*snapshot->names.find_table("t"))->descriptor.base.row_count, 1000);
  EXPECT_EQ(scan_table(1, "t").size(), 2 * 1000);
  expect_no_packs_after_drop();
}

TEST_F(CheckpointerTest, RestartedPrimaryMergesDeletionsOfIdleTableByTheBytesThatTheyHide) {
  options_.node.primary.checkpoint.layout = {.page_bytes = 2 * kKiB, .merge_threshold_bytes = 32 * kKiB};
  start_cluster();
  fill_table("t", 4000, 'a');
  wait_for_checkpoint();
  const auto get_run_count = [&] {
    const std::shared_ptr<const Snapshot> snapshot = get_snapshot(1);
    return snapshot->handles.find(*snapshot->names.find_table("t"))->descriptor.runs.size();
  };
  hold_reads_of_current_packs(0);
  restart_node(0);
  wait_for_takeover(0);
  CommandLine command{"ROW.DEL", "t"};  // 8 KB that hide 100 KB.
  for (size_t index = 0; index < 500; ++index) command.push_back(make_key(index));
  commit_write(command);
  wait_for_checkpoint();
  ASSERT_EQ(get_run_count(), 1);

  restart_node(0);
  remove_faults(0);
  wait_for_takeover(0);
  EXPECT_TRUE(run_until([&] { return get_run_count() == 0; }));
  EXPECT_EQ(scan_table(1, "t").size(), 2 * 3500);
}

TEST_F(CheckpointerTest, FollowerRebuildsPagesBesideLargeRowWithoutFetching) {
  options_.node.primary.checkpoint.layout.merge_threshold_bytes = 0;
  options_.node.primary.checkpoint.retention = 10min;  // No relocation.
  start_cluster();
  const auto& fetched_keys = record_requests(1, kGet, "packs/");
  for (const char fill : {'a', 'b'}) {
    put_row(make_key(5), std::string(2 * kMaxSharedLeafBytes, fill));
    wait_for_checkpoint();
    fill_table("t", 5, fill, 2);
    wait_for_checkpoint();
    EXPECT_EQ(scan_table(1, "t").size(), 2 * 6);
  }
  EXPECT_THAT(fetched_keys, IsEmpty());
  EXPECT_EQ(read_row(1, make_key(5)), '"' + std::string(2 * kMaxSharedLeafBytes, 'b') + '"');
}

TEST_F(CheckpointerTest, FollowerRebuildsMostLeavesOfMergeSteps) {
  options_.node.primary.checkpoint.pack_bytes = 4 * kKiB;
  options_.node.primary.checkpoint.layout = {.page_bytes = 2 * kKiB, .merge_threshold_bytes = 0};
  options_.node.primary.checkpoint.retention = 10min;  // No relocation.
  start_cluster();
  fill_table("t", 4000, 'a');
  wait_for_checkpoint();
  const uint64_t bytes_before = get_store(1).get_traffic().bytes_read;
  fill_table("t", 1000, 'b', 4);
  wait_for_merges();
  EXPECT_GT(get_branch_count("merge in several steps"), 3);
  EXPECT_LT(get_store(1).get_traffic().bytes_read - bytes_before, 4000 * 200 / 3);
  const auto& fetched_keys = record_requests(1, kGet, "packs/");
  EXPECT_EQ(scan_table(1, "t").size(), 2 * 4000);
  EXPECT_THAT(fetched_keys, IsEmpty());
}

TEST_F(CheckpointerTest, SlowFullCatalogDelaysNoCheckpointAndKeepsItsOwnState) {
  options_.node.primary.checkpoint.catalog_shard_entry_count = 3;
  options_.node.primary.checkpoint.min_retained_manifest_count = 1;
  start_cluster();
  create_tables(0, 30);
  get_store(0).set_request_hook([](const StoreRequest& request, RequestBehavior& behavior) {
    if (request.operation == kPut && request.key.ends_with(".catalog-0")) behavior.fault = kHoldRequest;
    if (request.operation == kPut && request.key.find(".catalog-") != std::string::npos) behavior.request_latency = 2s;
  });
  const auto write_checkpoint = [&] {
    for (size_t index = 0; index < 10; ++index) fill_table(make_key(index), 1, 'b');
    wait_for_checkpoint();
  };
  while (get_store(0).get_held_request_count() == 0) write_checkpoint();
  const uint64_t previous_catalog_id = read_stored_root().catalog_checkpoint_id;
  const uint64_t held_checkpoint_id = read_stored_root().checkpoint.id;

  commit_write({"TABLE.DROP", make_key(28)});
  commit_write({"TABLE.RENAME", make_key(29), "renamed"});
  for (int round = 0; round < 15; ++round) write_checkpoint();
  EXPECT_EQ(read_stored_root().catalog_checkpoint_id, previous_catalog_id);
  remove_faults(0);
  while (read_stored_root().catalog_checkpoint_id == previous_catalog_id) write_checkpoint();

  const Root root = read_stored_root();
  EXPECT_LE(root.catalog_checkpoint_id, held_checkpoint_id);
  std::vector<std::string> names;
  for (uint32_t index = 0; index < root.catalog_shard_count; ++index) {
    const std::string key = get_catalog_shard_key(root.get_checkpoint_name(root.catalog_checkpoint_id), index);
    const Manifest shard = decode_object<Manifest>(*get_bucket().get_object({key})->body).value();
    for (const CatalogEntry& entry : shard.tables) names.push_back(entry.name);
  }
  EXPECT_EQ(names.size(), 31);
  EXPECT_EQ(names.back(), make_key(29));

  restart_node(1);
  EXPECT_EQ(get_snapshot(1)->names.get_table_count(), 30);
  EXPECT_EQ(run_read(1, {"ROW.GET", "renamed", make_key(0)}), '"' + std::string(200, 'a') + '"');
}

TEST_F(CheckpointerTest, IdleDatabaseWritesNothing) {
  start_cluster();
  for (size_t round = 0; round < 20; ++round) create_tables(round, 1);
  run_for(5 * kRetention);
  const auto& written_keys = record_requests(0, kPut, "");
  run_for(5 * kRetention);
  EXPECT_THAT(written_keys, IsEmpty());
}

TEST_F(CheckpointerTest, MissingPackDoesNotStopCheckpoints) {
  start_with_damaged_table(std::nullopt);
  expect_checkpoints_continue();
}

TEST_F(CheckpointerTest, CorruptPackDoesNotStopCheckpoints) {
  start_with_damaged_table(std::string(kMiB, 'x'));
  expect_checkpoints_continue();
}

TEST_F(CheckpointerTest, TruncatedPackDoesNotStopCheckpoints) {
  start_with_damaged_table("");
  expect_checkpoints_continue();
}

TEST_F(CheckpointerTest, RunCountOfDamagedTableStaysBounded) {
  start_with_damaged_table(std::nullopt);
  for (size_t round = 0; round < 30; ++round) {
    fill_table("t", 50, static_cast<char>('A' + round));
    wait_for_checkpoint();
  }
  const std::shared_ptr<const Snapshot> snapshot = get_snapshot(1);
  EXPECT_LE(snapshot->handles.find(*snapshot->names.find_table("t"))->descriptor.runs.size(), 8);
  EXPECT_EQ(read_row(1, make_key(0)), '"' + std::string(200, 'A' + 29) + '"');
}

}  // namespace
}  // namespace fstore::simulation
