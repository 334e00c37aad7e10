#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using testing::HasSubstr;

class FailureDetectionTest : public ClusterFixture {
 protected:
  void SetUp() override { start_cluster(); }
};

// Each request takes as long as a median PUT of S3, so this bounds the number of sequential requests.
TEST_F(FailureDetectionTest, WritesResumeWithinOneSecondOfCrash) {
  for (const size_t index : {0, 1, 2}) get_store(index).set_latency(45ms);
  run_for(2s);
  const TimePoint start_time = get_time();
  get_node(0).crash();
  wait_for_takeover(1);
  put_row("k", "1");
  EXPECT_LT(to_milliseconds(get_time() - start_time), 1000);
  EXPECT_EQ(read_row(2, "k"), R"("1")");
}

TEST_F(FailureDetectionTest, WritesResumeWithinTwoSecondsOfPause) {
  for (const size_t index : {0, 1, 2}) get_store(index).set_latency(45ms);
  run_for(2s);
  const TimePoint start_time = get_time();
  get_node(0).pause();
  wait_for_takeover(1);
  put_row("k", "1");
  EXPECT_LT(to_milliseconds(get_time() - start_time), 2000);
}

TEST_F(FailureDetectionTest, EveryNodeNamesThePrimaryDuringShortStoreOutage) {
  run_for(1s);
  for (const size_t index : {0, 1, 2}) get_store(index).add_fault_rule({});
  run_for(7s);
  for (const size_t index : {0, 1, 2}) {
    const Response response = run_command(index, {"SENTINEL", "GET-MASTER-ADDR-BY-NAME", "fstore"});
    EXPECT_THAT(response.value.to_string(), testing::HasSubstr("node0")) << index;
  }
}

TEST_F(FailureDetectionTest, SlowOrFailingStoreCausesNoTakeover) {
  for (const size_t index : {0, 1, 2}) get_store(index).set_latency(6s);
  run_for(30s);
  for (const size_t index : {0, 1, 2}) {
    get_store(index).set_latency(1ms);
    get_store(index).add_fault_rule({});
  }
  run_for(30s);
  remove_faults(1);  // The store recovers for the follower first.
  run_for(1s);
  remove_faults(0);
  run_for(10s);
  EXPECT_EQ(read_stored_root().term, 1);
}

TEST_F(FailureDetectionTest, LogThatNoNodeCanReadCausesNoTakeover) {
  put_row("k", "1");  // The segment with its cut stays unconfirmed.
  for (const size_t index : {0, 1, 2}) inject_fault(index, StoreOperation::kGet, "log/", StoreFault::kFailRequest);
  run_for(60s);
  EXPECT_EQ(read_stored_root().term, 1);
}

TEST_F(FailureDetectionTest, UnconfirmedSegmentsDoNotPostponeTakeover) {
  inject_fault(0, StoreOperation::kGet, "log/0000000002/", StoreFault::kFailRequest);
  for (int second = 0; second < 6; ++second, run_for(1s)) send_command(0, {"ROW.PUT", "t", "k", "1"});
  EXPECT_TRUE(get_node(1).is_primary());
}

TEST_F(FailureDetectionTest, CandidateWhoseClaimGetsNoReplyIsReplaced) {
  wait_for_checkpoint();
  inject_fault(1, StoreOperation::kPut, "", StoreFault::kHoldResponse);
  send_command(1, {"PROMOTE"});
  ASSERT_TRUE(run_until([&] { return !get_node(0).is_primary(); }));
  EXPECT_TRUE(run_until([&] { return get_node(0).is_primary(); }, 7s));
}

TEST_F(FailureDetectionTest, IdleFollowerWithoutPrimaryListsRarelyAndStaysFresh) {
  for (const size_t index : {0, 1}) get_node(index).crash();
  run_for(10s);
  const uint64_t initial_count = get_store(2).get_request_count(StoreOperation::kList);
  for (int round = 0; round < 100; ++round, run_for(100ms)) {
    ASSERT_LT(get_time() - get_snapshot(2)->freshness.servable.time, 1s);
  }
  EXPECT_LT(get_store(2).get_request_count(StoreOperation::kList) - initial_count, 20);
}

