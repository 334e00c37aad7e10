#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum StoreOperation;
using enum StoreFault;

class FencingTest : public ClusterFixture {
 protected:
  // Without the term, node 0 would refuse the write for lack of a recent proof, before it meets the seal.
  Future<Response> send_write_in_first_term(const std::string& value) {
    connection_ = get_node(0).connect_client();
    get_cluster().run_command(*connection_, {"CLIENT", "TERM", "1"});
    return connection_->send_command({"ROW.PUT", "t", "k", value});
  }

  // Node 1 takes over from node 0, overwrites the row "k", checkpoints and collects.
  void replace_paused_primary() {
    get_node(0).pause();
    wait_for_takeover(1);
    put_row("k", "new");
    wait_for_collection();
    ASSERT_EQ(list_keys(kFirstTermLog).size(), 1) << "only the seal remains";
  }

  std::shared_ptr<ClientConnection> connection_;
};

TEST_F(FencingTest, DeposedPrimaryNamesItsSuccessorOnceItReadsTheRoot) {
  start_cluster();
  inject_fault(0, kGet, kRootKey, kHoldRequest);
  replace_paused_primary();
  get_node(0).resume();
  ASSERT_EQ(wait_for_reply(send_write_in_first_term("lost")).get_error_code(), "INDETERMINATE");

  const Future<Response> reply = send_command(0, {"ROW.PUT", "t", "k", "refused"});
  run_for(100ms);
  remove_faults(0);
  EXPECT_EQ(wait_for_reply(reply).get_error_code(), "READONLY");
}

TEST_F(FencingTest, ResumedPrimaryCannotCommit) {
  start_cluster();
  put_row("k", "old");
  inject_fault(0, kGet, kRootKey, kHoldRequest);  // Only the seal can stop it.
  replace_paused_primary();
  get_node(0).resume();

  EXPECT_EQ(wait_for_reply(send_write_in_first_term("lost")).get_error_code(), "INDETERMINATE");
  EXPECT_EQ(get_branch_count("log writer met a seal"), 1);
  EXPECT_FALSE(get_node(0).is_primary());
  remove_faults(0);
  restart_node(2);
  for (const size_t index : {0, 1, 2}) EXPECT_EQ(read_row(index, "k"), R"("new")");
}

TEST_F(FencingTest, ResumedPrimaryCannotPublishCheckpoint) {
  start_cluster();
  put_row("k", "old");
  inject_fault(0, kPut, kRootKey, kHoldRequest);
  ASSERT_TRUE(run_until([&] { return get_store(0).get_held_request_count() == 1; }));
  replace_paused_primary();
  const Root expected = read_stored_root();

  remove_faults(0);
  get_node(0).resume_executor(ExecutorRole::kCheckpoint);
  run_for(2 * kRetention);
  EXPECT_EQ(get_branch_count("deposed primary failed to publish a checkpoint"), 1);
  EXPECT_EQ(encode_object(read_stored_root()), encode_object(expected));
  restart_node(2);
  EXPECT_EQ(read_row(2, "k"), R"("new")");
}

TEST_F(FencingTest, ResumedPrimaryCollectsNothingThatItsSuccessorNeeds) {
  start_cluster();
  commit_write({"TABLE.CREATE", "unchanged"});
  fill_table("unchanged", 100, 'a');
  for (const char fill : {'a', 'b'}) {
    fill_table("t", 100, fill);
    wait_for_checkpoint();
  }
  replace_paused_primary();
  const std::vector<std::string> expected_keys = list_keys("");

  const auto& deleted_keys = record_requests(0, kDelete, "");
  const auto& root_reads = record_requests(0, kGet, kRootKey);
  get_node(0).resume_executor(ExecutorRole::kCheckpoint);
  run_for(15 * kRetention);  // Includes a listing of the packs.
  EXPECT_THAT(root_reads, testing::SizeIs(1)) << "the collector reads the root once a deletion is due";
  EXPECT_THAT(deleted_keys, IsEmpty());
  EXPECT_EQ(list_keys(""), expected_keys);
  restart_node(2);
  EXPECT_EQ(scan_table(2, "unchanged").size(), 200);
  EXPECT_EQ(scan_table(2, "t").size(), 202);
}

