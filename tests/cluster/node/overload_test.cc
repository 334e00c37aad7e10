#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

// A tenant has used most of its share of the overlay, and the checkpoint that would empty it does not finish.
class OverloadTest : public ClusterFixture {
 protected:
  OverloadTest() {
    options_.node.primary.overlay_limit_bytes = kMiB;
    options_.node.primary.write_timeout = 10s;
    options_.roles = {StartupRole::kPrimary, StartupRole::kFollower};
    start_cluster();
    wait_for_checkpoint();
    inject_fault(0, StoreOperation::kPut, "packs/", StoreFault::kHoldRequest);
    put_row("large", std::string(2 * kMiB, 'x'));
  }

  std::vector<Future<Response>> send_writes(size_t write_count) {
    std::vector<Future<Response>> replies;
    replies.reserve(write_count);
    for (size_t index = 0; index < write_count; ++index) {
      replies.push_back(send_command(0, {"ROW.PUT", "t", make_key(index), bulk_value_}));
    }
    return replies;
  }

  const std::string bulk_value_ = std::string(256 * kKiB, 'v');  // Larger than the rest of the share.
};

TEST_F(OverloadTest, ManyWaitingWritesAreRefusedEarlyAndLaterOnesAtOnce) {
  const TimePoint start_time = get_time();
  for (const Future<Response>& reply : send_writes(1100))
    EXPECT_EQ(wait_for_reply(reply).get_error_code(), "UNAVAILABLE");
  EXPECT_LT(get_time() - start_time, 2500ms);

  const TimePoint refusal_time = get_time();
  EXPECT_EQ(run_command(0, {"ROW.PUT", "t", "refused", bulk_value_}).get_error_code(), "UNAVAILABLE");
  EXPECT_LT(get_time() - refusal_time, 10ms);
  EXPECT_EQ(scan_table(1, "t").size(), 2);

  remove_faults(0);
  wait_for_checkpoint();
  put_row("accepted", "value");
  EXPECT_THAT(scan_table(0, "t"), testing::ElementsAre("accepted", "value", "large", testing::SizeIs(2 * kMiB)));
}

TEST_F(OverloadTest, RefusalsDoNotProlongTheOverload) {
  for (const Future<Response>& reply : send_writes(1100)) wait_for_reply(reply);
  remove_faults(0);
  // Each round fills the tenant's share, so that some of its writes wait for the next checkpoint.
  const auto count_refusals = [&] {
    return std::ranges::count_if(send_writes(8),
                                 [&](const auto& reply) { return !wait_for_reply(reply).get_position(); });
  };
  for (const TimePoint end_time = get_time() + 5s; get_time() < end_time; run_for(100ms)) count_refusals();
  const size_t wait_count = get_branch_count("write waits for its share of the overlay");
  for (int round = 0; round < 20; ++round) ASSERT_EQ(count_refusals(), 0) << "round " << round;
  EXPECT_GT(get_branch_count("write waits for its share of the overlay"), wait_count);
}

TEST_F(OverloadTest, FewWritesWaitForTheCheckpoint) {
  const std::vector<Future<Response>> replies = send_writes(100);
  run_for(8s);
  remove_faults(0);
  for (const Future<Response>& reply : replies) EXPECT_EQ(wait_for_reply(reply).get_error_code(), "");
}

TEST_F(OverloadTest, SmallWritesCommitWhileSeveralClientsFloodTheSameTable) {
  std::vector<std::shared_ptr<ClientConnection>> connections;
  std::vector<Future<Response>> replies;
  for (size_t client = 0; client < 20; ++client) {
    ClientConnection& connection = *connections.emplace_back(get_node(0).connect_client());
    for (size_t index = 0; index < 200; ++index) {
      replies.push_back(connection.send_command({"ROW.PUT", "t", make_key(index), std::string(200, 'f')}));
    }
  }
  commit_write({"TABLE.CREATE", "other"});
  for (int round = 0; round < 8; ++round) {
    run_for(500ms);
    const TimePoint start_time = get_time();
    put_row("small", "1");
    commit_write({"ROW.PUT", "other", "k", std::string(500, 'v')});
    EXPECT_LT(get_time() - start_time, 100ms);
  }
  // The order of arrival decides which clients get the room that is left.
  const auto is_refused = [&](const Future<Response>& reply) {
    const Response response = wait_for_reply(reply);
    if (response.get_position()) return false;
    EXPECT_THAT(response.value.text, testing::HasSubstr("faster than checkpoints"));
    return true;
  };
  EXPECT_GT(std::ranges::count_if(replies, is_refused), replies.size() * 3 / 4);
  EXPECT_LT(get_snapshot(0)->get_overlay_bytes(), 3 * kMiB);
}

