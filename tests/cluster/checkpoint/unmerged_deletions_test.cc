#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using UnmergedDeletionsTest = ClusterFixture;

TEST_F(UnmergedDeletionsTest, ScanPassesThemForLongerThanTheFetchTimeout) {
  options_.roles = {StartupRole::kPrimary, StartupRole::kFollower};
  options_.node.memory_cache_bytes = 256 * kKiB;
  start_cluster();
  constexpr size_t kRowCount = 4000;
  CommandLine put{"ROW.PUT", "t"};
  CommandLine deletion{"ROW.DEL", "t"};
  for (size_t index = 0; index < kRowCount; ++index) {
    put.insert(put.end(), {make_key(index), std::string(4000, 'v')});
    if (index + 1 < kRowCount) deletion.push_back(make_key(index));
  }
  commit_write(put);
  wait_for_checkpoint();
  hold_reads_of_current_packs(0);
  commit_write(deletion);
  wait_for_checkpoint();
  get_store(1).set_request_hook([](const StoreRequest& request, RequestBehavior& behavior) {
    if (request.key.starts_with("packs/")) behavior.request_latency = 500ms;
  });

  const TimePoint start_time = get_time();
  const std::vector<std::string> fields = scan_table(1, "t");
  ASSERT_EQ(fields.size(), 2);
  EXPECT_EQ(fields.front(), make_key(kRowCount - 1));
  EXPECT_GT(get_time() - start_time, 5s);
}

}  // namespace
}  // namespace fstore::simulation
