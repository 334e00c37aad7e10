#include "quorum/quorum_fixture.h"

namespace fstore::quorum {
namespace {

using testing::HasSubstr;

class QuorumClientTest : public testing::Test, public QuorumFixture {
 protected:
  QuorumClientTest() { open_generation(); }

  // Afterwards only the first two members have "b".
  void commit_without_last_member() {
    commit_batches({"a"});
    old_image_ = nodes[0].disk.bytes;
    network.block_link("primary", "log-2");
    commit_batches({"b"});
  }

  std::string old_image_;
};

TEST_F(QuorumClientTest, OnePausedMemberDelaysNothing) {
  nodes[0].get_executor().pause();
  const TimePoint start_time = scheduler.get_time();
  commit_batches({"a"});
  EXPECT_TRUE(is_generation_confirmed());
  EXPECT_EQ(recover_tail().value(), Batches{"a"});
  EXPECT_FALSE(is_generation_confirmed());
  EXPECT_LT(scheduler.get_time() - start_time, 20ms);
}

TEST_F(QuorumClientTest, OneMemberCommitsAndConfirmsNothing) {
  nodes[0].lose_power();
  nodes[1].restart_process();
  append_batch("a");
  EXPECT_FALSE(wait_until_committed());
  EXPECT_FALSE(is_generation_confirmed());
  EXPECT_TRUE(writer->get_members()[1].has_left);
}

TEST_F(QuorumClientTest, BatchesAreRepeatedAfterAReset) {
  commit_batches({"a"});
  append_batch("b");
  network.reset_connections("primary");
  commit_batches({"c"});
  EXPECT_EQ(recover_tail(1).value(), (Batches{"b", "c"}));
}

TEST_F(QuorumClientTest, HungDiskDelaysNoRecovery) {
  commit_batches({"a"});
  nodes[0].disk.latency = 1h;
  EXPECT_EQ(recover_tail().value(), Batches{"a"});
}

// The primary could otherwise certify a position below one that the candidate has stored.
TEST_F(QuorumClientTest, NoBatchIsReturnedWhileThePrimaryCanConfirmItsTerm) {
  commit_batches({"a"});
  for (const char* address : {"log-1", "log-2"}) network.block_link("candidate", address);
  const Executor::Scope scope(executor);
  TailRecovery recovery(links, generation);
  EXPECT_FALSE(run_task(recovery.read_batches(0, 1s)));
  network.unblock_all_links();
  EXPECT_EQ(run_task(recovery.read_batches(0, 5s)).value(), Batches{"a"});
}

TEST_F(QuorumClientTest, OldImageAndLaggingMemberDoNotEndTheTail) {
  commit_without_last_member();
  nodes[0].restart_with_disk(old_image_);
  nodes[1].lose_power();
  EXPECT_THAT(recover_tail().error().message, HasSubstr("log-0: the generation is restarted"));
  nodes[1].start_process();
  EXPECT_EQ(recover_tail().value(), (Batches{"a", "b"}));
}

TEST_F(QuorumClientTest, SurvivesPowerLossOfAllAndOneEmptyDiskButNotTwo) {
  commit_without_last_member();
  for (SimulatedLogNode& node : nodes) node.restart_process();
  nodes[0].restart_with_disk("");
  EXPECT_EQ(recover_tail().value(), (Batches{"a", "b"}));
  nodes[1].restart_with_disk("");
  EXPECT_FALSE(recover_tail());
}

TEST_F(QuorumClientTest, ClonedDiskDoesNotCountTwice) {
  commit_without_last_member();
  nodes[0].restart_with_disk(nodes[2].disk.bytes);
  nodes[1].restart_with_disk(nodes[2].disk.bytes);
  EXPECT_FALSE(recover_tail());
}

TEST_F(QuorumClientTest, TrimmedBatchIsNotTakenForTheEnd) {
  commit_without_last_member();
  send_request<Trim>(0, 2);
  send_request<Trim>(1, 2);
  EXPECT_THAT(recover_tail().error().message, HasSubstr("log-1: the batch is damaged or trimmed"));
  EXPECT_EQ(recover_tail(2).value(), Batches());
}

TEST_F(QuorumClientTest, GenerationOfTwoMembersIsRecoveredFromOne) {
  nodes[2].lose_power();
  open_generation(2);
  EXPECT_EQ(generation.addresses.size(), 2);
  commit_batches({"a"});
  nodes[1].lose_power();
  EXPECT_EQ(recover_tail().value(), Batches{"a"});
}

TEST_F(QuorumClientTest, OneProcessUnderTwoAddressesIsRefused) {
  const uint64_t process_id = nodes[0].process_id;
  EXPECT_TRUE(has_error_code(
      run_task(create_generation(links, {1, 2, 3}, {{"log-0", process_id}, {"alias", process_id}}, get_deadline())),
      ErrorCode::kInvalidArgument));
}

TEST_F(QuorumClientTest, DeletionSparesLaterTermsOtherDatabasesAndTheGenerationInUse) {
  open_generation(3);
  open_generation(2);
  const auto count_after_deletion = [&](uint64_t database_id) {
    const auto is_in_use = [&](GenerationId id) { return id == generation.id; };
    EXPECT_TRUE(
        run_task(delete_unused_generations(links.get_link("log-0"), database_id, 2, is_in_use, get_deadline())));
    return nodes[0].member->describe_member().generations.size();
  };
  EXPECT_EQ(count_after_deletion(7), 3);
  EXPECT_EQ(count_after_deletion(1), 2);
  EXPECT_EQ(send_request<Probe>(0).state.status, GenerationStatus::kOpen);
}

TEST_F(QuorumClientTest, MemberThatFallsFarBehindIsDropped) {
  nodes[2].get_executor().pause();
  for (BatchIndex index = 1; index <= 330; ++index) {
    commit_batches({std::string(400 * kKiB, 'x')});
    send_request<Trim>(0, index);
    send_request<Trim>(1, index);
  }
  EXPECT_THAT(writer->get_members()[2].last_error, HasSubstr("behind"));
}

}  // namespace
}  // namespace fstore::quorum