TEST_F(OverloadTest, OtherTenantsWriteDoesNotWaitForAWholeBacklog) {
  constexpr size_t kQueuedWriteCount = 1000;
  commit_write({"TABLE.CREATE", "other"});
  std::vector<Future<Response>> replies = send_writes(1);
  for (size_t index = 0; index < kQueuedWriteCount; ++index) {
    replies.push_back(send_command(0, {"ROW.PUT", "t", make_key(index), "v"}));
  }
  run_for(100ms);
  const Position start_position = get_snapshot(0)->point.position;
  get_node(0).get_executor(ExecutorRole::kControl).set_preemption([] { return 10us; });
  remove_faults(0);
  const uint64_t checkpoint_id = get_snapshot(0)->checkpoint.id;
  ASSERT_TRUE(run_until([&] { return get_snapshot(0)->checkpoint.id > checkpoint_id; }));
  const Response response = wait_for_reply(get_node(0).connect_client()->send_command({"ROW.PUT", "other", "k", "1"}));
  EXPECT_GT(response.get_position(), start_position + 1);
  EXPECT_LT(response.get_position(), start_position + kQueuedWriteCount / 2);
  for (const Future<Response>& reply : replies) EXPECT_EQ(wait_for_reply(reply).get_error_code(), "");
}

// The table "t" has used its credit, and the merge that would renew it does not proceed.
class MergeBacklogTest : public ClusterFixture {
 protected:
  static constexpr size_t kRowCount = 20'000;

  MergeBacklogTest() {
    options_.node.memory_cache_bytes = 256 * kKiB;
    options_.node.primary.overlay_limit_bytes = 8 * kMiB;
    options_.node.primary.write_timeout = 10s;
    options_.roles = {StartupRole::kPrimary, StartupRole::kFollower};
    start_cluster();
    commit_write({"TABLE.CREATE", "other"});
    fill_table("t", kRowCount, 'a');
    wait_for_checkpoint();
    hold_reads_of_current_packs(0);
    fill_table("t", kRowCount, 'b');
    wait_for_checkpoint();
  }

  const std::string bulk_value_ = std::string(160 * kKiB, 'v');  // Too large for the table's reserve.
};

TEST_F(MergeBacklogTest, SmallWritesToTheTableCommitWhileABurstWaits) {
  const std::shared_ptr<ClientConnection> connection = get_node(0).connect_client();
  for (size_t index = 0; index < 1000; ++index) {
    connection->send_command({"ROW.PUT", "t", make_key(index), std::string(4 * kKiB, 'f')});
  }
  const Future<Response> last_reply = connection->send_command({"ROW.PUT", "t", "last", "1"});
  for (int round = 0; round < 10; ++round) {
    run_for(500ms);
    const TimePoint start_time = get_time();
    put_row("k", std::to_string(round));
    EXPECT_LT(get_time() - start_time, 100ms);
  }
  EXPECT_FALSE(last_reply.is_ready());
}

TEST_F(MergeBacklogTest, OnlyWritesToTheTableWaitAndTheyCommitAfterTheMerge) {
  const Future<Response> reply = send_command(0, {"ROW.PUT", "t", "k", "1", "l", bulk_value_});
  for (int round = 0; round < 5; ++round) {
    commit_write({"ROW.PUT", "other", "k", std::to_string(round)});
    wait_for_checkpoint();
  }
  EXPECT_FALSE(reply.is_ready());
  remove_faults(0);
  EXPECT_EQ(wait_for_reply(reply).get_error_code(), "");
  EXPECT_EQ(read_row(1, "k"), R"("1")");
}

TEST_F(MergeBacklogTest, WaitingWriteIsRefusedAtItsTimeout) {
  const Response response = run_command(0, {"ROW.PUT", "t", "k", bulk_value_});
  EXPECT_EQ(response.get_error_code(), "UNAVAILABLE");
  commit_write({"TABLE.TRUNCATE", "t"});
  put_row("k", bulk_value_);
}

TEST_F(MergeBacklogTest, ManyWaitingWritesAreRefusedAndOthersOnTheirConnectionCommit) {
  const std::shared_ptr<ClientConnection> connection = get_node(0).connect_client();
  const TimePoint start_time = get_time();
  std::vector<Future<Response>> replies;
  replies.reserve(1101);
  for (size_t index = 0; index < 1100; ++index) {
    replies.push_back(send_command(0, {"ROW.PUT", "t", make_key(index), bulk_value_}));
  }
  replies.push_back(connection->send_command({"ROW.PUT", "t", "k", bulk_value_}));
  EXPECT_EQ(wait_for_reply(connection->send_command({"ROW.PUT", "other", "k", "1"})).get_error_code(), "");
  for (const Future<Response>& reply : replies) {
    EXPECT_THAT(wait_for_reply(reply).value.text, testing::HasSubstr("faster than they can be merged"));
  }
  EXPECT_LT(get_time() - start_time, 2600ms);

  const TimePoint refusal_time = get_time();
  EXPECT_EQ(run_command(0, {"ROW.PUT", "t", "k", bulk_value_}).get_error_code(), "UNAVAILABLE");
  EXPECT_LT(get_time() - refusal_time, 10ms);
  remove_faults(0);
  wait_for_merges();
  put_row("accepted", "1");
  EXPECT_EQ(read_row(1, "k"), "nil");
}

}  // namespace
}  // namespace fstore::simulation
