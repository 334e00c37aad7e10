#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using enum StoreFault;
using enum StoreOperation;

constexpr Duration kStoreLatency = 40ms;

// Three of four log nodes are configured.
class QuorumLogTest : public ClusterFixture {
 protected:
  void SetUp() override {
    options_.log_node_count = 4;
    start_cluster();
    for (SimulatedLogNode& node : get_cluster().get_log_nodes()) {
      node.capacity_bytes = 32 * kMiB;
      node.restart_process();
    }
    for (SimulatedNode& node : get_cluster().get_nodes()) node.get_store().set_latency(kStoreLatency);
    configure_log_nodes({0, 1, 2});
    ASSERT_TRUE(wait_for_members(3));
  }

  SimulatedLogNode& get_log_node(size_t index) { return get_cluster().get_log_node(index); }
  void configure_log_nodes(const std::vector<size_t>& indexes) {
    MemoryObjectStore store(get_bucket());
    ErrorReporter errors;
    RootTracker roots(store, errors);
    const auto run_task = [&](auto task) {
      return get_cluster().get_scheduler().run_task(get_cluster().get_executor(), std::move(task));
    };
    while (true) {
      const StoredRoot current = run_task(roots.read_root()).value();
      Root root = current.root;
      root.log_nodes = {};
      for (size_t index = 0; index < options_.log_node_count; ++index) {
        (std::ranges::count(indexes, index) > 0 ? root.log_nodes.addresses : root.log_nodes.former_addresses)
            .push_back(get_log_node(index).address);
      }
      if (run_task(roots.replace_root(current, root))) return;
    }
  }
  [[nodiscard]] bool wait_for_members(size_t member_count, Duration timeout = 10s) {
    const bool is_reached =
        run_until([&] { return read_stored_root().generation.members.size() == member_count; }, timeout);
    run_for(2 * kStoreLatency);
    return is_reached;
  }
  Duration time_command(size_t index, const CommandLine& command) {
    const TimePoint start_time = get_time();
    const Response response = run_command(index, command);
    EXPECT_EQ(response.get_error_code(), "") << response.value.text;
    return get_time() - start_time;
  }
  // Writes the next rows, one every 10 ms, and returns the longest time that one took.
  Duration write_rows(size_t row_count) {
    Duration longest{};
    for (size_t count = 0; count < row_count; ++count) {
      const TimePoint start_time = get_time();
      put_row(make_key(row_count_++), "value");
      longest = std::max(longest, get_time() - start_time);
      run_for(10ms);
    }
    return longest;
  }
  void expect_all_rows(size_t index) {
    const Response response = run_command(index, {"ROW.SCAN", "t", "LIMIT", "100000", "LATEST", "WAIT", "5000"});
    ASSERT_EQ(response.get_error_code(), "") << response.value.text;
    EXPECT_EQ(response.value.elements[2].elements.size(), 2 * row_count_);
    EXPECT_EQ(get_node(index).get_fatal_error(), std::nullopt);
  }
  // Acknowledged rows, with a cut between them, that only the log nodes have.
  void write_unstored_rows() {
    write_rows(5);
    wait_for_checkpoint();
    inject_fault(0, kPut, "log/", kFailRequest);
    write_rows(150);
  }
  // Starts to replace log node 2 with log node 3, and holds the update of the root with `fault`.
  void start_stalled_overlap(StoreFault fault) {
    write_rows(5);
    wait_for_checkpoint();
    run_for(2s);
    inject_fault(0, kPut, kRootKey, fault);
    configure_log_nodes({0, 1, 3});
    run_for(1s);
  }
  void expect_takeover_during_overlap() {
    inject_fault(0, kPut, "log/", kFailRequest);
    EXPECT_LT(write_rows(50), kStoreLatency / 4);
    EXPECT_LT(time_command(1, {"ROW.GET", "t", make_key(0), "LATEST"}), kStoreLatency / 4);
    EXPECT_EQ(get_branch_count("generation replaced without a pause"), 0);
    get_node(0).pause();
    wait_for_takeover(1);
    for (const size_t index : {1, 2}) expect_all_rows(index);
    get_store(0).add_fault_rule({});
    get_node(0).resume();
    const Future<Response> write = send_command(0, {"ROW.PUT", "t", "key", "lost"});
    EXPECT_EQ(run_read(0, {"ROW.GET", "t", "key", "LATEST"}), "STALE");
    EXPECT_NE(wait_for_reply(write).get_error_code(), "");
  }
  void fail_store() {
    for (SimulatedNode& node : get_cluster().get_nodes()) node.get_store().add_fault_rule({});
  }
  void apply_late_root_update(const Root& root) {
    ASSERT_TRUE(get_bucket().put_object({std::string(kRootKey), share_bytes(encode_object(root))}));
  }

