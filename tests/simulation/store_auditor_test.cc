#include "simulation/store_auditor.h"

#include <gtest/gtest.h>

#include "simulation/cluster.h"

namespace fstore::simulation {
namespace {

constexpr Duration kRetention = 2s;

// After a partition of two promotable nodes, the primary cuts the idle log until its predecessor subscribes.
// The parameter is the history window in seconds.
class StoreAuditorTest : public testing::TestWithParam<int> {
 protected:
  StoreAuditorTest() {
    spdlog::set_level(spdlog::level::err);
    cluster_.start_all_nodes();
    cluster_.run_command(*cluster_.get_node(0).connect_client(), {"TABLE.CREATE", "t"});
    cluster_.isolate_node(1);
    cluster_.get_scheduler().run_for(30s);
  }
  void TearDown() override { EXPECT_FALSE(verdict_.get_violation()); }

  static ClusterOptions make_options() {
    ClusterOptions options{.roles = {StartupRole::kPrimary, StartupRole::kPromotableFollower}};
    options.node.primary.checkpoint.retention = kRetention;
    options.node.new_database_history_window = std::chrono::seconds(GetParam());
    return options;
  }
  bool wait_for_no_garbage(bool is_predecessor_down) {
    return cluster_.get_scheduler().run_until([&] { return !auditor_.find_garbage(is_predecessor_down); }, 20s);
  }

  Cluster cluster_{make_options()};
  Verdict verdict_;
  StoreAuditor auditor_{cluster_.get_bucket(), kRetention, verdict_};
};

TEST_P(StoreAuditorTest, IdleCutsAreExemptOnlyWhileThePredecessorIsDown) {
  EXPECT_TRUE(wait_for_no_garbage(/*is_predecessor_down=*/true));
  EXPECT_FALSE(wait_for_no_garbage(/*is_predecessor_down=*/false));
  cluster_.reconnect_node(1);
  EXPECT_TRUE(wait_for_no_garbage(/*is_predecessor_down=*/false));
}

TEST_P(StoreAuditorTest, FindsObjectsOfIdleCutsThatAreNotDeleted) {
  cluster_.find_primary()->get_store().add_fault_rule({StoreOperation::kDelete, "log/"});
  cluster_.get_scheduler().run_for(3 * kRetention);
  EXPECT_FALSE(wait_for_no_garbage(/*is_predecessor_down=*/true));
}

TEST_P(StoreAuditorTest, FindsTakeoverNoticesThatAreNotDeleted) {
  cluster_.find_primary()->get_store().add_fault_rule({StoreOperation::kDelete, std::string(kChallengeKeyPrefix)});
  cluster_.get_scheduler().run_for(3 * kRetention);
  EXPECT_FALSE(wait_for_no_garbage(/*is_predecessor_down=*/true));
}

INSTANTIATE_TEST_SUITE_P(HistoryWindows, StoreAuditorTest, testing::Values(0, 4));

}  // namespace
}  // namespace fstore::simulation
