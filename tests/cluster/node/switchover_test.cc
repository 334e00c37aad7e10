#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using testing::HasSubstr;
using enum StoreOperation;
using enum StoreFault;

class SwitchoverTest : public ClusterFixture {
 protected:
  SwitchoverTest() {
    start_cluster();
    for (const size_t index : {0, 1}) get_store(index).set_latency(45ms);
  }

  // Sends one write to node 0 each millisecond, and starts the switchover in between.
  void expect_switchover_without_indeterminate_write(absl::FunctionRef<void()> start_switchover) {
    std::vector<Future<Response>> replies;
    for (size_t index = 0; index < 1000; ++index) {
      if (index == 300) start_switchover();
      replies.push_back(send_command(0, {"ROW.PUT", "t", make_key(index), "v"}));
      run_for(1ms);
    }
    EXPECT_TRUE(get_node(1).is_primary());
    std::vector<std::string> expected;
    for (size_t index = 0; index < replies.size(); ++index) {
      const Response response = wait_for_reply(replies[index]);
      if (response.get_error_code().empty()) {
        expected.insert(expected.end(), {make_key(index), "v"});
      } else {
        ASSERT_THAT(response.value.text, HasSubstr("READONLY primary=" + get_node(1).get_address()));
      }
    }
    EXPECT_GT(expected.size(), 2 * 290);
    EXPECT_EQ(scan_table(2, "t"), expected);
  }
};

TEST_F(SwitchoverTest, PromotionLeavesNoWriteIndeterminate) {
  expect_switchover_without_indeterminate_write([&] { send_command(1, {"PROMOTE"}); });
}

TEST_F(SwitchoverTest, StoppingPrimaryHandsOverAndLeavesNoWriteIndeterminate) {
  std::vector<Future<Status>> drained;
  expect_switchover_without_indeterminate_write([&] { drained.push_back(get_node(0).get_node().drain()); });
  EXPECT_TRUE(run_until([&] { return drained.front().is_ready(); }, 500ms));
}

TEST_F(SwitchoverTest, PrimaryWithoutCandidateStopsPromptly) {
  get_node(1).crash();
  const Future<Status> drained = get_node(0).get_node().drain();
  EXPECT_TRUE(run_until([&] { return drained.is_ready(); }, 500ms));
  EXPECT_THAT(run_command(0, {"ROW.PUT", "t", "k", "1"}).value.text, HasSubstr("READONLY primary=unknown"));
}

TEST_F(SwitchoverTest, PausedPrimaryDelaysPromotionBriefly) {
  get_node(0).pause();
  send_command(1, {"PROMOTE"});
  EXPECT_TRUE(run_until([&] { return get_node(1).is_primary(); }, 1s));
}

TEST_F(SwitchoverTest, PrimaryThatCannotCommitIsReplacedRegardless) {
  inject_fault(0, kPut, "log/", kHoldRequest);
  const Future<Response> reply = send_command(0, {"ROW.PUT", "t", "k", "1"});
  run_for(10ms);
  send_command(1, {"PROMOTE"});
  EXPECT_TRUE(run_until([&] { return get_node(1).is_primary(); }, 3600ms));
  EXPECT_THAT(wait_for_reply(reply).value.text, HasSubstr("READONLY primary=" + get_node(1).get_address()));
  remove_faults(0);
  run_for(1s);
  EXPECT_THAT(scan_table(2, "t"), testing::IsEmpty());
}

TEST_F(SwitchoverTest, WritesResumeIfTheCandidateCannotClaimTheTerm) {
  wait_for_checkpoint();
  inject_fault(1, kPut, kRootKey, kFailRequest);
  send_command(1, {"PROMOTE"});
  const TimePoint start_time = get_time();
  run_for(500ms);
  EXPECT_EQ(run_command(0, {"ROW.PUT", "t", "k", "held"}).get_error_code(), "");
  // 3 s of suspension, and 45 ms for each request of the preparation and of the commit.
  EXPECT_LT(get_time() - start_time, 3300ms);
  for (int round = 0; round < 10; ++round, run_for(1s)) put_row("k", "accepted");
  EXPECT_EQ(read_stored_root().term, 1);
}

TEST_F(SwitchoverTest, ClaimThatTakesEffectAfterWritesResumedLeavesNoneIndeterminate) {
  inject_fault(1, kPut, kRootKey, kHoldRequest);
  send_command(1, {"PROMOTE"});
  ASSERT_TRUE(run_until([&] { return get_branch_count("writes resumed without a switchover") > 0; }));
  std::vector<Future<Response>> replies;
  for (size_t index = 0; index < 1000; ++index, run_for(1ms)) {
    if (index == 300) remove_faults(1);
    replies.push_back(send_command(0, {"ROW.PUT", "t", make_key(index), "v"}));
  }
  wait_for_takeover(1);
  std::vector<std::string> expected;
  for (size_t index = 0; index < replies.size(); ++index) {
    const Response response = wait_for_reply(replies[index]);
    if (response.get_error_code().empty()) {
      expected.insert(expected.end(), {make_key(index), "v"});
    } else {
      ASSERT_THAT(response.value.text, HasSubstr("READONLY primary=" + get_node(1).get_address()));
    }
  }
  EXPECT_EQ(scan_table(2, "t"), expected);
}