  size_t row_count_ = 0;
};

TEST_F(QuorumLogTest, WritesAndFreshReadsDoNotWaitForTheStore) {
  EXPECT_LT(write_rows(300), kStoreLatency / 4);
  for (const size_t index : {0, 1, 2}) {
    EXPECT_LT(time_command(index, {"ROW.GET", "t", make_key(0), "LATEST"}), kStoreLatency / 4);
    EXPECT_LT(time_command(index, {"ROW.GET", "t", make_key(0)}), kStoreLatency / 4);
    expect_all_rows(index);
  }
}

TEST_F(QuorumLogTest, StoresAFewSegmentsASecondAndEachWriteWithinASecond) {
  const std::vector<std::string>& keys = record_requests(0, kPut, "log/");
  const TimePoint start_time = get_time();
  write_rows(1000);
  EXPECT_LE(keys.size(), 6 * (get_time() - start_time) / 1s);
  const Position position = put_row("last", "value");
  EXPECT_TRUE(run_until([&] { return get_engine(2).get_stored_position() >= position; }, 1s));
}

TEST_F(QuorumLogTest, PartitionedFollowerDoesNotDeposeAPrimaryWhoseUploadIsSlow) {
  get_cluster().get_network().block_link(get_node(0).get_address(), get_node(1).get_address());
  write_rows(300);
  inject_fault(0, kPut, "log/", kHoldRequest);
  write_rows(800);
  EXPECT_EQ(read_stored_root().term, 1);
  EXPECT_TRUE(run_until([&] { return get_node(1).is_primary(); }, 15s)) << "the upload never ends";
  expect_all_rows(1);
}

TEST_F(QuorumLogTest, FullStoreWithRoomForTrialsCausesNoTakeover) {
  get_store(0).add_fault_rule({kPut, std::string(kFirstTermLog), kFailRequest, ErrorCode::kStoreFull});
  write_rows(1);
  run_for(2min);
  EXPECT_EQ(read_stored_root().term, 1);
}

TEST_F(QuorumLogTest, TakeoverRecoversWritesThatTheStoreLacks) {
  write_unstored_rows();
  get_node(0).crash();
  wait_for_takeover(1);
  EXPECT_GT(get_branch_count("tail of a generation stored"), 0);
  for (const size_t index : {1, 2}) expect_all_rows(index);
  write_rows(200);
  wait_for_collection();
  remove_faults(0);
  restart_node(0);
  for (const size_t index : {0, 1, 2}) expect_all_rows(index);
  EXPECT_LT(write_rows(10), kStoreLatency / 4);
}

TEST_F(QuorumLogTest, SuccessorDoesNotRestoreASegmentOfWhichTheMembersHaveOnlyAPart) {
  write_rows(5);
  wait_for_checkpoint();
  inject_fault(0, kPut, kRootKey, kFailRequest);
  write_rows(2);
  for (const size_t index : {0, 1, 2})
    get_cluster().get_network().block_link(get_node(0).get_address(), get_log_node(index).address);
  send_command(0, {"ROW.PUT", "t", make_key(row_count_++), "on no member"});
  std::string key;
  ASSERT_TRUE(run_until([&] {
    key = list_keys(kFirstTermLog).back();
    return get_bucket().get_object({key})->body->find("on no member") != std::string::npos;
  }));
  ASSERT_GT(decode_segment(get_bucket().get_object({key})->body)->records.size(), 1);
  get_node(0).crash();
  // The successor has then read the segment, and found it listed.
  ASSERT_TRUE(run_until([&] { return list_keys(kFirstTermLog).back() > key; }));
  get_bucket().delete_object(key);
  wait_for_takeover(1);
  EXPECT_FALSE(get_bucket().get_object({key}));
  expect_all_rows(1);
}