TEST_F(FencingTest, ResumedPrimaryCannotCertifyFreshness) {
  start_cluster();
  put_row("k", "old");
  wait_for_checkpoint();                           // It has nothing left to write, so it does not meet the seal.
  inject_fault(0, kGet, kRootKey, kHoldResponse);  // These replies show the old term, and arrive after the takeover.
  ASSERT_TRUE(run_until([&] { return get_store(0).get_held_request_count() > 0; }));
  replace_paused_primary();
  get_store(0).release_held_requests();
  get_node(0).resume();

  EXPECT_EQ(run_read(0, {"ROW.GET", "t", "k", "AFTER", "0", "MAXSTALE", "1000"}), "STALE");
  EXPECT_EQ(run_read(0, {"ROW.GET", "t", "k", "AFTER", "0", "LATEST"}), "STALE");
  EXPECT_EQ(read_row(0, "k"), "STALE");
  const Future<Response> waiting = send_command(0, {"ROW.GET", "t", "k", "LATEST", "WAIT", "5000"});
  run_for(10ms);
  ASSERT_TRUE(get_node(0).is_primary());
  remove_faults(0);
  EXPECT_EQ(format_result(wait_for_reply(waiting)), R"("new")");
  EXPECT_GT(get_branch_count("deposed primary refused to certify freshness"), 0);
}

TEST_F(FencingTest, FollowerOfDeposedPrimaryGoesStale) {
  start_cluster();
  put_row("k", "old");
  get_store(2).add_fault_rule({});
  get_cluster().isolate_node(1);
  inject_fault(0, kGet, kRootKey, kFailRequest);
  wait_for_takeover(1);
  put_row("k", "new");

  ASSERT_TRUE(get_node(0).is_primary());
  EXPECT_EQ(run_read(2, {"ROW.GET", "t", "k", "AFTER", "0"}), R"("old")");
  EXPECT_EQ(run_read(2, {"ROW.GET", "t", "k", "AFTER", "0", "LATEST"}), "STALE");
}

TEST_F(FencingTest, OneOfTwoSimultaneousCandidatesWins) {
  options_.roles[2] = StartupRole::kPromotableFollower;
  start_cluster();
  put_row("k", "old");
  get_node(0).crash();
  for (const size_t index : {1, 2}) inject_fault(index, kPut, kRootKey, kHoldRequest);
  ASSERT_TRUE(
      run_until([&] { return get_store(1).get_held_request_count() + get_store(2).get_held_request_count() == 2; }));
  for (const size_t index : {1, 2}) remove_faults(index);

  EXPECT_FALSE(run_until([&] { return get_node(1).is_primary() && get_node(2).is_primary(); }, 10s));
  EXPECT_EQ(get_branch_count("candidate lost the root update"), 1);
  EXPECT_EQ(read_stored_root().term, 2);
  put_row("l", "new");
  for (const size_t index : {1, 2}) EXPECT_THAT(scan_table(index, "t"), ElementsAre("k", "old", "l", "new"));
}

TEST_F(FencingTest, SealInCollectedSlotMisleadsNeitherCandidateNorFollower) {
  options_.roles = {StartupRole::kPrimary, StartupRole::kPromotableFollower, StartupRole::kPromotableFollower,
                    StartupRole::kFollower};
  start_cluster();
  wait_for_checkpoint();
  const std::string slot_key = get_log_key(get_snapshot(0)->point.next_slot);
  for (const size_t index : {1, 3}) get_cluster().isolate_node(index);
  get_node(3).pause();
  inject_fault(0, kGet, kRootKey, kHoldRequest);  // It goes on writing after node 1 has claimed the next term.
  inject_fault(0, kGet, kChallengeKeyPrefix, kHoldRequest);  // It misses the takeover notice.
  inject_fault(1, kPut, slot_key, kHoldRequest);
  ASSERT_TRUE(run_until([&] { return get_store(1).get_held_request_count() == 1; }));
  get_node(1).pause();
  const Future<Response> write = send_write_in_first_term("first term");
  ASSERT_TRUE(run_until([&] { return !list_keys(slot_key).empty(); }));
  run_for(10ms);
  EXPECT_FALSE(write.is_ready()) << "the term is not confirmed";
  get_node(0).crash();
  wait_for_takeover(2);
  put_row("l", "third term");
  wait_for_collection();
  ASSERT_THAT(list_keys(slot_key), IsEmpty());

  remove_faults(1);
  run_for(10ms);
  ASSERT_EQ(count_stored_bytes(slot_key), kEnvelopeBytes);
  get_cluster().get_network().unblock_all_links();
  for (const size_t index : {1, 3}) get_node(index).resume();
  const Future<Response> read = send_command(3, {"ROW.GET", "t", "k"});
  EXPECT_FALSE(run_until([&] { return get_node(1).is_primary(); }, 5s));
  EXPECT_EQ(get_branch_count("candidate superseded while sealing"), 1);
  EXPECT_EQ(format_result(wait_for_reply(read)), R"("first term")");
  EXPECT_THAT(scan_table(1, "t"), ElementsAre("k", "first term", "l", "third term"));
}

