#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

constexpr size_t kValueBytes = 512 * kKiB;

// No checkpoint follows the first write, so the log nodes keep every batch.
class GenerationRecoveryTest : public ClusterFixture {
 protected:
  void SetUp() override {
    options_.log_node_count = 3;
    options_.node.primary.checkpoint.interval = 1h;
    options_.node.primary.overlay_limit_bytes = 1024 * kMiB;
    start_cluster();
    std::vector<std::string> addresses;
    for (SimulatedLogNode& node : get_cluster().get_log_nodes()) {
      node.capacity_bytes = 256 * kMiB;
      node.restart_process();
      addresses.push_back(node.address);
    }
    get_cluster().get_scheduler().run_task(get_cluster().get_executor(), get_cluster().set_log_nodes(addresses));
    ASSERT_TRUE(run_until([&] { return read_stored_root().generation.members.size() == 3; }, 10s));
    run_for(100ms);
  }

  void write_rows(size_t row_count) {
    for (size_t count = 0; count < row_count; ++count) put_row(make_key(row_count_++), std::string(kValueBytes, 'v'));
  }
  void stop_uploads() {
    run_for(1s);
    inject_fault(0, StoreOperation::kPut, "log/", StoreFault::kFailRequest);
  }
  void count_sent_bytes() {
    run_for(100ms);
    for (SimulatedLogNode& node : get_cluster().get_log_nodes()) {
      node.observe_message = [this](const SharedBytes& message) { sent_bytes_ += message->size(); };
    }
  }
  void expect_all_rows(size_t index) {
    EXPECT_EQ(run_read(index, {"ROW.COUNT", "t", "PREFIX", "key", "LATEST"}), std::to_string(row_count_));
  }

  size_t row_count_ = 0;
  size_t sent_bytes_ = 0;
};

TEST_F(GenerationRecoveryTest, ReadsTheUnstoredBatchesOnceAndSkipsTheOthers) {
  write_rows(160);
  stop_uploads();
  write_rows(40);
  count_sent_bytes();
  get_node(0).crash();
  wait_for_takeover(1);
  expect_all_rows(1);
  EXPECT_LT(sent_bytes_, 100 * kValueBytes);
}

TEST_F(GenerationRecoveryTest, ReadsOnlyAWindowAheadOfTheUploads) {
  stop_uploads();
  write_rows(200);
  count_sent_bytes();
  get_node(2).crash();
  inject_fault(1, StoreOperation::kPut, fmt::format("log/{:010}/", 2), StoreFault::kFailRequest);
  get_node(0).crash();
  run_for(10s);
  EXPECT_GT(sent_bytes_, 0);
  EXPECT_LT(sent_bytes_, 170 * kValueBytes);
  remove_faults(1);
  wait_for_takeover(1);
  expect_all_rows(1);
}

TEST_F(GenerationRecoveryTest, WaitsForAReadOfAnyDuration) {
  stop_uploads();
  write_rows(1);
  get_node(2).crash();
  for (SimulatedLogNode& node : get_cluster().get_log_nodes()) node.disk.latency = 40s;
  get_node(0).crash();
  ASSERT_TRUE(run_until([&] { return get_node(1).get_node().get_status().is_primary; }, 100s));
  expect_all_rows(1);
}

// The candidate has applied all rows, so its own position does not show what the store lacks.
TEST_F(GenerationRecoveryTest, DamagedBatchIsNotTakenForATrimmedOne) {
  run_for(1s);
  put_row("first", "value");  // After an idle period, it is stored at once. The next rows share a slot.
  run_for(50ms);
  inject_fault(0, StoreOperation::kPut, "log/", StoreFault::kFailRequest);
  put_row("second", "damaged value");
  write_rows(2);
  get_node(2).crash();
  run_for(10ms);
  get_node(0).crash();
  for (SimulatedLogNode& node : get_cluster().get_log_nodes()) {
    node.lose_power();
    std::string bytes = node.disk.bytes;
    std::fill(bytes.begin() + quorum::kBlockBytes, bytes.begin() + bytes.find("damaged value") + 1, 'X');
    node.replace_disk(std::move(bytes));
  }
  run_for(10s);
  EXPECT_EQ(get_branch_count("members have trimmed beyond the root"), 0);
  EXPECT_FALSE(get_node(1).get_node().get_status().is_primary);
}

TEST_F(GenerationRecoveryTest, DrainFailsIfTheStoreAcceptsNoUpload) {
  get_node(1).crash();
  get_node(2).crash();
  stop_uploads();
  write_rows(1);
  Future<Status> drained = get_node(0).get_node().drain();
  ASSERT_TRUE(run_until([&] { return drained.is_ready(); }, 25s));
  EXPECT_THAT(drained.take_value().error().message, testing::HasSubstr("may be only on the log nodes"));
}

}  // namespace
}  // namespace fstore::simulation