class ShortFailoverTimeoutTest : public QuorumLogTest {
 protected:
  ShortFailoverTimeoutTest() {
    options_.node.failover_timeout = 500ms;
    options_.roles[2] = StartupRole::kPromotableFollower;
  }
};

TEST_F(ShortFailoverTimeoutTest, CandidateThatWaitsForTheRestorationOfASegmentIsNotDeposed) {
  write_rows(5);
  wait_for_checkpoint();
  const size_t key_count = list_keys(kFirstTermLog).size();
  write_rows(60);
  const std::string lost_key = list_keys(kFirstTermLog).at(key_count);
  get_node(0).crash();
  get_bucket().delete_object(lost_key);
  for (const size_t index : {1, 2}) inject_fault(index, kPut, lost_key, kHoldRequest);
  run_for(10s);
  EXPECT_EQ(get_store(1).get_held_request_count() + get_store(2).get_held_request_count(), 1);
  EXPECT_EQ(read_stored_root().term, 2);
  write_rows(1);
}

// The parameter is the number of log nodes that receive the last batches. The successor does not reach the third.
class DelayedSwitchoverTest : public QuorumLogTest, public testing::WithParamInterface<size_t> {};

TEST_P(DelayedSwitchoverTest, OldPrimaryDecidesEveryWriteFromTheSuccessorsLog) {
  write_rows(1);
  wait_for_checkpoint();
  inject_fault(1, kPut, kRootKey, kHoldRequest);
  send_command(1, {"PROMOTE"});
  ASSERT_TRUE(run_until([&] { return get_branch_count("writes resumed without a switchover") > 0; }));
  Network& network = get_cluster().get_network();
  network.block_link(get_node(1).get_address(), get_log_node(2).address);
  for (size_t index = GetParam(); index < 3; ++index)
    network.block_link(get_node(0).get_address(), get_log_node(index).address);
  std::vector<Future<Response>> replies;
  for (size_t index = 1; index <= 200; ++index, run_for(2ms)) {
    if (index == 4) remove_faults(1);
    send_command(0, {"TABLE.CREATE", "t"});
    run_for(2ms);
    replies.push_back(send_command(0, {"ROW.PUT", "t", make_key(index), "value"}));
  }
  wait_for_takeover(1);
  std::vector<std::string> expected{make_key(0), "value"};
  for (size_t index = 0; index < replies.size(); ++index) {
    const Response response = wait_for_reply(replies[index]);
    if (response.get_error_code().empty()) {
      expected.insert(expected.end(), {make_key(index + 1), "value"});
    } else {
      ASSERT_THAT(response.value.text, HasSubstr("READONLY primary=" + get_node(1).get_address()));
    }
  }
  EXPECT_EQ(expected.size() > 2, GetParam() > 0);
  for (const size_t index : {0, 1, 2}) EXPECT_EQ(scan_table(index, "t"), expected);
}

TEST_F(QuorumLogTest, OldPrimaryOfADelayedSwitchoverDoesNotWaitForASuccessorThatHasCrashed) {
  write_rows(1);
  inject_fault(1, kPut, kRootKey, kHoldRequest);
  send_command(1, {"PROMOTE"});
  ASSERT_TRUE(run_until([&] { return get_branch_count("writes resumed without a switchover") > 0; }));
  remove_faults(1);
  inject_fault(1, kPut, "log/", kHoldRequest);
  for (int count = 0; count < 20; ++count, run_for(20ms)) send_command(0, {"ROW.PUT", "t", make_key(0), "value"});
  get_node(1).crash();
  EXPECT_TRUE(run_until([&] { return read_stored_root().term == 3; }, 4s));
  wait_for_takeover(0);
  expect_all_rows(0);
}