TEST_F(FencingTest, SegmentBehindHoleIsNeverSeen) {
  start_cluster();
  const Position position = put_row("a", "committed");
  inject_fault(0, kPut, "log/", kHoldRequest, 1);
  const Future<Response> in_hole = send_command(0, {"ROW.PUT", "t", "b", "in the hole"});
  run_for(20ms);
  const size_t segment_count = list_keys("log/").size();
  const Future<Response> behind_hole = send_command(0, {"ROW.PUT", "t", "c", "behind the hole"});
  get_cluster().isolate_node(2);  // It reads the log from the store.
  run_for(800ms);
  ASSERT_GT(list_keys("log/").size(), segment_count);
  EXPECT_FALSE(in_hole.is_ready() || behind_hole.is_ready());
  EXPECT_THAT(scan_table(2, "t"), ElementsAre("a", "committed"));

  get_node(0).pause();
  wait_for_takeover(1);
  remove_faults(0);
  get_node(0).resume();
  EXPECT_EQ(wait_for_reply(behind_hole).get_error_code(), "INDETERMINATE");
  const Position next_position = put_row("d", "next term");
  EXPECT_THAT(get_snapshot(1)->position_gaps->list_gaps(), ElementsAre(PositionGap{position, next_position - 1}));
  restart_node(2);
  for (const size_t index : {0, 1, 2}) {
    EXPECT_THAT(scan_table(index, "t"), ElementsAre("a", "committed", "d", "next term"));
  }
}

TEST_F(FencingTest, CandidateAppliesSegmentThatFillsSlotBeforeItsSeal) {
  start_cluster();
  inject_fault(0, kPut, "log/", kHoldRequest);
  send_command(0, {"ROW.PUT", "t", "k", "late"});
  run_for(10ms);
  get_node(0).crash();
  inject_fault(1, kPut, "log/", kHoldRequest);
  ASSERT_TRUE(run_until([&] { return get_store(1).get_held_request_count() == 1; }));
  remove_faults(0);
  run_for(10ms);
  EXPECT_EQ(read_row(2, "k"), R"("late")");

  remove_faults(1);
  wait_for_takeover(1);
  EXPECT_EQ(get_branch_count("slot filled before it was sealed"), 1);
  EXPECT_EQ(read_row(1, "k"), R"("late")");
}

TEST_F(FencingTest, AcknowledgedWritesSurviveLossOfAllNodes) {
  start_cluster();
  put_row("a", "checkpointed");
  wait_for_collection();
  put_row("b", "logged");
  for (SimulatedNode& node : get_cluster().get_nodes()) node.crash();
  restart_node(2);
  EXPECT_THAT(scan_table(2, "t"), ElementsAre("a", "checkpointed", "b", "logged"));
}

TEST_F(FencingTest, NodesStartAfterALostSealAndAnUnpublishedManifest) {
  start_cluster();
  put_row("first", "1");
  wait_for_checkpoint();
  get_node(0).crash();
  inject_fault(1, StoreOperation::kPut, "packs/", StoreFault::kHoldRequest);
  wait_for_takeover(1);
  for (size_t index = 0; index < 3; ++index) put_row(make_key(index), "2");
  inject_fault(1, StoreOperation::kPut, kRootKey, StoreFault::kFailRequest);
  ASSERT_TRUE(run_until([&] {
    get_store(1).release_held_requests();
    return !list_keys("checkpoints/0000000002/").empty();
  }));
  put_row("last", "3");
  for (SimulatedNode& node : get_cluster().get_nodes()) node.crash();
  get_bucket().delete_object(list_keys(kFirstTermLog).back());
  restart_node(2);
  EXPECT_EQ(read_row(2, make_key(2)), "\"2\"");
}

}  // namespace
}  // namespace fstore::simulation
