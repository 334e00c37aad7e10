#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using OversizedOverlayTest = ClusterFixture;

TEST_F(OversizedOverlayTest, FollowerAdoptsWithoutAllocatingPages) {
  options_.roles = {StartupRole::kPrimary, StartupRole::kFollower};
  options_.node.memory_cache_bytes = 256 * kKiB;
  start_cluster();
  get_node(1).get_options().primary.overlay_limit_bytes = kMiB;
  restart_node(1);
  wait_for_checkpoint();
  // Without a merge, all new pages are warmed.
  fill_table("t", 10, 'a');
  wait_for_checkpoint();
  hold_reads_of_current_packs(0);
  restart_node(0);
  wait_for_takeover(0);
  run_for(3s);

  const auto& fetched_keys = record_requests(1, StoreOperation::kGet, "packs/");
  inject_fault(0, StoreOperation::kPut, "packs/", StoreFault::kHoldRequest);
  fill_table("t", 4000, 'b');
  run_for(2s);
  fill_table("t", 10'000, 'c');
  const uint64_t checkpoint_id = get_snapshot(1)->checkpoint.id;
  remove_faults(0);
  ASSERT_TRUE(run_until([&] { return get_snapshot(1)->checkpoint.id > checkpoint_id; }));
  EXPECT_THAT(fetched_keys, testing::IsEmpty());
  EXPECT_EQ(scan_table(1, "t").size(), 2 * 10'000);
}

}  // namespace
}  // namespace fstore::simulation