INSTANTIATE_TEST_SUITE_P(MemberCounts, DelayedSwitchoverTest, testing::Values(0, 1, 2, 3));

TEST_F(QuorumLogTest, WritesMoveFromAVerySlowStoreToTheLogNodes) {
  configure_log_nodes({});
  ASSERT_TRUE(wait_for_members(0));
  for (SimulatedNode& node : get_cluster().get_nodes()) node.get_store().set_latency(1500ms);
  configure_log_nodes({0, 1, 2});
  ASSERT_TRUE(wait_for_members(3, 30s));
  run_for(5s);
  EXPECT_LT(write_rows(1), kStoreLatency);
  EXPECT_EQ(read_stored_root().term, 1);
}

TEST_F(QuorumLogTest, SuccessorNeedsNoLostSegmentFromJustBeforeTheGeneration) {
  configure_log_nodes({});
  ASSERT_TRUE(wait_for_members(0));
  wait_for_checkpoint();
  run_for(2s);
  inject_fault(0, kPut, "packs/", kFailRequest);
  write_rows(1);
  run_for(2s);
  const std::string lost_key = list_keys(kFirstTermLog).back();
  configure_log_nodes({0, 1, 2});
  ASSERT_TRUE(run_until([&] { return read_stored_root().generation.is_open(); }));
  const Position position = put_row(make_key(row_count_++), "value");
  ASSERT_TRUE(run_until([&] { return get_snapshot(1)->point.position == position; }));
  get_node(0).crash();
  get_bucket().delete_object(lost_key);
  wait_for_takeover(1);
  expect_all_rows(1);
}

TEST_F(QuorumLogTest, PowerLossOfAllMachinesLosesNothing) {
  write_unstored_rows();
  for (SimulatedNode& node : get_cluster().get_nodes()) node.crash();
  for (SimulatedLogNode& node : get_cluster().get_log_nodes()) node.restart_process();
  get_log_node(1).restart_with_disk("");
  remove_faults(0);
  get_cluster().start_all_nodes();
  for (const size_t index : {0, 1, 2}) expect_all_rows(index);
}

TEST_F(QuorumLogTest, SecondCandidateContinuesTheTailOfTheFirst) {
  write_unstored_rows();
  get_node(0).crash();
  ASSERT_TRUE(run_until([&] { return list_keys("log/0000000002/").size() >= 2; }));
  get_node(1).crash();
  remove_faults(0);
  restart_node(0);
  wait_for_takeover(0);
  write_rows(200);
  for (const size_t index : {0, 2}) expect_all_rows(index);
}

TEST_F(QuorumLogTest, EndOfTheStoredLogProvesNoFreshness) {
  wait_for_checkpoint();
  get_cluster().isolate_node(2);
  inject_fault(0, kPut, "log/", kFailRequest);
  write_rows(1);
  EXPECT_EQ(run_read(2, {"ROW.GET", "t", make_key(0), "LATEST"}), "STALE");
  EXPECT_EQ(read_row(2, make_key(0)), "STALE");
}

TEST_F(QuorumLogTest, FollowerThatIsCutOffFromThePrimaryWaitsForTheMembersLastBatch) {
  wait_for_checkpoint();
  get_cluster().isolate_node(2);
  run_for(1s);
  for (size_t index = 1; index < 40; index += 2, run_for(index * 10ms)) {
    write_rows(2);
    EXPECT_EQ(run_read(2, {"ROW.GET", "t", make_key(index), "LATEST"}), R"("value")");
  }
}

TEST_F(QuorumLogTest, DeposedPrimaryCommitsAndProvesNothing) {
  put_row("key", "old");
  get_node(0).pause();
  wait_for_takeover(1);
  put_row("key", "new");
  get_store(0).add_fault_rule({});
  get_node(0).resume();
  const Future<Response> write = send_command(0, {"ROW.PUT", "t", "key", "lost"});
  EXPECT_EQ(run_read(0, {"ROW.GET", "t", "key", "LATEST"}), "STALE");
  EXPECT_NE(wait_for_reply(write).get_error_code(), "");
  remove_faults(0);
  EXPECT_THAT(run_read(0, {"ROW.GET", "t", "key", "LATEST", "WAIT", "5000"}), HasSubstr("new"));
}