TEST_F(FailureDetectionTest, OfTwoPartitionedNodesTheOneThatClientsReachKeepsTheRole) {
  get_node(2).crash();
  run_for(15s);  // The last contact of a client expires.
  get_cluster().isolate_node(1);
  run_for(30s);
  ASSERT_EQ(read_stored_root().term, 2);
  for (int second = 0; second < 120; ++second, run_for(1s)) run_command(0, {"ROLE"});
  EXPECT_TRUE(get_node(0).is_primary());
  EXPECT_EQ(read_stored_root().term, 3);
}

TEST_F(FailureDetectionTest, PausedFollowerDoesNotTakeOverWhenItResumes) {
  get_node(1).pause();
  run_for(30s);
  get_node(1).resume();
  run_for(10s);
  EXPECT_EQ(read_stored_root().term, 1);
}

TEST_F(FailureDetectionTest, PrimaryThatLostStoreIsReplaced) {
  get_store(0).add_fault_rule({});
  wait_for_takeover(1);
  EXPECT_GT(get_branch_count("takeover from a stalled primary"), 0);
  put_row("k", "1");
  remove_faults(0);
  run_for(10s);
  EXPECT_EQ(run_command(0, {"ROW.PUT", "t", "k", "2"}).get_error_code(), "READONLY");
  EXPECT_EQ(read_stored_root().term, 2);
}

TEST_F(FailureDetectionTest, PrimaryThatCanOnlyReadStoreIsReplaced) {
  inject_fault(0, StoreOperation::kPut, "", StoreFault::kFailRequest);
  const Future<Response> reply = send_command(0, {"ROW.PUT", "t", "k", "0"});
  ASSERT_TRUE(run_until([&] { return get_node(1).is_primary(); }, 7s));
  EXPECT_EQ(wait_for_reply(reply).get_error_code(), "INDETERMINATE");
  EXPECT_GT(get_branch_count("takeover from a stalled primary"), 0);
  put_row("k", "1");
  EXPECT_EQ(read_row(0, "k"), R"("1")");
  run_for(60s);
  EXPECT_EQ(read_stored_root().term, 2);
  EXPECT_THAT(list_keys("log/0000000000/"), testing::IsEmpty());
}

class CheckpointFailureTest : public FailureDetectionTest, public testing::WithParamInterface<const char*> {};

