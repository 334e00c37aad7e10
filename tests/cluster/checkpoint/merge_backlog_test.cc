#include <gtest/gtest-spi.h>

#include <random>

#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

// Tables of 4 MB, whose merges can take about 75 kB of scattered rows a second.
class BacklogTest : public ClusterFixture {
 protected:
  static constexpr size_t kRowCount = 20'000;
  static constexpr Duration kWriteInterval = 250ms;
  static constexpr size_t kSustainedRowCount = 70;  // In each write. The reserve covers fewer.

  BacklogTest() {
    options_.roles = {StartupRole::kPrimary, StartupRole::kPromotableFollower};
    options_.node.memory_cache_bytes = 256 * kKiB;
    options_.node.primary.overlay_limit_bytes = 16 * kMiB;
    options_.node.primary.write_timeout = 10s;
    CheckpointOptions& checkpoint = options_.node.primary.checkpoint;
    checkpoint.interval = 1s;
    checkpoint.pack_bytes = 8 * kKiB;
    checkpoint.merge_budget_pack_count = 64;
    checkpoint.backlog_limit_bytes = 512 * kKiB;
    checkpoint.layout = {.page_bytes = 2 * kKiB, .merge_threshold_bytes = 16 * kKiB, .max_absorbed_bytes = 48 * kKiB};
  }

  void start_with_table() {
    start_cluster();
    fill_table("t", kRowCount, 'a');
    wait_for_merges();
  }

  CommandLine make_scattered_write(const std::string& table, size_t row_count, size_t key_count = kRowCount) {
    CommandLine command{"ROW.PUT", table};
    for (size_t count = 0; count < row_count; ++count) {
      command.insert(command.end(), {make_key(random_() % key_count), std::string(200, 'b')});
    }
    return command;
  }

  // One write in each kWriteInterval, or later if the previous one is. Returns the longest delay from that schedule.
  Duration write_at_fixed_rate(Duration duration, size_t row_count = kSustainedRowCount, size_t key_count = kRowCount) {
    Duration max_delay{};
    const TimePoint start_time = get_time();
    for (TimePoint due_time = start_time; due_time < start_time + duration && !HasFailure();) {
      commit_write(make_scattered_write("t", row_count, key_count));
      max_delay = std::max(max_delay, get_time() - due_time);
      due_time += kWriteInterval;
      if (get_time() < due_time) run_for(due_time - get_time());
    }
    return max_delay;
  }

  // Keeps one write in flight on a connection of its own.
  Task<> flood_table(size_t node_index, std::string table) {
    const std::shared_ptr<ClientConnection> connection = get_node(node_index).connect_client();
    for (;; co_await sleep_for(kWriteInterval)) {
      Future<Response> reply = connection->send_command(make_scattered_write(table, 200));
      co_await reply;
    }
  }
  void start_flood(size_t node_index, const std::string& table) {
    get_cluster().get_executor().post([=, this] { floods_.spawn(flood_table(node_index, table)); });
  }

  Engine& get_primary_engine() { return get_cluster().find_primary()->get_node().get_engine(); }
  MergeStatistics::Backlog get_backlog() { return get_primary_engine().get_background_times().merges.get_backlog(); }
  TableDescriptor get_descriptor() {
    const std::shared_ptr<const Snapshot> snapshot = get_primary_engine().get_snapshot();
    return snapshot->handles.find(*snapshot->names.find_table("t"))->descriptor;
  }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc51-cpp): the test is deterministic.
  TaskGroup floods_;
};

TEST_F(BacklogTest, RateIsSustainedAcrossSwitchovers) {
  start_with_table();
  for (const size_t successor : {1, 0}) {
    for (int second = 0; count_run_bytes(get_descriptor()) < get_backlog().pending_bytes + 900 * kKiB; ++second) {
      ASSERT_LT(second, 200) << "no merge has copied 900 KiB";
      ASSERT_LT(write_at_fixed_rate(1s), 1s);
    }
    ASSERT_EQ(run_command(successor, {"PROMOTE"}).get_error_code(), "");
    ASSERT_LT(write_at_fixed_rate(60s), 1s);
  }
}

class BacklogOutageTest : public BacklogTest, public testing::WithParamInterface<StoreFault> {};

TEST_P(BacklogOutageTest, RateIsSustainedAcrossAStoreOutageOfAMinute) {
  options_.log_node_count = 3;
  start_with_table();
  std::vector<std::string> addresses;
  for (SimulatedLogNode& node : get_cluster().get_log_nodes()) {
    node.capacity_bytes = 32 * kMiB;
    node.restart_process();
    addresses.push_back(node.address);
  }
  get_cluster().get_scheduler().run_task(get_cluster().get_executor(), get_cluster().set_log_nodes(addresses));
  for (int second = 0; get_backlog().limited_table_count == 0; ++second) {
    ASSERT_LT(second, 200) << "the table has no backlog";
    ASSERT_LT(write_at_fixed_rate(1s), 1s);
  }

  for (SimulatedNode& node : get_cluster().get_nodes()) node.get_store().add_fault_rule({.fault = GetParam()});
  ASSERT_LT(write_at_fixed_rate(60s), 2s);
  for (size_t index = 0; index < options_.roles.size(); ++index) remove_faults(index);
  ASSERT_LT(write_at_fixed_rate(10s), 1s);
  EXPECT_GT(get_backlog().backlog_bytes, 2 * kMiB);
  ASSERT_LT(write_at_fixed_rate(90s), 1s);
  EXPECT_LT(get_backlog().backlog_bytes, kMiB);
}

INSTANTIATE_TEST_SUITE_P(Faults, BacklogOutageTest,
                         testing::Values(StoreFault::kFailRequest, StoreFault::kHoldRequest));

