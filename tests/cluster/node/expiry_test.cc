// Rows with deadlines, in virtual time.
#include <random>

#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum StoreFault;
using enum StoreOperation;

constexpr size_t kFollower = 2;

class ExpiryTest : public ClusterFixture {
 protected:
  void put_expiring_rows(const std::string& table, Duration time_to_live, size_t row_count, size_t stride = 1,
                         size_t value_bytes = 200) {
    CommandLine command{"ROW.PUTEX", table, std::to_string(to_milliseconds(time_to_live))};
    for (size_t index = 0; index < row_count; ++index)
      command.insert(command.end(), {make_key(index * stride), std::string(value_bytes, 'e')});
    commit_write(command);
  }
  std::string count_rows(size_t index, const std::string& table = "t") {
    return run_read(index, {"ROW.COUNT", table, "LATEST"});
  }
  Position get_position(size_t index) { return get_snapshot(index)->point.position; }
  ExpiryStatistics& get_statistics(size_t index) { return get_engine(index).get_expiry_statistics(); }
  void wait_for_sweeps(size_t index) {
    run_for(1s);
    ASSERT_TRUE(run_until([&] { return get_statistics(index).table_count == 0; }, 5min));
  }
  // Returns the time from the request until the follower's log time has passed the deadline.
  Duration measure_lifetime(Duration time_to_live) {
    const TimePoint start_time = get_time();
    put_expiring_rows("t", time_to_live, 1);
    const uint64_t deadline_ms = get_snapshot(0)->log_time_ms + to_milliseconds(time_to_live);
    EXPECT_TRUE(run_until([&] { return get_snapshot(kFollower)->log_time_ms > deadline_ms; }));
    const Duration lifetime = get_time() - start_time;
    EXPECT_EQ(count_rows(kFollower), "0");
    return lifetime;
  }
  void expect_lifetimes_within(Duration max_delay) {
    for (SimulatedNode& node : get_cluster().get_nodes()) node.get_store().set_latency(40ms);
    for (Duration time_to_live = 100ms; time_to_live < 500ms; time_to_live += 37ms) {
      const Duration lifetime = measure_lifetime(time_to_live);
      EXPECT_GE(lifetime, time_to_live);
      EXPECT_LE(lifetime, time_to_live + max_delay);
    }
  }
};

TEST_F(ExpiryTest, RowVanishesWithinASecondOnTheStoreLog) {
  start_cluster();
  expect_lifetimes_within(1s);
}

TEST_F(ExpiryTest, RowVanishesWithin100MillisecondsOnLogNodes) {
  options_.log_node_count = 3;
  start_cluster();
  std::vector<std::string> addresses;
  for (const SimulatedLogNode& node : get_cluster().get_log_nodes()) addresses.push_back(node.address);
  get_cluster().get_scheduler().run_task(get_cluster().get_executor(), get_cluster().set_log_nodes(addresses));
  ASSERT_TRUE(run_until([&] { return read_stored_root().generation.is_open(); }));
  run_for(1s);
  expect_lifetimes_within(100ms);
}

// The transaction has a condition on the row "guard" before or after its puts. Its validation takes 3 s.
class LargeTransactionExpiryTest : public ExpiryTest, public testing::WithParamInterface<bool> {
 protected:
  LargeTransactionExpiryTest() {
    options_.node.slices = {1, 50us};
    start_cluster();
    commit_write({"TABLE.CREATE", "locks"});
  }

