#include "cluster/node/cluster_fixture.h"
#include "simulation/database_copy.h"

namespace fstore::simulation {
namespace {

using enum StartupRole;
using enum StoreOperation;
using testing::HasSubstr;

class IdentityTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster();
    put_row("k", "copied");
  }

  SimulatedNode& create_copy(StartupRole role, std::string address = "copy:7400") {
    NodeOptions options = options_.node;
    options.role = role;
    options.advertise_address = std::move(address);
    return copy_.emplace(get_cluster(), options, false, 7).get_node();
  }
  // Each later change reaches the copy at once, so that it passes the primary's half of a challenge.
  void replicate_bucket() {
    get_bucket().set_observer([this](const std::string& key, const SharedBytes& /*previous*/, const SharedBytes& body) {
      if (body && (key != kRootKey || !copy_->get_node().is_primary()))
        FSTORE_CHECK(copy_->get_bucket().put_object({key, body}));
    });
  }
  Response run_on_copy(const CommandLine& command) {
    return get_cluster().run_command(*copy_->get_node().connect_client(), command);
  }
  void fill_store(MemoryObjectStore& store) {
    store.add_fault_rule({kPut, "", StoreFault::kFailRequest, ErrorCode::kStoreFull});
  }
  NodeStatus get_status(size_t index) { return get_node(index).get_node().get_status(); }

  std::optional<DatabaseCopy> copy_;
};

TEST_F(IdentityTest, FollowerOfCopyServesOnlyTheCopyAndNamesNoPrimary) {
  create_copy(kFollower).start();
  run_for(1s);
  put_row("k", "later");
  run_for(5s);
  EXPECT_EQ(format_result(run_on_copy({"ROW.GET", "t", "k", "LATEST"})), R"("copied")");
  EXPECT_THAT(run_on_copy({"ROW.PUT", "t", "k", "v"}).value.text, HasSubstr("READONLY primary=unknown"));
  EXPECT_EQ(get_node(0).get_node().list_subscribers().size(), 2);

  const auto& written_keys = record_requests(0, kPut, kChallengeKeyPrefix);
  run_for(10min);
  EXPECT_LT(written_keys.size(), 30);
  EXPECT_FALSE(copy_->get_node().get_fatal_error());
}

TEST_F(IdentityTest, PrimaryOnCopyBecomesIndependentAtOnce) {
  SimulatedNode& node = create_copy(kPrimary);
  node.start();
  ASSERT_TRUE(run_until([&] { return node.is_primary(); }, 300ms));
  EXPECT_EQ(run_on_copy({"ROW.PUT", "t", "k", "of the copy"}).get_error_code(), "");
  EXPECT_EQ(read_row(2, "k"), R"("copied")");
  EXPECT_EQ(read_stored_root().term, 1);
}

TEST_F(IdentityTest, PromotableNodeOnReplicatedBucketRejectsThePrimary) {
  wait_for_checkpoint();
  SimulatedNode& node = create_copy(kPromotableFollower);
  replicate_bucket();
  node.start();
  ASSERT_TRUE(run_until([&] { return node.is_primary(); }, 3s));
  EXPECT_GT(get_branch_count("primary of a copy rejected"), 0);
}

TEST_F(IdentityTest, CopyAtAddressOfCrashedPrimaryDoesNotDelayFailover) {
  get_node(1).pause();  // It would take over at the first refused connection.
  get_node(0).crash();
  create_copy(kPrimary, get_node(0).get_address()).start();
  run_for(5500ms);  // The starting node waits for the paused one.
  EXPECT_EQ(run_on_copy({"ROW.PUT", "t", "k", "of the copy"}).get_error_code(), "");
  EXPECT_EQ(run_read(2, {"ROW.GET", "t", "k", "LATEST"}), R"("copied")");
  EXPECT_THAT(run_command(2, {"ROW.PUT", "t", "k", "v"}).value.text, HasSubstr("READONLY primary=unknown"));
  get_node(1).resume();
  ASSERT_TRUE(run_until([&] { return get_node(1).is_primary(); }, 2s));
  EXPECT_EQ(read_row(1, "k"), R"("copied")");
}

