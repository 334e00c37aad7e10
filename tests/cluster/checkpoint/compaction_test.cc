#include <map>
#include <random>

#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

// A table of 4 MB that gets scattered rows far faster than merges of one leaf for each row are allowed.
class CompactionTest : public ClusterFixture {
 protected:
  static constexpr size_t kRowCount = 20'000;
  static constexpr size_t kRowsPerSecond = 100;

  CompactionTest() {
    options_.roles = {StartupRole::kPrimary, StartupRole::kPromotableFollower};
    options_.node.memory_cache_bytes = 256 * kKiB;
    CheckpointOptions& checkpoint = options_.node.primary.checkpoint;
    checkpoint.interval = 1s;
    checkpoint.pack_bytes = 8 * kKiB;
    checkpoint.merge_budget_pack_count = 64;
    checkpoint.layout = {.page_bytes = 8 * kKiB, .merge_threshold_bytes = 16 * kKiB, .max_absorbed_bytes = 48 * kKiB};
  }

  void start_with_table() {
    start_cluster();
    fill_table("t", kRowCount, 'a');
    for (size_t index = 0; index < kRowCount; ++index) model_[make_key(index)] = std::string(200, 'a');
    wait_for_merges();
  }

  void write_scattered_rows(int second_count) {
    for (int second = 0; second < second_count; ++second) {
      CommandLine command{"ROW.PUT", "t"};
      for (size_t count = 0; count < kRowsPerSecond; ++count) {
        const std::string key = make_key(random_() % kRowCount);
        command.insert(command.end(), {key, model_[key] = fmt::format("{:200}", random_())});
      }
      commit_write(command);
      const std::string deleted_key = make_key(random_() % kRowCount);
      commit_write({"ROW.DEL", "t", deleted_key});
      model_.erase(deleted_key);
      run_for(1s);
    }
  }

  TableDescriptor get_descriptor(size_t index) {
    const std::shared_ptr<const Snapshot> snapshot = get_snapshot(index);
    return snapshot->handles.find(*snapshot->names.find_table("t"))->descriptor;
  }
  MergeStatistics::Backlog get_backlog() { return get_engine(0).get_background_times().merges.get_backlog(); }

  void expect_model_rows(size_t index) {
    std::vector<std::string> expected_fields;
    for (const auto& [key, value] : model_) expected_fields.insert(expected_fields.end(), {key, value});
    EXPECT_TRUE(scan_table(index, "t") == expected_fields);
    for (size_t row_index = 0; row_index < kRowCount; row_index += 97) {
      const auto row = model_.find(make_key(row_index));
      ASSERT_EQ(read_row(index, make_key(row_index)), row != model_.end() ? '"' + row->second + '"' : "nil");
    }
  }

  std::map<std::string, std::string> model_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc51-cpp): the test is deterministic.
};

TEST_F(CompactionTest, RunsGrowUnderScatteredWritesAndAreMergedAfterwards) {
  start_with_table();
  constexpr int kSecondCount = 120;
  const TimePoint start_time = get_time();
  const uint64_t start_bytes = get_store(0).get_traffic().bytes_written;
  size_t max_run_count = 0;
  for (int second = 0; second < kSecondCount; ++second) {
    write_scattered_rows(1);
    max_run_count = std::max(max_run_count, get_descriptor(1).runs.size());
  }
  EXPECT_LT(get_time() - start_time, kSecondCount * 1100ms);
  // One leaf for each row would be 40 times its size.
  EXPECT_LT(get_store(0).get_traffic().bytes_written - start_bytes, 20 * kSecondCount * kRowsPerSecond * 220);
  EXPECT_LE(max_run_count, 12);
  EXPECT_GT(get_branch_count("runs merged into a run"), 0);
  expect_model_rows(1);

  wait_for_merges();
  EXPECT_LT(count_run_bytes(get_descriptor(1)), 24 * kKiB);
  EXPECT_EQ(get_backlog().pending_bytes, 0);
  expect_model_rows(1);
}

TEST_F(CompactionTest, CheckpointsDoNotWaitForCompactionsAndReportTheBacklog) {
  options_.node.primary.checkpoint.retention = 10min;
  start_with_table();
  get_node(0).pause_executor(ExecutorRole::kCompaction);
  write_scattered_rows(10);
  wait_for_checkpoint();
  EXPECT_GT(get_backlog().pending_bytes, 9 * kRowsPerSecond * 200);
  EXPECT_EQ(get_backlog().backlog_bytes, 0);

  fill_table("t", kRowCount / 2, 'b');
  wait_for_checkpoint();
  EXPECT_GT(get_backlog().backlog_bytes, kRowCount / 4 * 200);
  EXPECT_EQ(get_backlog().limited_table_count, 1);
  get_node(0).resume_executor(ExecutorRole::kCompaction);
  wait_for_merges();
  EXPECT_EQ(get_backlog().limited_table_count, 0);
}

TEST_F(CompactionTest, RelocationNeitherWaitsForAStepNorDiscardsIt) {
  constexpr int kPauseSecondCount = 5;
  options_.node.memory_cache_bytes = 64 * kMiB;  // A step that misses no page is built with its first trees.
  CheckpointOptions& checkpoint = options_.node.primary.checkpoint;
  checkpoint.layout.page_bytes = 1024;
  checkpoint.merges_eagerly = true;
  start_with_table();
  for (int round = 0; round < 20; ++round) {
    write_scattered_rows(5);
    get_node(0).pause_executor(ExecutorRole::kCompaction);
    const uint64_t first_checkpoint_id = read_stored_root().checkpoint.id;
    write_scattered_rows(kPauseSecondCount);
    ASSERT_GE(read_stored_root().checkpoint.id - first_checkpoint_id, kPauseSecondCount - 1) << "round " << round;
    get_node(0).resume_executor(ExecutorRole::kCompaction);
  }
  EXPECT_GT(get_branch_count("merge step installed after a relocation"), 0);
  wait_for_collection();
  restart_node(1);
  expect_model_rows(1);
  commit_write({"TABLE.DROP", "t"});
  EXPECT_TRUE(run_until([&] { return list_keys("packs/").empty(); }, 20 * kRetention));
}

TEST_F(CompactionTest, SuccessorFinishesCompactionsAndLeavesNoPack) {
  start_with_table();
  write_scattered_rows(50);
  const size_t step_count = get_branch_count("merge in several steps");
  for (int second = 0; second < 100 && get_branch_count("merge in several steps") < step_count + 3; ++second) {
    write_scattered_rows(1);
  }
  ASSERT_GT(get_branch_count("merge in several steps"), step_count);
  get_node(0).crash();
  wait_for_takeover(1);
  write_scattered_rows(5);
  expect_model_rows(1);
  wait_for_merges();
  expect_model_rows(1);

  write_scattered_rows(10);
  commit_write({"TABLE.DROP", "t"});
  EXPECT_TRUE(run_until([&] { return list_keys("packs/").empty(); }, 20 * kRetention));
}

}  // namespace
}  // namespace fstore::simulation
