#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

class MemberAdmissionTest : public ClusterFixture {
 protected:
  void SetUp() override {
    options_.log_node_count = 3;
    start_cluster();
    std::vector<std::string> addresses;
    for (SimulatedLogNode& node : get_cluster().get_log_nodes()) {
      node.capacity_bytes = 64 * kMiB;
      node.restart_process();
      addresses.push_back(node.address);
    }
    get_cluster().get_scheduler().run_task(get_cluster().get_executor(), get_cluster().set_log_nodes(addresses));
    ASSERT_TRUE(wait_for_next_generation(3));
    run_for(1s);
  }

  bool wait_for_next_generation(size_t member_count) {
    const auto is_replaced = [&] {
      const LogGeneration generation = read_stored_root().generation;
      return generation.serial > serial_ && generation.members.size() == member_count;
    };
    if (!run_until(is_replaced, 4s)) return false;
    serial_ = read_stored_root().generation.serial;
    run_for(100ms);
    return true;
  }

  uint64_t serial_ = 0;
};

TEST_F(MemberAdmissionTest, RollingRestartsDelayNeitherAnAdmissionNorADrop) {
  for (size_t count = 0; count < 9; ++count) {
    get_cluster().get_log_node(count % 3).restart_process();
    ASSERT_TRUE(wait_for_next_generation(3)) << count;
  }
  get_cluster().get_log_node(0).lose_power();
  EXPECT_TRUE(wait_for_next_generation(2));
}

TEST_F(MemberAdmissionTest, MembersGetTimeForALargeBatch) {
  for (SimulatedLogNode& node : get_cluster().get_log_nodes()) node.disk.latency = 700ms;
  put_row("large", std::string(12 * kMiB, 'v'));
  EXPECT_EQ(read_stored_root().generation.serial, serial_);
}

}  // namespace
}  // namespace fstore::simulation