TEST_F(QuorumLogTest, FollowerProvesFreshnessInOneRoundTrip) {
  put_row("key", "value");
  get_cluster().get_network().set_delay_range(1ms, 1ms);
  run_for(2s);
  std::vector<Duration> durations;
  for (size_t count = 0; count < 10; ++count) {
    durations.push_back(time_command(2, {"ROW.GET", "t", "key", "LATEST"}));
    run_for(20ms);
  }
  const Duration client_duration = time_command(2, {"PING"});
  EXPECT_EQ(durations.front() - client_duration, 4ms) << "the first probe tests the members";
  EXPECT_EQ(durations.back() - client_duration, 2ms);
}

TEST_F(QuorumLogTest, WriteDoesNotWaitForTheBatchInFlightBetweenZones) {
  configure_log_nodes({});
  ASSERT_TRUE(wait_for_members(0));
  get_cluster().get_network().set_delay_range(1ms, 1ms);
  configure_log_nodes({0, 1, 2});
  ASSERT_TRUE(wait_for_members(3));
  wait_for_checkpoint();
  for (SimulatedLogNode& node : get_cluster().get_log_nodes()) node.disk.latency = 100us;
  run_for(1s);
  const Duration single_duration = time_command(0, {"ROW.PUT", "t", "first", "value"});
  send_command(0, {"ROW.PUT", "t", "second", "value"});
  run_for(300us);
  EXPECT_LT(time_command(0, {"ROW.PUT", "t", "third", "value"}), single_duration + 200us);
}

TEST_F(QuorumLogTest, FollowerThatCannotReachTheMembersGetsProofsFromThePrimary) {
  const auto time_reads = [&] {
    std::vector<Duration> durations;
    for (size_t count = 0; count < 150; ++count) {
      const std::string value = std::to_string(count);
      put_row("key", value);
      const TimePoint start_time = get_time();
      EXPECT_THAT(run_read(2, {"ROW.GET", "t", "key", "LATEST"}), HasSubstr(value));
      durations.push_back(get_time() - start_time);
      run_for(20ms);
    }
    std::ranges::sort(durations, std::greater());
    return durations;
  };
  time_reads();
  for (const SimulatedLogNode& node : get_cluster().get_log_nodes()) {
    get_cluster().get_network().block_link(get_node(2).get_address(), node.address);
  }
  const std::vector<Duration> durations = time_reads();
  EXPECT_LT(durations[0], 15ms);
  EXPECT_LT(durations[1], 5ms);
}

TEST_F(QuorumLogTest, PositionsOfADeposedPrimaryProveNothingToItsFollower) {
  put_row("key", "old");
  for (const size_t index : {0, 2}) {
    get_store(index).add_fault_rule({});
    get_cluster().get_network().block_link(get_node(index).get_address(), get_node(1).get_address());
    get_cluster().get_network().block_link(get_node(1).get_address(), get_node(index).get_address());
  }
  // The primary cannot learn of the takeover, while its follower still reaches the members.
  for (const SimulatedLogNode& node : get_cluster().get_log_nodes()) {
    get_cluster().get_network().block_link(node.address, get_node(0).get_address());
  }
  while (!get_node(1).is_primary()) {
    run_read(2, {"ROW.GET", "t", "key", "LATEST", "WAIT", "20"});
    run_for(20ms);
  }
  ASSERT_EQ(run_command(1, {"ROW.PUT", "t", "key", "new"}).get_error_code(), "");
  for (size_t count = 0; count < 3; ++count) EXPECT_EQ(run_read(2, {"ROW.GET", "t", "key", "LATEST"}), "STALE");
}

