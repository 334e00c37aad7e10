// The critical path of a takeover.
#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using TakeoverTest = ClusterFixture;

// The claim, the tail, the root and the listing, the seal, its confirmation, the segment, and its confirmation.
TEST_F(TakeoverTest, FirstWriteCommitsSevenRoundTripsAfterTheClaimStarts) {
  constexpr Duration kRoundTrip = 100ms;
  start_cluster();
  for (const size_t index : {0, 1}) get_store(index).set_latency(kRoundTrip);
  for (size_t index = 0; index < 500; ++index) {
    send_command(0, {"ROW.PUT", "t", make_key(index), "value"});
    run_for(1ms);
  }
  const std::vector<std::string>& claims = record_requests(1, StoreOperation::kPut, kRootKey);
  get_node(0).crash();
  ASSERT_TRUE(run_until([&] { return !claims.empty(); }));
  const TimePoint claim_time = get_time();
  wait_for_takeover(1);
  put_row("key", "value");
  EXPECT_LE((get_time() - claim_time) / kRoundTrip, 7);
}

TEST_F(TakeoverTest, ClaimThatLosesToCheckpointIsRepeatedAtOnce) {
  start_cluster();
  wait_for_checkpoint();
  inject_fault(0, StoreOperation::kPut, kRootKey, StoreFault::kHoldRequest, 1);
  inject_fault(1, StoreOperation::kPut, kRootKey, StoreFault::kHoldRequest, 1);
  const std::vector<std::string>& checkpoints = record_requests(0, StoreOperation::kPut, kRootKey);
  const std::vector<std::string>& claims = record_requests(1, StoreOperation::kPut, kRootKey);
  put_row("key", "value");
  ASSERT_TRUE(run_until([&] { return !checkpoints.empty(); }));
  const Future<Response> promotion = send_command(1, {"PROMOTE"});
  ASSERT_TRUE(run_until([&] { return !claims.empty(); }));
  remove_faults(0);
  run_for(20ms);
  remove_faults(1);
  EXPECT_EQ(wait_for_reply(promotion).get_error_code(), "");
  EXPECT_EQ(get_branch_count("claim repeated after an update in the same term"), 1);
  EXPECT_EQ(read_stored_root().term, 2);
}

}  // namespace
}  // namespace fstore::simulation
