#include <random>

#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using testing::HasSubstr;

class FullStoreTest : public ClusterFixture {
 protected:
  static constexpr size_t kRowCount = 4000;

  void SetUp() override {
    CheckpointOptions& checkpoint = options_.node.primary.checkpoint;
    checkpoint.interval = 250ms;
    checkpoint.pack_bytes = 16 * kKiB;
    checkpoint.min_retained_manifest_count = 2;
    checkpoint.layout = {.page_bytes = kKiB, .merge_threshold_bytes = 0};
    start_cluster();
    fill_table("t", kRowCount, 'a');
    wait_for_collection();
  }

  // Sends scattered overwrites for `duration`, without waiting for replies. Returns how many had committed by its end.
  size_t overwrite_rows(Duration duration) {
    std::vector<Future<Response>> replies;
    for (const TimePoint end_time = get_time() + duration; get_time() < end_time; run_for(20ms)) {
      replies.push_back(send_command(0, {"ROW.PUT", "t", make_key(random_() % kRowCount), std::string(200, 'b')}));
    }
    size_t committed_count = 0;
    for (Future<Response>& reply : replies) {
      if (reply.is_ready() && reply.take_value().get_error_code().empty()) ++committed_count;
    }
    return committed_count;
  }

  std::mt19937 random_{1};
};

TEST_F(FullStoreTest, WritesContinueWhenOnlyTheGarbageExceedsTheCapacity) {
  get_bucket().set_capacity(get_bucket().get_stored_bytes() * 9 / 5);
  for (int round = 0; round < 8; ++round) EXPECT_GT(overwrite_rows(8 * kRetention), 0) << "round " << round;
  EXPECT_GT(get_branch_count("writes refused because the store is full"), 1);
  EXPECT_EQ(read_stored_root().term, 1);
  run_for(10 * kRetention);
  restart_node(2);
  EXPECT_EQ(scan_table(2, "t"), scan_table(0, "t"));
}

TEST_F(FullStoreTest, CheckpointThatCannotFitWaitsUntilSparsePacksAreRewritten) {
  // While no whole pack can be read, overwriting a share of each one leaves them sparse.
  get_store(0).set_request_hook([](const StoreRequest& request, RequestBehavior& behavior) {
    if (request.operation == StoreOperation::kGet && request.key.starts_with("packs/") && !request.range) {
      behavior.fault = StoreFault::kFailRequest;
    }
  });
  const size_t table_bytes = get_bucket().get_stored_bytes();
  for (const size_t stride : {7, 11, 13, 17}) {
    fill_table("t", kRowCount / stride, 'b', stride);
    wait_for_collection();
  }
  ASSERT_GT(get_bucket().get_stored_bytes(), 2 * table_bytes);

  // There is space for the log of these rows, and for only a part of their checkpoint.
  get_bucket().set_capacity(get_bucket().get_stored_bytes() + table_bytes * 3 / 2);
  commit_write({"TABLE.CREATE", "other"});
  fill_table("other", kRowCount, 'c');
  const Position position = get_snapshot(0)->point.position;
  run_for(kRetention);
  get_store(0).set_request_hook({});
  ASSERT_TRUE(run_until([&] { return read_stored_root().checkpoint.point.position == position; }, 30 * kRetention));
  EXPECT_GT(get_branch_count("checkpoint abandoned because the store is full"), 0);
  run_for(3 * kRetention);
  put_row("k", "1");
  restart_node(2);
  EXPECT_EQ(scan_table(2, "t"), scan_table(0, "t"));
}

using CompressedFullStoreTest = ClusterFixture;

