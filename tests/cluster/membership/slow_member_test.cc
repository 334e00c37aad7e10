// One member is slow or hung, while the primary writes a checkpoint of several packs every second.
#include "cluster/membership/shared_cache_fixture.h"

namespace fstore::simulation {
namespace {

enum class Fault : uint8_t { kHungDisk, kSlowDisk, kSlowUplink, kSlowLink, kPause };

// The fault, the index of its node, and the copy count.
class SlowMemberTest : public SharedCacheFixture,
                       public testing::WithParamInterface<std::tuple<Fault, size_t, size_t>> {
 protected:
  static constexpr size_t kFollowerCount = 7;
  static constexpr uint64_t kSlowBytesPerSecond = 10 * kKiB;  // A pack takes 1.6 s, as one of 8 MiB does at 5 MB/s.

  void start_fault(Fault fault, SimulatedNode& node) {
    Network& network = get_cluster().get_network();
    switch (fault) {
      case Fault::kHungDisk:
        return node.get_disk()->hang();
      case Fault::kSlowDisk:
        node.get_disk()->get_behavior() = {.read_latency = 30ms, .write_latency = 400ms};
        return;
      case Fault::kSlowUplink:
        return network.limit_bandwidth(node.get_address(), kSlowBytesPerSecond, 0);
      case Fault::kSlowLink:
        return network.limit_bandwidth(node.get_address(), kSlowBytesPerSecond, kSlowBytesPerSecond);
      case Fault::kPause:
        return node.pause();
    }
  }
};

TEST_P(SlowMemberTest, OtherNodesKeepUpAndReadNothingFromTheStore) {
  const auto [fault, slow_index, copy_count] = GetParam();
  options_.node.memory_cache_bytes = 2 * kMiB;
  options_.node.membership = {.copy_count = copy_count};
  create_database(kFollowerCount, 2);
  get_node(0).crash();
  get_node(0).attach_disk(kLargeDiskBytes);
  start_followers(0, kFollowerCount);
  wait_for_fills();

  // A bad disk does not delay its own node either.
  const auto is_healthy = [&](size_t index) { return index != slow_index || fault <= Fault::kSlowDisk; };
  size_t store_read_count = 0;
  for (size_t index = 0; index <= kFollowerCount; ++index) {
    get_store(index).set_request_hook([&, index](const StoreRequest& request, RequestBehavior& behavior) {
      if (request.operation != kGet || !request.key.starts_with("packs/") || !request.range) return;
      if (request.priority == Priority::kRead && is_healthy(index)) ++store_read_count;
      behavior.response_latency =
          100ms + get_cluster().get_network().queue_download(get_node(index).get_address(), request.range->length);
    });
  }
  start_fault(fault, get_node(slow_index));
  for (size_t second = 0; second < 30; ++second) {
    const std::string table = fmt::format("new{}", second);
    commit_write({"TABLE.CREATE", table});
    fill_table(table, 500, 'b');
    for (size_t step = 0; step < 10; ++step) {
      run_for(100ms);
      for (size_t index = 0; index <= kFollowerCount; ++index) {
        if (!is_healthy(index)) continue;
        ASSERT_LE(read_stored_root().checkpoint.id - get_snapshot(index)->checkpoint.id, 2)
            << "node " << index << " in second " << second;
        send_command(index, {"ROW.GET", fmt::format("new{}", second - std::min(second, step % 4)), make_key(50 * step),
                             "AFTER", "0"});
        send_command(index, {"ROW.GET", "t", make_key((300 * second + 3001 * step) % kRowCount), "AFTER", "0"});
      }
    }
  }
  EXPECT_GT(get_snapshot(1)->checkpoint.point.position + 8, get_snapshot(0)->point.position);
  EXPECT_EQ(store_read_count, 0);
  for (size_t index = 0; index <= kFollowerCount; ++index) get_store(index).set_request_hook({});
}

using JoiningMemberTest = SharedCacheFixture;

TEST_F(JoiningMemberTest, PacksOfMemberWithoutAnyReplyGetSubstitutesBeforeTheirAdoption) {
  options_.node.membership.copy_count = 1;
  options_.node.primary.checkpoint.interval = 50ms;
  create_database(2);
  start_followers(1, 1);
  wait_for_fills();
  get_cluster().get_network().block_link(get_node(2).get_address(), get_node(1).get_address());
  start_followers(2, 2);
  ASSERT_TRUE(run_until([&] { return get_status(1).placement->get_members().size() == 2; }));
  run_for(300ms);

  commit_write({"TABLE.CREATE", "new"});
  fill_table("new", 1000, 'b');
  const Position position = get_snapshot(0)->point.position;
  ASSERT_TRUE(run_until([&] { return get_snapshot(1)->checkpoint.point.position >= position; }, 1500ms));
  EXPECT_EQ(get_status(1).disk.get_coverage_percent(), 100);
}

using OwnDiskTest = SharedCacheFixture;

TEST_F(OwnDiskTest, AdoptionDoesNotWaitForAPackThatHasBecomeABackfill) {
  create_database(1);
  start_followers(1, 1);
  wait_for_fills();
  get_store(1).add_fault_rule({kGet, "packs/", StoreFault::kFailRequest, ErrorCode::kNotFound});

  commit_write({"TABLE.CREATE", "new"});
  fill_table("new", 1000, 'b');
  const Position position = get_snapshot(0)->point.position;
  ASSERT_TRUE(run_until([&] { return read_stored_root().checkpoint.point.position >= position; }));
  EXPECT_TRUE(run_until([&] { return get_snapshot(1)->checkpoint.point.position >= position; }, 1500ms));
}

INSTANTIATE_TEST_SUITE_P(Follower, SlowMemberTest,
                         testing::Combine(testing::Values(Fault::kHungDisk, Fault::kSlowDisk, Fault::kSlowUplink,
                                                          Fault::kSlowLink, Fault::kPause),
                                          testing::Values(2), testing::Values(0, 2)));
INSTANTIATE_TEST_SUITE_P(Primary, SlowMemberTest,
                         testing::Combine(testing::Values(Fault::kHungDisk, Fault::kSlowDisk), testing::Values(0),
                                          testing::Values(0, 2)));

}  // namespace
}  // namespace fstore::simulation