// The successor seals only the new generation, so two members still report the old one as open.
TEST_F(QuorumLogTest, OldGenerationOfAnOverlapProvesNothingToAFollower) {
  Network& network = get_cluster().get_network();
  put_row("key", "old");
  wait_for_checkpoint();
  run_for(2s);
  inject_fault(0, kPut, kRootKey, kHoldResponse);
  configure_log_nodes({0, 1, 3});
  ASSERT_TRUE(run_until(
      [&] { return std::ranges::count(read_stored_root().generation.members, get_log_node(3).address) > 0; }));
  for (const size_t index : {0, 2}) {
    get_store(index).add_fault_rule({});
    network.block_link(get_node(index).get_address(), get_node(1).get_address());
    network.block_link(get_node(1).get_address(), get_node(index).get_address());
  }
  for (const size_t index : {1, 2}) network.block_link(get_node(1).get_address(), get_log_node(index).address);
  while (!get_node(1).is_primary()) {
    run_read(2, {"ROW.GET", "t", "key", "LATEST", "WAIT", "20"});
    run_for(20ms);
  }
  ASSERT_EQ(run_command(1, {"ROW.PUT", "t", "key", "new"}).get_error_code(), "");
  for (size_t count = 0; count < 3; ++count) EXPECT_EQ(run_read(2, {"ROW.GET", "t", "key", "LATEST"}), "STALE");
}

TEST_F(QuorumLogTest, ConflictNeedsAProofOfTheTermButNoBatch) {
  put_row("key", "old");
  wait_for_checkpoint();
  const CommandLine write{"ROW.CAS", "t", "key", "EXPECT", "new", "PUT", "newer"};
  const uint64_t log_bytes = get_engine(0).get_applied_log_bytes();
  EXPECT_EQ(run_command(0, write).get_error_code(), "CONFLICT");
  EXPECT_EQ(get_engine(0).get_applied_log_bytes(), log_bytes);

  get_node(0).pause();
  wait_for_takeover(1);
  put_row("key", "new");
  get_store(0).add_fault_rule({});
  get_cluster().isolate_node(0);
  get_node(0).resume();
  EXPECT_THAT(run_command(0, write).get_error_code(), testing::AnyOf("UNAVAILABLE", "READONLY"));
}

TEST_F(QuorumLogTest, StoreOutageStopsNeitherWritesNorFreshReads) {
  fail_store();
  EXPECT_LT(write_rows(6000), kStoreLatency / 4);
  for (const size_t index : {0, 1, 2}) expect_all_rows(index);
  for (const size_t index : {0, 1, 2}) remove_faults(index);
  wait_for_checkpoint();
  EXPECT_EQ(read_stored_root().term, 1);
  restart_node(2);
  expect_all_rows(2);
}

TEST_F(QuorumLogTest, FullLogDisksInAStoreOutageStopOnlyTheWrites) {
  write_rows(1);
  fail_store();
  const CommandLine write{"ROW.PUT", "t", make_key(0), std::string(kMiB, 'x')};
  size_t write_count = 0;
  while (write_count < 100 && run_command(0, write).get_error_code().empty()) ++write_count;
  EXPECT_LT(write_count, 100);
  for (const size_t index : {0, 1, 2}) expect_all_rows(index);
  for (const size_t index : {0, 1, 2}) remove_faults(index);
  write_rows(1000);
  EXPECT_LT(write_rows(10), kStoreLatency / 4);
  for (const size_t index : {0, 1, 2}) expect_all_rows(index);
}

TEST_F(QuorumLogTest, NoSwitchStartsDuringAStoreOutage) {
  fail_store();
  get_log_node(0).restart_process();
  EXPECT_LT(write_rows(1000), kStoreLatency / 4);
}

TEST_F(QuorumLogTest, FailedMemberIsDroppedAndReadmittedWithoutAPause) {
  get_log_node(0).lose_power();
  EXPECT_LT(write_rows(500), kStoreLatency / 4);
  EXPECT_THAT(read_stored_root().generation.members, ElementsAre(get_log_node(1).address, get_log_node(2).address));
  get_log_node(0).start_process();
  EXPECT_LT(write_rows(500), kStoreLatency / 4);
  EXPECT_THAT(read_stored_root().generation.members, SizeIs(3));
  for (const size_t index : {0, 1, 2}) expect_all_rows(index);
}

