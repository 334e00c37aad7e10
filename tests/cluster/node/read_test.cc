#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using enum StoreOperation;
using enum StoreFault;

// Node 1 is a follower whose reads of the table "t" wait for a page until remove_faults(1).
class BlockedReadTest : public ClusterFixture {
 protected:
  void SetUp() override {
    options_.roles = {StartupRole::kPrimary, StartupRole::kFollower};
    start_cluster();
    put_row("k", "old");
    wait_for_checkpoint();
    commit_write({"TABLE.CREATE", "u"});
    inject_fault(1, kGet, "packs/", kHoldRequest);
    restart_node(1);
    connection_ = get_node(1).connect_client();
  }

  std::shared_ptr<ClientConnection> connection_;
};

TEST_F(BlockedReadTest, PipelinedReadsBehindWaitingOneNeverGoBackward) {
  const Future<Response> first = connection_->send_command({"ROW.GET", "u", "k", "AFTER", "4"});
  const Future<Response> second = connection_->send_command({"ROW.GET", "u", "k"});
  const Future<Response> third = connection_->send_command({"ROW.GET", "t", "k"});
  run_for(100ms);
  EXPECT_FALSE(first.is_ready() || second.is_ready());
  ASSERT_EQ(commit_write({"ROW.PUT", "u", "k", "new"}), 4);
  remove_faults(1);

  EXPECT_EQ(format_result(wait_for_reply(first)), R"("new")");
  EXPECT_EQ(format_result(wait_for_reply(second)), R"("new")");
  EXPECT_EQ(wait_for_reply(third).get_position(), 4);
}

TEST_F(BlockedReadTest, StalenessIsCheckedAfterPageFetch) {
  const Future<Response> blocked = connection_->send_command({"ROW.GET", "t", "k", "MAXSTALE", "300"});
  const Future<Response> behind = connection_->send_command({"ROW.GET", "u", "k", "MAXSTALE", "300"});
  run_for(100ms);
  put_row("k", "new");
  commit_write({"ROW.PUT", "u", "k", "new"});
  run_for(500ms);
  remove_faults(1);
  EXPECT_EQ(format_result(wait_for_reply(blocked)), R"("new")");
  EXPECT_EQ(format_result(wait_for_reply(behind)), R"("new")");
}

TEST_F(BlockedReadTest, DelaysNeitherOtherClientsNorDropNorAdoption) {
  const Future<Response> blocked = connection_->send_command({"ROW.GET", "t", "k"});
  run_for(100ms);
  const Position drop_position = commit_write({"TABLE.DROP", "t"});
  wait_for_checkpoint();
  EXPECT_EQ(get_snapshot(1)->checkpoint.point.position, drop_position);
  EXPECT_EQ(read_row(1, "k"), "NOTABLE");
  ASSERT_FALSE(blocked.is_ready());

  remove_faults(1);
  const Response response = wait_for_reply(blocked);
  EXPECT_EQ(format_result(response), response.get_position() < drop_position ? R"("old")" : "NOTABLE");
}

TEST_F(BlockedReadTest, GetIsRefusedAtItsWaitTimeoutWhileItsPageIsBeingFetched) {
  get_cluster().isolate_node(1);
  get_store(1).add_fault_rule({});
  const TimePoint start_time = get_time();
  EXPECT_EQ(run_read(1, {"ROW.GET", "t", "k", "LATEST", "WAIT", "50"}), "STALE");
  EXPECT_LT(get_time() - start_time, 60ms);
}

using FreshReadTest = ClusterFixture;

TEST_F(FreshReadTest, GetFetchesItsPageWhileItWaitsForAProof) {
  options_.roles = {StartupRole::kPrimary, StartupRole::kFollower};
  start_cluster();
  put_row("k", "value");
  wait_for_checkpoint();
  restart_node(1);
  get_store(0).set_latency(40ms);
  get_store(1).set_latency(100ms);
  const TimePoint start_time = get_time();
  EXPECT_EQ(run_read(1, {"ROW.GET", "t", "k", "LATEST"}), R"("value")");
  EXPECT_GE(get_time() - start_time, 100ms);
  EXPECT_LT(get_time() - start_time, 200ms) << "the proof and the fetch each take at least 100 ms";
}

}  // namespace
}  // namespace fstore::simulation