TEST_P(CheckpointFailureTest, PrimaryThatCanWriteOnlyTheLogIsReplacedOnce) {
  wait_for_checkpoint();
  inject_fault(0, StoreOperation::kPut, GetParam(), StoreFault::kFailRequest);
  for (int second = 0; second < 14; ++second, run_for(1s)) put_row("k", std::to_string(second));
  EXPECT_EQ(read_stored_root().term, 1);
  ASSERT_TRUE(run_until([&] { return get_node(1).is_primary(); }, 6s));
  EXPECT_EQ(get_branch_count("takeover from a stalled primary"), 1);
  wait_for_checkpoint();
  EXPECT_EQ(read_row(2, "k"), R"("13")");

  // The first node would be no better than a successor with the same fault.
  inject_fault(1, StoreOperation::kPut, GetParam(), StoreFault::kFailRequest);
  put_row("k", "later");
  run_for(10min);
  if (GetParam() != kRootKey) EXPECT_EQ(get_branch_count("takeover from a stalled primary"), 1);
  EXPECT_EQ(read_stored_root().term, 2);
  EXPECT_THAT(list_keys("packs/0000000000/"), testing::IsEmpty());
  EXPECT_THAT(list_keys("checkpoints/0000000000/"), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Prefixes, CheckpointFailureTest, testing::Values("packs/", "checkpoints/", "root"));

TEST_F(FailureDetectionTest, PrimaryIsNotReplacedForFullStoreEvenIfProbesFit) {
  get_store(0).add_fault_rule({StoreOperation::kPut, "packs/", StoreFault::kFailRequest, ErrorCode::kStoreFull});
  put_row("k", "1");
  run_for(10min);
  EXPECT_EQ(read_stored_root().term, 1);
}

TEST_F(FailureDetectionTest, TakeoversBecomeRareWhenOnlyProbesCanBeWritten) {
  wait_for_checkpoint();
  for (const size_t index : {0, 1}) {
    get_store(index).set_request_hook([](const StoreRequest& request, RequestBehavior& behavior) {
      if (request.operation == StoreOperation::kPut && parse_pack_key(request.key) >= make_pack_id(1, 0)) {
        behavior.fault = StoreFault::kFailRequest;
      }
    });
  }
  put_row("k", "1");
  run_for(10min);
  EXPECT_EQ(read_stored_root().term, 6) << "after 15, 30, 60, 120 and 240 s";
}

TEST_F(FailureDetectionTest, CandidateThatCannotWriteItsSealIsReplaced) {
  inject_fault(1, StoreOperation::kPut, "log/", StoreFault::kFailRequest);
  send_command(1, {"PROMOTE"});
  ASSERT_TRUE(run_until([&] { return !get_node(0).is_primary(); }));
  wait_for_takeover(0);
  put_row("k", "1");
}

TEST_F(FailureDetectionTest, StoreThatRefusesOrDelaysAllWritesCausesNoTakeover) {
  for (const size_t index : {0, 1}) inject_fault(index, StoreOperation::kPut, "", StoreFault::kFailRequest);
  send_command(0, {"ROW.PUT", "t", "k", "1"});
  run_for(30s);
  remove_faults(1);  // The store recovers for the follower first.
  run_for(2s);
  remove_faults(0);
  run_for(5s);
  for (const size_t index : {0, 1}) {
    get_store(index).set_request_hook([](const StoreRequest& request, RequestBehavior& behavior) {
      if (request.operation == StoreOperation::kPut) behavior.request_latency = 20s;
    });
  }
  send_command(0, {"ROW.PUT", "t", "k", "2"});
  run_for(120s);
  EXPECT_EQ(read_stored_root().term, 1);
  EXPECT_EQ(read_row(2, "k"), R"("2")");
}

TEST_F(FailureDetectionTest, PartitionCausesNoTakeoverWhilePrimaryWrites) {
  get_cluster().isolate_node(1);
  for (int index = 0; index < 60; ++index) {
    put_row("k", std::to_string(index));
    run_for(500ms);
  }
  EXPECT_EQ(read_stored_root().term, 1);
  EXPECT_EQ(read_row(1, "k"), R"("59")");
}

class ExpiringRowsTest : public FailureDetectionTest {
 protected:
  void SetUp() override {
    start_cluster();
    for (int index = 1; index <= 600; ++index) {
      send_command(0, {"SET", fmt::format("session:{}", index), "user", "PX", std::to_string(200 * index)});
    }
    run_for(2s);
  }
};

TEST_F(ExpiringRowsTest, PrimaryThatNobodyReachesIsReplaced) {
  get_cluster().isolate_node(0);
  EXPECT_TRUE(run_until([&] { return get_node(1).is_primary(); }, 4s));
  run_for(60s);
  EXPECT_EQ(read_stored_root().term, 2);
}

TEST_F(ExpiringRowsTest, PrimaryThatAFollowerReachesStaysAndGoesOnExpiring) {
  get_cluster().isolate_node(1);
  run_for(60s);
  EXPECT_EQ(read_stored_root().term, 1);
  EXPECT_EQ(get_branch_count("expiry paused for a takeover"), 0);
}

TEST_F(ExpiringRowsTest, CandidateThatCannotClaimTheTermOnlyDelaysExpiry) {
  inject_fault(1, StoreOperation::kPut, kRootKey, StoreFault::kFailRequest);
  get_cluster().isolate_node(0);
  for (int round = 0; round < 10; ++round) {
    const Position position = get_snapshot(0)->point.position;
    run_for(6s);
    EXPECT_GT(get_snapshot(0)->point.position, position);
  }
}

TEST_F(FailureDetectionTest, PartitionOfIdleClusterDoesNotFlap) {
  get_cluster().isolate_node(1);
  run_for(30s);
  const Term settled_term = read_stored_root().term;
  EXPECT_LE(settled_term, 3);
  run_for(150s);
  EXPECT_EQ(read_stored_root().term, settled_term);

  get_cluster().reconnect_node(1);
  run_for(5s);
  const uint64_t healed_version = read_stored_root().version;
  run_for(10s);
  EXPECT_EQ(read_stored_root().version, healed_version) << "vetoes end with the partition";

  const bool is_first_primary = get_node(0).is_primary();
  get_node(is_first_primary ? 0 : 1).crash();
  wait_for_takeover(is_first_primary ? 1 : 0);
}

TEST_F(FailureDetectionTest, ObjectsOfVetoesAreCollected) {
  get_cluster().isolate_node(1);
  run_for(30s);
  const uint64_t checkpoint_id = read_stored_root().checkpoint.id;
  const std::vector<std::string> old_keys = list_keys("");
  // The root retains a bounded number of manifests.
  ASSERT_TRUE(run_until([&] { return !read_stored_root().retains_checkpoint(checkpoint_id); }, 10min));
  run_for(2 * kRetention);
  for (const std::string& key : old_keys) {
    const bool is_seal = parse_log_key(key) && count_stored_bytes(key) == kEnvelopeBytes;
    if (key != kRootKey && key != kNodesKey && key != kNodesBackupKey && key != kRootBackupMarkerKey && !is_seal)
      EXPECT_THAT(list_keys(key), testing::IsEmpty());
  }
}

TEST_F(FailureDetectionTest, PrimaryThatSucceedsItsOwnClaimStaysIdle) {
  inject_fault(1, StoreOperation::kPut, kRootKey, StoreFault::kFailAndHold);
  get_node(0).crash();
  run_for(5s);
  restart_node(1);
  run_for(5s);
  remove_faults(1);  // The claim of its earlier process takes effect first.
  wait_for_takeover(1);
  ASSERT_EQ(read_stored_root().term, 3);
  run_for(10s);
  const uint64_t version = read_stored_root().version;
  run_for(30s);
  EXPECT_EQ(read_stored_root().version, version);
}

TEST_F(FailureDetectionTest, RestartedPrimaryFollowsItsSuccessor) {
  get_node(0).crash();
  wait_for_takeover(1);
  restart_node(0);
  run_for(10s);
  EXPECT_EQ(read_stored_root().term, 2);
  EXPECT_THAT(run_command(0, {"ROW.PUT", "t", "k", "1"}).value.text, HasSubstr(get_node(1).get_address()));
}

TEST_F(FailureDetectionTest, FollowerStaysFreshIfThePrimaryPausesSoonAfterAStoreOutage) {
  for (const size_t index : {0, 2}) {
    get_store(index).set_latency(50ms);
    inject_fault(index, StoreOperation::kGet, "", StoreFault::kHoldRequest);
  }
  run_for(3s);
  // The follower's own slow proof completes before the stream delivers one.
  remove_faults(2);
  run_for(500ms);
  remove_faults(0);
  run_for(1s);
  get_node(0).pause();
  for (const TimePoint end_time = get_time() + 2s; get_time() < end_time; run_for(10ms)) {
    ASSERT_EQ(run_command(2, {"TABLE.LIST", "AFTER", "0", "MAXSTALE", "1000", "WAIT", "0"}).get_error_code(), "");
  }
}

TEST_F(FailureDetectionTest, RolledBackStoreStopsPrimary) {
  const SharedBytes old_root = get_bucket().get_object({std::string(kRootKey)})->body;
  wait_for_checkpoint();
  ASSERT_TRUE(get_bucket().put_object({std::string(kRootKey), old_root}));
  ASSERT_TRUE(run_until([&] { return get_node(0).get_fatal_error().has_value(); }, 1s));
  EXPECT_THAT(get_node(0).get_fatal_error()->message, HasSubstr("rolled back"));
}

}  // namespace
}  // namespace fstore::simulation