  Future<Response> send_guarded_transaction() {
    std::vector<CommandLine> commands{{"ROW.PUT", "t"}, {"ROW.CAS", "t", "guard", "EXPECT", "1", "PUT", "2"}};
    for (size_t index = 0; index < 20'000; ++index) commands[0].insert(commands[0].end(), {make_key(index), "v"});
    if (is_condition_first()) std::swap(commands[0], commands[1]);
    connection_ = get_node(0).connect_client();
    connection_->send_command({"MULTI"});
    for (const CommandLine& command : commands) connection_->send_command(command);
    return connection_->send_command({"EXEC"});
  }
  static bool is_condition_first() { return GetParam(); }

  std::shared_ptr<ClientConnection> connection_;
};

TEST_P(LargeTransactionExpiryTest, RowsThatItDoesNotReadExpireOnTime) {
  commit_write({"ROW.PUTEX", "t", "60000", "guard", "1"});
  const Future<Response> reply = send_guarded_transaction();
  for (int round = 0; round < 4; ++round) {
    commit_write({"ROW.PUTEX", "locks", "10", "lock", "not an integer"});
    run_for(200ms);
    commit_write({"ROW.INCRBY", "locks", "lock", "1"});
  }
  EXPECT_FALSE(reply.is_ready());
  EXPECT_EQ(wait_for_reply(reply).get_error_code(), "");
}

TEST_P(LargeTransactionExpiryTest, ConditionHoldsAtItsPosition) {
  commit_write({"ROW.PUTEX", "t", "400", "guard", "1"});
  const uint64_t deadline_ms = get_snapshot(0)->log_time_ms + 400;
  const Future<Response> reply = send_guarded_transaction();
  for (int round = 0; round < 8; ++round) {
    run_for(100ms);
    commit_write({"ROW.PUTEX", "locks", "10", "lock", "owner"});
  }
  ASSERT_FALSE(reply.is_ready());
  EXPECT_EQ(has_expired(deadline_ms, get_snapshot(0)->log_time_ms), !is_condition_first());
  EXPECT_EQ(wait_for_reply(reply).get_error_code(), is_condition_first() ? "" : "CONFLICT");
}

INSTANTIATE_TEST_SUITE_P(IsConditionFirst, LargeTransactionExpiryTest, testing::Bool());

TEST_F(ExpiryTest, IdleLogAdvancesOnlyWhenARowExpires) {
  start_cluster();
  commit_write({"ROW.PUTEX", "t", "60000", "late", "1"});
  commit_write({"ROW.PUTEX", "t", "5000", "replaced", "1", "deleted", "1"});
  wait_for_checkpoint();
  put_row("replaced", "2");
  const Position position = commit_write({"ROW.DEL", "t", "deleted"});
  run_for(50s);
  EXPECT_EQ(get_position(0), position);
  run_for(1min);
  EXPECT_EQ(get_position(0), position + 1);
  EXPECT_THAT(scan_table(kFollower, "t"), ElementsAre("replaced", "2"));
}

TEST_F(ExpiryTest, DatabaseWithoutDeadlinesStoresNoLogTime) {
  start_cluster();
  put_row("key", "1");
  EXPECT_EQ(run_command(0, {"ROW.CAS", "t", "key", "ABSENT", "DEL"}).get_error_code(), "CONFLICT");
  commit_write({"ROW.EXPIRE", "t", "key", "NEVER"});
  EXPECT_EQ(get_snapshot(0)->log_time_ms, 0);
}

TEST_F(ExpiryTest, FailedConditionNamesAPositionAtWhichTheRowHasExpired) {
  start_cluster();
  const Position position = commit_write({"ROW.PUTEX", "t", "20", "key", "1"});
  run_for(30ms);
  ASSERT_EQ(get_position(0), position);
  const Response conflict = run_command(0, {"ROW.CAS", "t", "key", "EXPECT", "1", "DEL"});
  EXPECT_EQ(conflict.get_error_code(), "CONFLICT");
  EXPECT_GT(conflict.get_position(), position);
  EXPECT_EQ(count_rows(kFollower), "0");
}

TEST_F(ExpiryTest, SnapshotKeepsItsRowsAndTheirTimeToLive) {
  options_.node.primary.checkpoint.retention = 1min;
  start_cluster();
  const Position position = commit_write({"ROW.PUTEX", "t", "500", "key", "1"});
  const auto connection = get_node(kFollower).connect_client();
  get_cluster().run_command(*connection, {"SNAPSHOT.BEGIN", "AFTER", std::to_string(position)});
  run_for(2s);
  EXPECT_EQ(count_rows(kFollower), "0");
  EXPECT_EQ(format_result(get_cluster().run_command(*connection, {"ROW.COUNT", "t"})), "1");
  EXPECT_EQ(format_result(get_cluster().run_command(*connection, {"ROW.TTL", "t", "key"})), "500");
}

TEST_F(ExpiryTest, PrefetchedRowDoesNotOutliveItsDeadline) {
  start_cluster();
  put_expiring_rows("t", 10s, 20);
  wait_for_merges();
  // The new primary cannot read the rows, so no record deletes them.
  get_node(0).crash();
  hold_reads_of_current_packs(1);
  restart_node(1);
  wait_for_takeover(1);
  const Position position = put_row("other", "1");
  const auto connection = get_node(kFollower).connect_client();
  const Future<Response> wait =
      connection->send_command({"ROW.GET", "t", "other", "AFTER", std::to_string(position + 3), "WAIT", "30000"});
  const Future<Response> get = connection->send_command({"ROW.TTL", "t", make_key(0)});
  const Future<Response> count = connection->send_command({"ROW.COUNT", "t"});
  EXPECT_EQ(format_result(wait_for_reply(get)), "-2");
  EXPECT_EQ(format_result(wait_for_reply(count)), "1");
}

TEST_F(ExpiryTest, ExpiredRowHidesItsOlderVersionsAndItsSpaceIsReclaimed) {
  start_cluster();
  fill_table("t", 20'000, 'a');
  wait_for_merges();
  put_expiring_rows("t", 5s, 19'000);
  commit_write({"ROW.PUTEX", "t", "5000", "large", std::string(100 * kKiB, 'x')});
  wait_for_merges();
  const size_t stored_bytes = count_stored_bytes("packs/");
  const Duration max_delay = 1s;
  run_for(5s + max_delay);
  EXPECT_EQ(count_rows(kFollower), "1000");
  wait_for_sweeps(0);
  EXPECT_EQ(get_statistics(0).expired_row_count, 19'001);
  wait_for_collection();
  run_for(1min);
  EXPECT_LT(count_stored_bytes("packs/"), stored_bytes / 10);
  EXPECT_EQ(count_rows(kFollower), "1000");
}

TEST_F(ExpiryTest, TakeoverReadsNoPageAndASweepOnlyTheLeavesWithExpiredRows) {
  start_cluster();
  fill_table("t", 30'000, 'a');
  put_expiring_rows("t", 1min, 3, 10'000);
  wait_for_merges();
  get_node(1).crash();
  restart_node(0);
  wait_for_takeover(0);
  run_for(10s);
  EXPECT_EQ(get_statistics(0).table_count, 1);
  EXPECT_EQ(get_branch_count("sweep suspended for a page"), 0);
  const uint64_t read_bytes = get_store(0).get_traffic().bytes_read;
  ASSERT_TRUE(run_until([&] { return get_statistics(0).expired_row_count == 3; }, 2min));
  EXPECT_LT(get_store(0).get_traffic().bytes_read - read_bytes, 1 * kMiB);
}

TEST_F(ExpiryTest, RowsVanishOnTimeWhileTheirPagesAreUnreadable) {
  start_cluster();
  put_expiring_rows("t", 20s, 1000);
  wait_for_merges();
  get_node(1).crash();
  hold_reads_of_current_packs(0);
  restart_node(0);
  run_for(21s);
  EXPECT_EQ(count_rows(kFollower), "0");
  EXPECT_EQ(get_statistics(0).expired_row_count, 0);
  remove_faults(0);
  wait_for_sweeps(0);
  EXPECT_EQ(get_statistics(0).expired_row_count, 1000);
}

TEST_F(ExpiryTest, SweepSkipsLostPagesAndReturnsToThem) {
  start_cluster();
  put_expiring_rows("t", 20s, 1000);
  wait_for_merges();
  get_node(1).crash();
  for (const std::string& key : list_keys("packs/"))
    get_store(0).add_fault_rule({kGet, key, kFailRequest, ErrorCode::kNotFound});
  restart_node(0);
  run_for(30s);
  for (uint64_t row_count = 1; row_count <= 3; ++row_count) {
    commit_write({"ROW.PUTEX", "t", "500", fmt::format("readable{}", row_count), "value"});
    run_for(10s);
    EXPECT_EQ(get_statistics(0).expired_row_count, row_count);
  }
  EXPECT_GT(get_statistics(0).sweep_lag_ms, 30'000);
  remove_faults(0);
  wait_for_sweeps(0);
  EXPECT_EQ(get_statistics(0).expired_row_count, 1003);
}

TEST_F(ExpiryTest, SweepKeepsARowWhoseNewerVersionIsUnreadable) {
  start_cluster();
  fill_table("t", 10'000, 'a');
  put_expiring_rows("t", 1min, 2000);
  wait_for_merges();
  const std::vector<std::string> base_keys = list_keys("packs/");
  put_row(make_key(5), "permanent");
  wait_for_checkpoint();
  get_node(1).crash();
  for (const std::string& key : list_keys("packs/")) {
    if (std::ranges::count(base_keys, key) == 0)
      get_store(0).add_fault_rule({kGet, key, kFailRequest, ErrorCode::kNotFound});
  }
  restart_node(0);
  run_for(90s);
  EXPECT_GT(get_branch_count("sweep skipped an unreadable page"), 0);
  remove_faults(0);
  wait_for_sweeps(0);
  EXPECT_EQ(get_statistics(0).expired_row_count, 1999);
  EXPECT_EQ(read_row(0, make_key(5)), read_row(kFollower, make_key(5)));
  EXPECT_EQ(count_rows(kFollower), "8001");
}

TEST_F(ExpiryTest, SchemaChangesCarryOrDiscardDeadlines) {
  start_cluster();
  commit_write({"TABLE.CREATE", "renamed", "truncated", "dropped"});
  for (const char* table : {"renamed", "truncated", "dropped"}) put_expiring_rows(table, 5s, 10);
  wait_for_checkpoint();
  commit_write({"TABLE.RENAME", "renamed", "target"});
  commit_write({"TABLE.TRUNCATE", "truncated"});
  commit_write({"TABLE.DROP", "dropped"});
  commit_write({"TABLE.CREATE", "renamed", "dropped"});
  for (const char* table : {"renamed", "truncated", "dropped"}) fill_table(table, 10, 'a');
  get_node(0).crash();
  wait_for_takeover(1);
  wait_for_sweeps(1);
  EXPECT_EQ(count_rows(kFollower, "target"), "0");
  for (const char* table : {"renamed", "truncated", "dropped"}) EXPECT_EQ(count_rows(kFollower, table), "10");
}

// Each row is overwritten around its deadline, while sweeps run and pages are cold.
TEST_F(ExpiryTest, SweepsDeleteEveryExpiredRowAndNoOther) {
  options_.node.memory_cache_bytes = 32 * kKiB;
  options_.node.primary.checkpoint.interval = 200ms;
  options_.node.primary.checkpoint.layout.page_bytes = 512;
  start_cluster();
  for (SimulatedNode& node : get_cluster().get_nodes()) node.get_store().set_latency(10ms);
  std::mt19937 random(1);
  std::map<std::string, std::string> kept_rows;
  for (int round = 0; round < 300; ++round) {
    const bool expires = random() % 3 > 0;
    CommandLine command =
        expires ? CommandLine{"ROW.PUTEX", "t", std::to_string(1 + random() % 1500)} : CommandLine{"ROW.PUT", "t"};
    for (int count = 0; count < 40; ++count) {
      const std::string key = make_key(random() % 2000);
      const std::string value = std::to_string(round) + std::string(random() % 200 == 0 ? 40 * kKiB : 20, 'v');
      command.insert(command.end(), {key, value});
      kept_rows[key] = value;
      if (expires) kept_rows.erase(key);
    }
    commit_write(command);
    if (round != 150) continue;
    get_node(0).crash();
    wait_for_takeover(1);
  }
  wait_for_sweeps(1);
  std::vector<std::string> fields;
  for (const auto& [key, value] : kept_rows) fields.insert(fields.end(), {key, value});
  EXPECT_TRUE(scan_table(kFollower, "t") == fields);
  // Enough rows to make the runs merge into the base, which drops what they hide.
  CommandLine deletion{"ROW.DEL", "t"};
  for (int index = 0; index < 5000; ++index) deletion.push_back(fmt::format("z{}", index));
  commit_write(deletion);
  wait_for_merges();
  const TableId table = get_snapshot(1)->names.find_table("t").value_or(kNoTable);
  const TableDescriptor descriptor = get_snapshot(1)->handles.find(table)->descriptor;
  EXPECT_THAT(descriptor.runs, IsEmpty());
  EXPECT_EQ(descriptor.base.row_count, kept_rows.size());
  EXPECT_EQ(descriptor.find_min_deadline_ms(), kNoDeadlineMs);
  EXPECT_GT(get_branch_count("sweep suspended for a page"), 0);
}

TEST_F(ExpiryTest, SuccessorWithAWrongClockExpiresRowsOnTime) {
  start_cluster();
  commit_write({"ROW.PUTEX", "t", "60000", "key", "1"});
  get_node(1).get_executor(ExecutorRole::kControl).set_wall_clock_error(24h);
  get_node(0).crash();
  const TimePoint start_time = get_time();
  wait_for_takeover(1);
  run_for(start_time + 59s - get_time());
  EXPECT_EQ(count_rows(kFollower), "1");
  run_for(3s);
  EXPECT_EQ(count_rows(kFollower), "0");
}

TEST_F(ExpiryTest, RestartedPrimaryWhoseClockIsUnderASecondAheadExpiresNoRowEarly) {
  start_cluster();
  get_node(1).crash();
  // The error is within the bounds of the first `Date` only at some fractions of a second.
  for (Duration fraction = 0ms; fraction < 1s; fraction += 200ms) {
    const TimePoint deadline = get_time() + 10s;
    commit_write({"ROW.PUTEX", "t", "10000", "key", "1"});
    get_node(0).crash();
    get_node(0).set_wall_clock_error(700ms);
    run_for(1s - get_time().time_since_epoch() % 1s + fraction);
    restart_node(0);
    run_for(deadline - 100ms - get_time());
    EXPECT_EQ(count_rows(0), "1");
    run_for(2s);
    EXPECT_EQ(count_rows(0), "0");
    get_node(0).crash();
    get_node(0).set_wall_clock_error({});
    restart_node(0);
    run_for(5s);
  }
}

TEST_F(ExpiryTest, LogTimeSurvivesARestartOfAllNodes) {
  options_.node.primary.checkpoint.layout.merge_threshold_bytes = 0;
  start_cluster();
  commit_write({"ROW.PUTEX", "t", "600000", "key", "1"});
  const uint64_t log_time_ms = get_snapshot(0)->log_time_ms;
  wait_for_checkpoint();
  for (SimulatedNode& node : get_cluster().get_nodes()) node.crash();
  run_for(1min);
  restart_node(kFollower);
  EXPECT_EQ(get_snapshot(kFollower)->log_time_ms, log_time_ms);
  run_for(10min);
  EXPECT_EQ(run_read(kFollower, {"ROW.COUNT", "t"}), "1");
  EXPECT_THAT(count_rows(kFollower), testing::HasSubstr("STALE"));
  restart_node(0);
  wait_for_sweeps(0);
  EXPECT_EQ(count_rows(kFollower), "0");
}

}  // namespace
}  // namespace fstore::simulation