TEST_F(QuorumLogTest, SpareReplacesAFailedMember) {
  configure_log_nodes({0, 1, 2, 3});
  get_log_node(1).lose_power();
  EXPECT_LT(write_rows(500), kStoreLatency / 4);
  EXPECT_THAT(read_stored_root().generation.members,
              testing::UnorderedElementsAre(get_log_node(0).address, get_log_node(2).address, get_log_node(3).address));
}

TEST_F(QuorumLogTest, TakeoverFindsTheWritesOfAnOverlapInTheOldGeneration) {
  start_stalled_overlap(kHoldRequest);
  EXPECT_THAT(read_stored_root().generation.members, testing::Contains(get_log_node(2).address));
  expect_takeover_during_overlap();
}

TEST_F(QuorumLogTest, TakeoverFindsTheWritesOfAnOverlapInTheNewGeneration) {
  start_stalled_overlap(kHoldResponse);
  EXPECT_THAT(read_stored_root().generation.members, testing::Contains(get_log_node(3).address));
  expect_takeover_during_overlap();
}

TEST_F(QuorumLogTest, OverlapIsAbandonedIfANewMemberIsRemoved) {
  start_stalled_overlap(kFailRequest);
  write_rows(20);
  configure_log_nodes({0, 1, 2});
  remove_faults(0);
  write_rows(300);
  EXPECT_EQ(get_branch_count("generation closed"), 1);
  EXPECT_THAT(read_stored_root().generation.members, testing::Contains(get_log_node(2).address));
  for (const size_t index : {0, 1, 2}) expect_all_rows(index);
}

TEST_F(QuorumLogTest, WritesMoveToTheStoreWithoutAQuorum) {
  write_rows(10);
  get_log_node(0).lose_power();
  get_log_node(1).lose_power();
  EXPECT_LT(write_rows(20), 1s);
  EXPECT_FALSE(read_stored_root().generation.is_open());
  for (const size_t index : {0, 1, 2}) expect_all_rows(index);
  get_log_node(0).start_process();
  EXPECT_TRUE(wait_for_members(2));
  EXPECT_LT(write_rows(20), kStoreLatency / 4);
  for (const size_t index : {0, 1, 2}) expect_all_rows(index);
}

TEST_F(QuorumLogTest, NoNodeTakesOverWithoutAQuorum) {
  write_unstored_rows();
  get_log_node(0).lose_power();
  get_log_node(1).lose_power();
  get_node(0).crash();
  run_for(10s);
  EXPECT_EQ(read_stored_root().term, 1);
  EXPECT_THAT(get_node(1).get_node().get_status().last_store_error, HasSubstr(get_log_node(0).address));
  get_log_node(0).start_process();
  get_log_node(1).start_process();
  wait_for_takeover(1);
  expect_all_rows(2);
}

TEST_F(QuorumLogTest, StoreOnlyModeHasEveryWriteAndErasesTheMembers) {
  write_rows(10);
  configure_log_nodes({});
  write_rows(50);
  ASSERT_TRUE(wait_for_members(0));
  run_for(6s);
  for (SimulatedLogNode& node : get_cluster().get_log_nodes()) {
    EXPECT_EQ(node.disk.bytes.find(make_key(0)), std::string::npos);
    node.lose_power();
  }
  for (SimulatedNode& node : get_cluster().get_nodes()) node.crash();
  restart_node(2);
  expect_all_rows(2);
}

TEST_F(QuorumLogTest, CheckpointLetsTheMembersEraseItsBatches) {
  write_rows(1);
  EXPECT_NE(get_log_node(0).disk.bytes.find(make_key(0)), std::string::npos);
  wait_for_checkpoint();
  run_for(1s);
  EXPECT_EQ(get_log_node(0).disk.bytes.find(make_key(0)), std::string::npos);
}

