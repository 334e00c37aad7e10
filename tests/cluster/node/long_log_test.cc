#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using LongLogTest = ClusterFixture;

TEST_F(LongLogTest, NodeStartsWithinThirtySecondsAfterAnyCheckpointStall) {
  options_.roles = {StartupRole::kPrimary};
  start_cluster();
  inject_fault(0, StoreOperation::kPut, "packs/", StoreFault::kFailRequest);
  const auto client = get_node(0).connect_client();
  for (size_t count = 0; get_cluster().run_command(*client, {"ROW.PUT", "t", "k", "v"}).get_error_code().empty();
       ++count) {
    ASSERT_LT(count, 100'000) << "the log after the checkpoint has no limit";
  }
  get_node(0).crash();
  remove_faults(0);
  get_store(0).set_latency(100ms);
  get_node(0).start();
  ASSERT_TRUE(run_until([&] { return get_node(0).is_serving(); }, 30s));
  wait_for_checkpoint();
  put_row("k", "resumed");
}

TEST_F(LongLogTest, LargeSegmentOnASlowLinkCausesNoTakeover) {
  options_.node.memory_cache_bytes = kGiB;
  start_cluster();
  // At 8 MiB/s, for the segment of 60 MiB and for the follower's probes of 9 MiB.
  for (const size_t index : {0, 1}) {
    get_store(index).set_request_hook(
        [index, is_first = std::make_shared<bool>(true)](const StoreRequest& request, RequestBehavior& behavior) {
          if (request.operation != StoreOperation::kPut || !request.key.starts_with("log/")) return;
          if (index == 1 || std::exchange(*is_first, false)) behavior.request_latency = index == 0 ? 7500ms : 1125ms;
        });
  }
  const std::string value(15 * kMiB, 'v');
  commit_write({"ROW.PUT", "t", "a", value, "b", value, "c", value, "d", value});
  EXPECT_EQ(read_stored_root().term, 1);
}

}  // namespace
}  // namespace fstore::simulation
