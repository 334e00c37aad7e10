#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using SimultaneousExpiryTest = ClusterFixture;

// Each transaction copies all leases.
TEST_F(SimultaneousExpiryTest, ManyLeasesEndInFewTransactions) {
  constexpr size_t kLeaseCount = 1500;
  options_.roles = {StartupRole::kPrimary};
  start_cluster();
  for (size_t index = 0; index < kLeaseCount; ++index) send_command(0, {"EXPORT.BEGIN", "LEASE", "10000"});
  ASSERT_TRUE(run_until([&] { return get_snapshot(0)->leases->size() == kLeaseCount; }));
  const Position position = get_snapshot(0)->point.position;
  ASSERT_TRUE(run_until([&] { return get_snapshot(0)->leases->empty(); }));
  EXPECT_LT(get_snapshot(0)->point.position, position + 10);
}

}  // namespace
}  // namespace fstore::simulation
