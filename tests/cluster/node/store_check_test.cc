#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using enum StoreOperation;

constexpr std::string_view kCheckPrefix = "checkpoints/0000000000/";

class StoreCheckTest : public ClusterFixture {
 protected:
  StoreCheckTest() { start_cluster(); }
};

TEST_F(StoreCheckTest, FailoverDoesNotRepeatTheCheck) {
  run_for(1s);
  const auto& puts = record_requests(1, kPut, kCheckPrefix);
  get_node(0).crash();
  wait_for_takeover(1);
  EXPECT_THAT(puts, IsEmpty());
}

TEST_F(StoreCheckTest, FollowerThatIsNotPromotableWritesNothing) {
  run_for(1s);
  EXPECT_EQ(get_store(2).get_request_count(kPut), 0);
}

TEST_F(StoreCheckTest, ObjectsOfInterruptedCheckAreCollected) {
  get_node(1).restart();
  ASSERT_TRUE(run_until([&] { return !list_keys(kCheckPrefix).empty(); }));
  get_node(1).crash();
  run_for(30s - kRetention + 1s);  // A slow trial may still be running.
  ASSERT_THAT(list_keys(kCheckPrefix), Not(IsEmpty()));
  run_for(2 * kRetention);
  EXPECT_THAT(list_keys(kCheckPrefix), IsEmpty());
}

TEST_F(StoreCheckTest, RestartedPrimaryCollectsGarbageToFreeSpaceForTheCheck) {
  for (const char fill : {'a', 'b'}) fill_table("t", 500, fill);
  wait_for_checkpoint();
  for (size_t index = 0; index < 3; ++index) get_node(index).crash();
  get_bucket().set_capacity(get_bucket().get_stored_bytes());
  get_node(0).restart();
  run_for(1s);
  EXPECT_THAT(get_node(0).get_node().get_status().last_store_error, HasSubstr("checking the store"));
  wait_for_takeover(0);
}

TEST_F(StoreCheckTest, OneNotFoundForTheRootEndsNoNode) {
  get_store(0).add_fault_rule({kGet, std::string(kRootKey), StoreFault::kFailRequest, ErrorCode::kNotFound, 1});
  run_for(1s);
  EXPECT_THAT(get_node(0).get_node().get_status().last_store_error, HasSubstr("reading the root"));
  EXPECT_FALSE(get_node(0).get_fatal_error());
}

}  // namespace
}  // namespace fstore::simulation
