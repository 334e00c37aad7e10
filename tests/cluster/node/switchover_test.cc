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
  EXPECT_EQ(wait_for_reply(reply).get_error_code(), "INDETERMINATE");
}

TEST_F(SwitchoverTest, WritesResumeIfTheCandidateCannotClaimTheTerm) {
  inject_fault(1, kPut, kRootKey, kFailRequest);
  send_command(1, {"PROMOTE"});
  run_for(500ms);
  EXPECT_EQ(run_command(0, {"ROW.PUT", "t", "k", "refused"}).get_error_code(), "READONLY");
  run_for(2s);
  for (int round = 0; round < 10; ++round, run_for(1s)) put_row("k", "accepted");
  EXPECT_EQ(read_stored_root().term, 1);
}

}  // namespace
}  // namespace fstore::simulation
