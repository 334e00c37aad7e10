#include "node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

// The overlay is full, and the checkpoint that would empty it does not finish.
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
      replies.push_back(send_command(0, {"ROW.PUT", "t", make_key(index), "value"}));
    }
    return replies;
  }
};

TEST_F(OverloadTest, ManyWaitingWritesAreRefusedEarlyAndLaterOnesAtOnce) {
  const TimePoint start_time = get_time();
  for (const Future<Response>& reply : send_writes(1100))
    EXPECT_EQ(wait_for_reply(reply).get_error_code(), "UNAVAILABLE");
  EXPECT_LT(get_time() - start_time, 2500ms);

  const TimePoint refusal_time = get_time();
  EXPECT_EQ(run_command(0, {"ROW.PUT", "t", "refused", "value"}).get_error_code(), "UNAVAILABLE");
  EXPECT_LT(get_time() - refusal_time, 10ms);
  EXPECT_EQ(scan_table(1, "t").size(), 2);

  remove_faults(0);
  wait_for_checkpoint();
  put_row("accepted", "value");
  EXPECT_THAT(scan_table(0, "t"), testing::ElementsAre("accepted", "value", "large", testing::SizeIs(2 * kMiB)));
}

TEST_F(OverloadTest, FewWritesWaitForTheCheckpoint) {
  const std::vector<Future<Response>> replies = send_writes(100);
  run_for(8s);
  remove_faults(0);
  for (const Future<Response>& reply : replies) EXPECT_EQ(wait_for_reply(reply).get_error_code(), "");
}

}  // namespace
}  // namespace fstore::simulation