TEST_F(SwitchoverTest, SuccessorWhoseStepsAreSlowKeepsTheTerm) {
  inject_fault(1, kPut, kRootKey, kHoldResponse);
  send_command(1, {"PROMOTE"});
  ASSERT_TRUE(run_until([&] { return read_stored_root().term == 2; }));
  for (const auto& [operation, prefix] : {std::pair(kList, "checkpoints/"), std::pair(kPut, "log/")}) {
    run_for(4s);
    remove_faults(1);
    inject_fault(1, operation, prefix, kHoldRequest);
  }
  run_for(4s);
  remove_faults(1);
  wait_for_takeover(1);
  EXPECT_EQ(read_stored_root().term, 2);
}

TEST_F(SwitchoverTest, SuccessorHoldsWritesWhileTheReplyToItsClaimIsDelayed) {
  inject_fault(1, kPut, kRootKey, kHoldResponse);
  inject_fault(1, kGet, "log/", kHoldRequest);  // Nor does it read the root to confirm the end of the log.
  send_command(1, {"PROMOTE"});
  ASSERT_TRUE(run_until([&] { return !get_node(0).is_primary(); }));
  run_for(100ms);
  const Future<Response> reply = send_command(1, {"ROW.PUT", "t", "k", "1"});
  run_for(100ms);
  remove_faults(1);
  EXPECT_EQ(wait_for_reply(reply).get_error_code(), "");
}

TEST_F(SwitchoverTest, WriteThatNamesTheEndedTermIsNotHeldForTheVerificationOfTheSuccessor) {
  const std::shared_ptr<ClientConnection> connection = get_node(0).connect_client();
  get_cluster().run_command(*connection, {"CLIENT", "TERM", "1"});
  inject_fault(0, kPut, kChallengeKeyPrefix, kHoldRequest);
  send_command(1, {"PROMOTE"});
  ASSERT_TRUE(run_until([&] { return !get_node(0).is_primary(); }));
  const Future<Response> reply = connection->send_command({"ROW.PUT", "t", "k", "1"});
  ASSERT_TRUE(run_until([&] { return reply.is_ready(); }, 200ms));
  EXPECT_EQ(wait_for_reply(reply).get_error_code(), "READONLY");
}

class UnsequencedWriteTest : public ClusterFixture {
 protected:
  UnsequencedWriteTest() {
    options_.node.slices = {.cost = 10, .pause = 10ms};
    start_cluster();
    run_for(1s);
  }

  // Node 0 needs 0.5 s to validate the transaction, and suspends its writes meanwhile.
  Response promote_during_validation() {
    CommandLine command{"ROW.PUT", "t"};
    for (size_t index = 0; index < 500; ++index) command.insert(command.end(), {make_key(index), "v"});
    const Future<Response> reply = send_command(0, command);
    run_for(100ms);
    send_command(1, {"PROMOTE"});
    return wait_for_reply(reply);
  }
};

TEST_F(UnsequencedWriteTest, RefusalNamesTheSuccessor) {
  EXPECT_THAT(promote_during_validation().value.text, HasSubstr("READONLY primary=" + get_node(1).get_address()));
  wait_for_takeover(1);
  EXPECT_THAT(scan_table(2, "t"), testing::IsEmpty());
}

TEST_F(UnsequencedWriteTest, CommitsIfWritesResume) {
  inject_fault(1, kPut, kRootKey, kFailRequest);
  EXPECT_EQ(promote_during_validation().get_error_code(), "");
  EXPECT_EQ(get_branch_count("writes resumed without a switchover"), 1);
}

TEST_F(SwitchoverTest, StoppingPrimaryWaitsWhileItsSuccessorReadsTheCatalog) {
  wait_for_checkpoint();
  inject_fault(1, kGet, "checkpoints/", kHoldRequest);
  const Future<Status> drained = get_node(0).get_node().drain();
  EXPECT_FALSE(run_until([&] { return drained.is_ready(); }, 5s));
  remove_faults(1);
  wait_for_takeover(1);
}

TEST_F(SwitchoverTest, StoreStallDoesNotDelayALaterTakeover) {
  inject_fault(1, kPut, "", kHoldRequest);
  get_node(0).crash();
  run_for(9s);
  remove_faults(1);
  EXPECT_TRUE(run_until([&] { return get_node(1).is_primary(); }, 5s));
}

using TwoCandidateSwitchoverTest = ClusterFixture;

TEST_F(TwoCandidateSwitchoverTest, LosingCandidateDoesNotSuspendTheWinnersWrites) {
  options_.roles[2] = StartupRole::kPromotableFollower;
  start_cluster();
  run_for(1s);
  inject_fault(2, kGet, kRootKey, kHoldResponse, 1);
  send_command(2, {"PROMOTE"});
  run_for(100ms);
  send_command(1, {"PROMOTE"});
  wait_for_takeover(1);
  run_for(1s);
  remove_faults(2);
  run_for(100ms);
  put_row("k", "1");
}

using BusyCandidateSwitchoverTest = ClusterFixture;

TEST_F(BusyCandidateSwitchoverTest, CandidateThatAppliesALargeSegmentWaitsForTheSuspension) {
  start_cluster();
  get_node(1).get_options().slices = {.cost = 100, .pause = 10ms};
  restart_node(1);
  run_for(1s);
  fill_table("t", 10'000, 'a');
  send_command(1, {"PROMOTE"});
  run_for(500ms);
  ASSERT_LT(get_snapshot(1)->point.position, get_snapshot(0)->point.position);
  wait_for_takeover(1);
  EXPECT_EQ(get_branch_count("primary suspended its writes"), 1);
}

}  // namespace
}  // namespace fstore::simulation