TEST_F(CompressedFullStoreTest, RewritingContinuesAfterABatchWithoutLivePages) {
  CheckpointOptions& checkpoint = options_.node.primary.checkpoint;
  checkpoint.compresses_pages = true;
  checkpoint.pack_bytes = 64 * kKiB;
  checkpoint.min_retained_manifest_count = 1000;  // Only packs can free space.
  checkpoint.layout.merge_threshold_bytes = 0;
  start_cluster();
  get_store(0).set_request_hook([](const StoreRequest& request, RequestBehavior& behavior) {
    if (request.operation == StoreOperation::kGet && request.key.starts_with("packs/") && !request.range) {
      behavior.fault = StoreFault::kFailRequest;
    }
  });
  // Each table has one pack, which starts with more garbage than a batch holds when it is decompressed.
  for (size_t table = 0; table < 30; ++table) {
    commit_write({"TABLE.CREATE", make_key(table)});
    CommandLine put{"ROW.PUT", make_key(table)};
    CommandLine deletion{"ROW.DEL", make_key(table)};
    for (size_t row = 0; row < 200; ++row) {
      put.insert(put.end(), {make_key(row), std::string(20'000, 'a')});
      if (row < 150) deletion.push_back(make_key(row));
    }
    for (const CommandLine& command : {put, deletion}) {
      commit_write(command);
      wait_for_merges();
    }
  }
  wait_for_collection();

  const size_t value_bytes = count_stored_bytes("packs/") / 2;
  get_bucket().set_capacity(get_bucket().get_stored_bytes() + value_bytes * 7 / 4);
  std::string incompressible_value(value_bytes, '\0');
  std::ranges::generate(incompressible_value, [random = std::mt19937(options_.seed)]() mutable { return random(); });
  const Position position = put_row("k", incompressible_value);
  run_for(kRetention);
  get_store(0).set_request_hook({});
  EXPECT_TRUE(run_until([&] { return read_stored_root().checkpoint.point.position == position; }, 30 * kRetention));
  EXPECT_EQ(get_branch_count("checkpoint abandoned because the store is full"), 1);
}

TEST_F(FullStoreTest, CandidateDeletesGarbageToFreeSpaceForItsTakeover) {
  const size_t initial_bytes = get_bucket().get_stored_bytes();
  commit_write({"TABLE.TRUNCATE", "t"});
  fill_table("t", kRowCount, 'b');
  wait_for_checkpoint();
  get_node(0).crash();
  get_bucket().set_capacity(initial_bytes * 3 / 2);  // Deleting the log alone does not suffice.
  wait_for_takeover(1);
  EXPECT_GT(get_branch_count("garbage collected on a full store"), 0);
  run_for(kRetention);
  put_row("k", "1");
  restart_node(2);
  EXPECT_EQ(read_row(2, make_key(kRowCount - 1)), '"' + std::string(200, 'b') + '"');
}

TEST_F(FullStoreTest, CollectingCandidateDoesNotStarveAStoreCheckThatOutlastsTheRetention) {
  get_node(0).crash();
  get_bucket().set_capacity(get_bucket().get_stored_bytes());
  get_node(1).restart();
  ASSERT_TRUE(run_until([&] { return get_branch_count("garbage collected on a full store") > 0; }));
  get_store(1).set_request_hook([](const StoreRequest& request, RequestBehavior& behavior) {
    if (request.key.starts_with("checkpoints/0000000000/")) behavior.request_latency = kRetention;
  });
  get_bucket().set_capacity(SIZE_MAX);
  ASSERT_TRUE(run_until([&] { return get_node(1).is_primary(); }, 30 * kRetention));
  put_row("k", "1");
  run_for(4 * kRetention);
  EXPECT_THAT(list_keys("checkpoints/0000000000/"), testing::IsEmpty());
}

TEST_F(FullStoreTest, OnlyDropsAreAcceptedUntilTheCheckpointFits) {
  commit_write({"TABLE.CREATE", "dropped"});
  wait_for_collection();
  get_store(0).add_fault_rule({StoreOperation::kPut, "packs/", StoreFault::kFailRequest, ErrorCode::kStoreFull});
  put_row("k", "1");
  run_for(10 * kRetention);
  const Response refusal = run_command(0, {"ROW.PUT", "t", "k", "2"});
  EXPECT_EQ(refusal.get_error_code(), "UNAVAILABLE");
  EXPECT_THAT(refusal.value.text, HasSubstr("the store is full"));
  commit_write({"TABLE.DROP", "dropped"});
  EXPECT_EQ(read_row(2, "k"), R"("1")");

  remove_faults(0);
  run_for(3s);
  put_row("k", "2");
  EXPECT_EQ(read_stored_root().term, 1);
}

}  // namespace
}  // namespace fstore::simulation