TEST_F(QuorumLogTest, LastPrimaryClosesTheGenerationWhenItStops) {
  get_node(1).crash();
  write_rows(10);
  const Future<Status> drained = get_node(0).get_node().drain();
  ASSERT_TRUE(run_until([&] { return drained.is_ready(); }, 1s));
  get_node(0).crash();
  EXPECT_THAT(read_stored_root().generation.members, IsEmpty());
  restart_node(2);
  expect_all_rows(2);
}

TEST_F(QuorumLogTest, CheckpointWaitsForItsSegments) {
  write_unstored_rows();
  const Position position = read_stored_root().checkpoint.point.position;
  run_for(5s);
  EXPECT_EQ(read_stored_root().checkpoint.point.position, position);
  remove_faults(0);
  wait_for_checkpoint();
}

TEST_F(QuorumLogTest, CheckpointDoesNotContinueARootFromBeforeTheLastSwitch) {
  write_rows(5);
  wait_for_checkpoint();
  const Root old_root = read_stored_root();
  inject_fault(0, kPut, "checkpoints/", kHoldRequest);
  write_rows(5);
  get_log_node(0).lose_power();
  write_rows(1);
  ASSERT_TRUE(wait_for_members(2));
  write_rows(5);
  ASSERT_GT(get_store(0).get_held_request_count(), 0);
  apply_late_root_update(old_root);
  get_store(0).clear_fault_rules();
  inject_fault(0, kGet, kRootKey, kFailRequest);
  get_store(0).release_held_requests();
  run_for(500ms);
  for (SimulatedNode& node : get_cluster().get_nodes()) node.crash();
  remove_faults(0);
  get_cluster().start_all_nodes();
  write_rows(1);
  expect_all_rows(2);
}

TEST_F(QuorumLogTest, CandidateRestoresTheBackupOfARootThatNamesADeletedGeneration) {
  write_rows(5);
  wait_for_checkpoint();
  const Root old_root = read_stored_root();
  inject_fault(0, kPut, "checkpoints/", kFailRequest);
  for (const size_t index : {1, 2}) {
    get_cluster().isolate_node(index);
    inject_fault(index, kGet, kRootKey, kFailRequest);
  }
  get_log_node(0).lose_power();
  write_rows(1);
  ASSERT_TRUE(wait_for_members(2));
  write_rows(300);
  get_node(0).crash();
  apply_late_root_update(old_root);
  for (const size_t index : {1, 2}) {
    get_cluster().reconnect_node(index);
    remove_faults(index);
  }
  wait_for_takeover(1);
  expect_all_rows(2);
}

TEST_F(QuorumLogTest, LeaseIsBegunAndRenewedOnlyOnceTheStoreHasThat) {
  const Response begun = run_command(0, {"EXPORT.BEGIN", "LEASE", "600000"});
  EXPECT_GE(get_engine(0).get_stored_position(), begun.get_position().value());
  const CommandLine renewal{"EXPORT.RENEW", std::to_string(begun.value.elements.at(1).integer)};
  get_node(1).crash();
  get_bucket().set_capacity(1);
  EXPECT_EQ(run_command(0, renewal).get_error_code(), "INDETERMINATE");
  EXPECT_EQ(run_command(0, {"EXPORT.BEGIN"}).get_error_code(), "INDETERMINATE");
  get_bucket().set_capacity(SIZE_MAX);
  EXPECT_EQ(run_command(0, renewal).get_error_code(), "");
}

TEST_F(QuorumLogTest, ImportThatIsAbortedOnTheLogNodesFreesAFullStore) {
  const Response begun = run_command(0, {"IMPORT.BEGIN", "LEASE", "600000"});
  const auto import = static_cast<LeaseId>(begun.value.elements.at(1).integer);
  const std::string pack_key = get_pack_key(get_first_import_pack(import));
  ASSERT_TRUE(get_bucket().put_object({pack_key, share_bytes(std::string(kMiB, 'x'))}));
  wait_for_checkpoint();
  get_bucket().set_capacity(kMiB / 2);
  commit_write({"IMPORT.ABORT", std::to_string(import)});
  EXPECT_TRUE(run_until([&] { return list_keys(pack_key).empty(); }, 5 * kRetention));
}

}  // namespace
}  // namespace fstore::simulation