TEST_F(IdentityTest, PrimaryOfCopyDoesNotReportItselfAsTheSuccessorOfTheOriginal) {
  create_copy(kPrimary).start();
  run_for(10s);
  for (const size_t index : {0, 1, 2}) get_store(index).add_fault_rule({});
  run_for(6500ms);
  for (const size_t index : {0, 2}) EXPECT_EQ(get_status(index).primary_address, get_node(0).get_address());
}

TEST_F(IdentityTest, FollowerWithReadOnlyCredentialsVerifiesThePrimary) {
  for (const size_t index : {1, 2}) {
    get_store(index).add_fault_rule({kPut, "", StoreFault::kFailRequest, ErrorCode::kPermissionDenied});
    restart_node(index);
    EXPECT_TRUE(run_until([&] { return get_status(index).primary_id == get_status(0).node_id; }, 1s));
  }
}

TEST_F(IdentityTest, UnverifiedFollowerReadsTheStoreUntilTheChallengeSucceeds) {
  inject_fault(0, kPut, kChallengeKeyPrefix, StoreFault::kFailRequest);
  restart_node(1);
  for (int second = 0; second < 60; ++second, run_for(1s)) {
    put_row("k", std::to_string(second));
    ASSERT_EQ(run_read(1, {"ROW.GET", "t", "k", "LATEST"}), fmt::format(R"("{}")", second));
    ASSERT_EQ(run_read(1, {"ROW.GET", "t", "k", "AFTER", "0", "MAXSTALE", "200", "WAIT", "0"}),
              fmt::format(R"("{}")", second));
  }
  EXPECT_EQ(get_status(1).primary_address, "");
  remove_faults(0);
  EXPECT_TRUE(run_until([&] { return get_status(1).primary_address == get_node(0).get_address(); }, 1s));
  EXPECT_EQ(read_stored_root().term, 1);
}

TEST_F(IdentityTest, PrimaryThatCannotBeVerifiedPostponesTakeoverForBoundedTime) {
  wait_for_checkpoint();
  fill_store(get_store(0));
  restart_node(1);
  run_for(40s);
  EXPECT_EQ(read_stored_root().term, 1);
  EXPECT_TRUE(run_until([&] { return get_node(1).is_primary(); }, 15s));
}

TEST_F(IdentityTest, CopyIsRecognizedWhenTheOriginalStoreIsFull) {
  fill_store(get_store(0));
  SimulatedNode& node = create_copy(kPrimary);
  node.start();
  EXPECT_TRUE(run_until([&] { return node.is_primary(); }, 300ms));
}

TEST_F(IdentityTest, ReconnectionNeedsNoChallenge) {
  wait_for_checkpoint();
  for (const size_t index : {0, 1}) fill_store(get_store(index));
  get_cluster().get_network().reset_connections(get_node(0).get_address());
  run_for(5min);
  EXPECT_EQ(get_node(0).get_node().list_subscribers().size(), 2);
  EXPECT_EQ(read_stored_root().term, 1);
}

TEST_F(IdentityTest, ChallengesShareObjectsThatAreCollected) {
  const auto& written_keys = record_requests(0, kPut, kChallengeKeyPrefix);
  std::vector<Future<Response>> replies;
  for (int index = 0; index < 1000; ++index, run_for(1ms)) replies.push_back(send_command(0, {"IDENTIFY", "0"}));
  run_for(200ms);
  for (Future<Response>& reply : replies) {
    ASSERT_TRUE(reply.is_ready());
    const auto object_id = static_cast<uint64_t>(reply.take_value().value.elements.at(1).integer);
    EXPECT_TRUE(get_bucket().get_object({get_challenge_key(object_id)}));
  }
  EXPECT_LE(written_keys.size(), 11);
  wait_for_collection();
  EXPECT_THAT(list_keys(kChallengeKeyPrefix), testing::IsEmpty());
}

}  // namespace
}  // namespace fstore::simulation