TEST_F(BacklogTest, RepeatedTakeoversLeaveTheBacklogOfAFloodBounded) {
  constexpr size_t kOverlayBytes = 512 * kKiB;
  options_.node.primary.overlay_limit_bytes = kOverlayBytes;
  options_.node.primary.checkpoint.layout.page_bytes = 8 * kKiB;
  start_with_table();
  start_flood(0, "t");
  start_flood(1, "t");
  for (size_t round = 1; round <= 16; ++round) {
    ASSERT_EQ(run_command(round % 2, {"PROMOTE"}).get_error_code(), "");
    run_for(5s);
    const TableDescriptor table = get_descriptor();
    ASSERT_LT(count_run_bytes(table), table.base.byte_count * 7 / 8 + 4 * kOverlayBytes) << "round " << round;
    ASSERT_LE(table.runs.size(), 40);
  }
}

// No merge ends within a term, and each term's first write arrives before its checkpointer has read the catalog.
TEST_F(BacklogTest, FirstWritesOfRepeatedTakeoversLeaveTheRunCountBounded) {
  options_.node.primary.write_timeout = 1s;
  start_with_table();
  size_t max_run_count = 0;
  for (size_t round = 1; round <= 60; ++round) {
    ASSERT_EQ(run_command(round % 2, {"PROMOTE"}).get_error_code(), "");
    run_command(round % 2, make_scattered_write("t", 600));
    run_for(1s);
    max_run_count = std::max(max_run_count, get_descriptor().runs.size());
  }
  EXPECT_GE(max_run_count, 40);
  EXPECT_LE(max_run_count, 42);  // The writes that are in no checkpoint yet can add runs.
  wait_for_merges();
  commit_write(make_scattered_write("t", 600));
}

// An expected failure: the reserve for small writes ignores the number of runs. No merge ends within a term.
TEST_F(BacklogTest, KnownIssueSmallWritesAddRunsBeyondTheLimit) {
  options_.node.primary.write_timeout = 1s;
  start_with_table();
  size_t max_run_count = 0;
  for (size_t round = 1; round <= 300 && max_run_count <= 45; ++round) {
    ASSERT_EQ(run_command(round % 2, {"PROMOTE"}).get_error_code(), "");
    run_command(round % 2, make_scattered_write("t", get_descriptor().runs.size() < 38 ? 600 : 20));
    for (int count = 0; count < 4; ++count) send_command(round % 2, make_scattered_write("t", 20));
    run_for(1s);
    max_run_count = std::max(max_run_count, get_descriptor().runs.size());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_run_count, 45), "max_run_count");
}

TEST_F(BacklogTest, MergeOfRunsDoesNotRaiseTheBacklog) {
  options_.node.primary.checkpoint.backlog_limit_bytes = 16 * kMiB;
  start_with_table();
  for (size_t round = 0; round < 6; ++round) {
    CommandLine command = make_scattered_write("t", 100);
    for (size_t index = 0; index < 2500; ++index) {
      command.insert(command.end(), {make_key(kRowCount + round * 2500 + index), std::string(200, 'c')});
    }
    commit_write(command);
    wait_for_checkpoint();
  }
  const size_t step_count = get_branch_count("runs merged into a run");
  for (uint64_t pending_bytes = get_backlog().pending_bytes; pending_bytes > 0;) {
    run_for(1s);
    const uint64_t previous_bytes = std::exchange(pending_bytes, get_backlog().pending_bytes);
    // The target's new pages can be slightly less full.
    ASSERT_LE(pending_bytes, previous_bytes + 8 * kKiB);
  }
  EXPECT_GT(get_branch_count("runs merged into a run"), step_count + 1);
}

TEST_F(BacklogTest, CopiedRowsCountOnceTowardsStoredBytes) {
  start_with_table();
  const uint64_t table_bytes = get_descriptor().base.byte_count;
  TenantPolicy policy;
  policy.default_settings.limits[static_cast<size_t>(TenantLimit::kStoredBytes)] = table_bytes * 7 / 4;
  options_.node.tenants->replace_policy(std::move(policy));
  CommandLine command{"ROW.PUT", "t"};
  for (size_t index = 0; index < kRowCount; index += 2) {
    command.insert(command.end(), {make_key(index) + "+", std::string(200, 'c')});
  }
  commit_write(command);
  wait_for_checkpoint();
  uint64_t max_tree_bytes = 0;
  for (; get_backlog().pending_bytes > 0 && !HasFailure(); run_for(1s)) {
    max_tree_bytes = std::max(max_tree_bytes, get_descriptor().base.byte_count + count_run_bytes(get_descriptor()));
    put_row("key", "value");
  }
  EXPECT_GT(max_tree_bytes, table_bytes * 7 / 4);
}

TEST_F(BacklogTest, MergesOfOneTenantDoNotDelayTheWritesOfAnother) {
  constexpr size_t kBulkTableCount = 24;
  constexpr size_t kShopRowCount = 2500;
  start_cluster();
  fill_table("t", kShopRowCount, 'a');
  for (size_t index = 0; index < kBulkTableCount; ++index) {
    const std::string table = fmt::format("bulk:{}", index);
    commit_write({"TABLE.CREATE", table});
    fill_table(table, kRowCount / 4, 'a', 4);
  }
  wait_for_merges();
  for (size_t index = 0; index < kBulkTableCount; ++index) start_flood(0, fmt::format("bulk:{}", index));
  EXPECT_LT(write_at_fixed_rate(60s, 40, kShopRowCount), 2s);
  EXPECT_GE(get_backlog().limited_table_count, kBulkTableCount);
}

}  // namespace
}  // namespace fstore::simulation
