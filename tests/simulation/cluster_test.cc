#include "simulation/cluster.h"

#include <gtest/gtest.h>

namespace fstore::simulation {
namespace {

TEST(ClusterTest, FollowerServesWritesOfBothPrimariesAfterFailover) {
  Cluster cluster;
  cluster.start_all_nodes();
  const auto writer = cluster.get_node(0).connect_client();
  ASSERT_EQ(cluster.run_command(*writer, {"TABLE.CREATE", "orders"}).get_position(), 1);
  ASSERT_EQ(cluster.run_command(*writer, {"ROW.PUT", "orders", "a", "1"}).get_position(), 2);

  cluster.get_node(0).crash();
  EXPECT_EQ(cluster.run_command(*writer, {"PING"}).get_error_code(), Response::kLostCode);
  ASSERT_TRUE(cluster.get_scheduler().run_until([&] { return cluster.get_node(1).is_primary(); }));
  const Response write = cluster.run_command(*cluster.get_node(1).connect_client(), {"ROW.PUT", "orders", "b", "2"});
  const PositionGaps& gaps = *cluster.get_node(1).get_node().get_engine().get_snapshot()->position_gaps;
  ASSERT_EQ(write.get_position(), 3 + gaps.get_total_length());

  const Response scan = cluster.run_command(*cluster.get_node(2).connect_client(), {"ROW.SCAN", "orders"});
  EXPECT_EQ(scan.value.elements.at(2).to_string(), R"(["a", "1", "b", "2"])");
}

}  // namespace
}  // namespace fstore::simulation
