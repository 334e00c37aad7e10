#include "cluster/node/cluster_fixture.h"
#include "cluster/store_log/tail_recovery.h"
#include "storage/metadata/history_reader.h"

namespace fstore::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum StoreOperation;
using enum StoreFault;

class FollowerTest : public ClusterFixture {
 protected:
  FollowerTest() { options_.roles = {StartupRole::kPrimary, StartupRole::kFollower, StartupRole::kFollower}; }

  // Restarts node 1 and returns the number of sequential store requests before it serves.
  int64_t count_cold_start_rounds() {
    constexpr Duration kLatency = 100ms;
    get_cluster().isolate_node(1);
    get_store(1).set_latency(kLatency);
    const TimePoint start_time = get_time();
    restart_node(1);
    get_node(1).crash();
    // It also waits once for the nodes that it cannot reach.
    return (get_time() - start_time - kTailQueryTimeout - kStartingNodeQueryDelay) / kLatency;
  }
};

TEST_F(FollowerTest, PositionUnknownToPrimarySurvivesRestart) {
  start_cluster();
  inject_fault(0, kPut, "log/", kHoldResponse);
  const Future<Response> write = send_command(0, {"ROW.PUT", "t", "k", "1"});
  get_cluster().isolate_node(1);
  run_for(700ms);
  ASSERT_EQ(read_row(1, "k"), R"("1")");
  ASSERT_EQ(get_snapshot(0)->point.position, 1);
  EXPECT_EQ(read_row(2, "k"), R"("1")") << "a new connection to another node must not go backward";

  get_cluster().reconnect_node(1);
  inject_fault(1, kGet, "log/", kHoldRequest);
  get_node(1).restart();
  run_for(2s);
  EXPECT_EQ(run_read(1, {"ROW.GET", "t", "k", "AFTER", "0"}), "LOADING");
  EXPECT_EQ(run_command(1, {"INFO"}).get_info_field("applied_position"), std::nullopt);
  remove_faults(1);
  run_for(100ms);
  EXPECT_EQ(run_read(1, {"ROW.GET", "t", "k", "AFTER", "0"}), R"("1")");
  EXPECT_FALSE(write.is_ready());
}

TEST_F(FollowerTest, RestartsFromCheckpointWhenLogIsCollectedUnderIt) {
  start_cluster();
  put_row("k", "old");
  get_cluster().isolate_node(1);
  inject_fault(1, kGet, "log/", kHoldRequest);
  ASSERT_TRUE(run_until([&] { return get_store(1).get_held_request_count() > 0; }));
  put_row("k", "new");
  wait_for_collection();
  ASSERT_THAT(list_keys("log/"), IsEmpty());

  const Future<Response> read = send_command(1, {"ROW.GET", "t", "k", "AFTER", "0", "MAXSTALE", "60000", "LATEST"});
  remove_faults(1);
  EXPECT_EQ(format_result(wait_for_reply(read)), R"("new")");
  EXPECT_EQ(get_branch_count("restart from a checkpoint"), 1);
}

TEST_F(FollowerTest, PausePastRetentionNeverYieldsOtherData) {
  start_cluster();
  fill_table("t", 100, 'a');
  wait_for_checkpoint();
  restart_node(1);
  get_cluster().isolate_node(1);
  get_node(1).pause();
  const std::vector<std::string> old_packs = list_keys("packs/");
  fill_table("t", 100, 'b');
  wait_for_collection();
  ASSERT_THAT(list_keys(old_packs.at(0)), IsEmpty());

  inject_fault(1, kGet, "checkpoints/", kHoldRequest);
  get_node(1).resume();
  EXPECT_EQ(run_read(1, {"ROW.GET", "t", make_key(0), "AFTER", "0"}), "UNAVAILABLE");
  EXPECT_EQ(run_read(1, {"TABLE.LIST", "AFTER", "0", "MAXSTALE", "1000"}), "STALE");
  remove_faults(1);
  run_for(kStartingNodeQueryDelay);  // It has reached no primary, so it waits once for the other nodes.
  EXPECT_EQ(scan_table(1, "t"), scan_table(0, "t"));
}

TEST_F(FollowerTest, KeepsUpWhenItsStartingCheckpointIsCollectedDuringStart) {
  options_.node.primary.checkpoint.min_retained_manifest_count = 1;
  start_cluster();
  wait_for_checkpoint();
  get_cluster().isolate_node(1);
  inject_fault(1, kGet, "checkpoints/", kHoldRequest);
  get_node(1).restart();
  for (int index = 0; index < 20; ++index) {
    put_row("k", std::to_string(index));
    wait_for_checkpoint();
  }
  ASSERT_THAT(list_keys(get_manifest_key({1, 1})), IsEmpty());
  remove_faults(1);
  ASSERT_TRUE(run_until([&] { return get_node(1).is_serving(); }));
  run_for(kStartingNodeQueryDelay);  // It has reached no primary, so it waits once for the other nodes.
  for (const std::string value : {"a", "b", "c"}) {
    put_row("k", value);
    EXPECT_EQ(read_row(1, "k"), '"' + value + '"');
    wait_for_checkpoint();
  }
}

TEST_F(FollowerTest, CheckpointAheadOfLogReplacesReplayedRow) {
  start_cluster();
  put_row("k", "1");
  run_for(10ms);
  get_cluster().isolate_node(1);
  inject_fault(1, kGet, "log/", kFailRequest);
  put_row("k", "2");
  wait_for_checkpoint();
  run_for(1s);
  EXPECT_GT(get_branch_count("checkpoint waits for the log"), 0);
  EXPECT_EQ(run_read(1, {"ROW.GET", "t", "k", "AFTER", "0"}), R"("1")");

  remove_faults(1);
  ASSERT_TRUE(run_until([&] { return get_snapshot(1)->checkpoint.id == 1; }));
  EXPECT_EQ(read_row(1, "k"), R"("2")");
  EXPECT_THAT(scan_table(1, "t"), ElementsAre("k", "2"));
}

TEST_F(FollowerTest, ColdStartRoundsDoNotGrowWithCheckpointHistory) {
  options_.node.primary.checkpoint.interval = 20ms;
  start_cluster();
  wait_for_checkpoint();
  const int64_t initial_round_count = count_cold_start_rounds();
  EXPECT_LE(initial_round_count, 4);
  for (int index = 0; index < 300; ++index) {
    commit_write({"TABLE.CREATE", fmt::format("table{}", index)});
    if (index % 2 == 1) commit_write({"TABLE.DROP", fmt::format("table{}", index - 1)});
    wait_for_checkpoint();
  }
  EXPECT_EQ(count_cold_start_rounds(), initial_round_count);
}

TEST_F(FollowerTest, ColdStartRoundsDoNotGrowWithTakeoversOfIdleDatabase) {
  start_cluster();
  wait_for_checkpoint();
  const int64_t initial_round_count = count_cold_start_rounds();
  for (int index = 0; index < 20; ++index) {
    restart_node(0);
    run_for(2s);
  }
  ASSERT_EQ(read_stored_root().term, 21);
  EXPECT_EQ(count_cold_start_rounds(), initial_round_count);
}

// The missed segment holds only a cut, so the follower's position, and with it its freshness, shows no lag.
TEST_F(FollowerTest, AdoptsCheckpointWhoseCutItMissedDuringTakeover) {
  start_cluster();
  fill_table("t", 100, 'a');
  inject_fault(0, kPut, "log/", kHoldRequest);
  ASSERT_TRUE(run_until([&] { return get_store(0).get_held_request_count() == 1; }));
  get_node(0).crash();
  // Node 1 finds the slot of the cut empty, and then reads a root that names the next term.
  inject_fault(1, kGet, kRootKey, kHoldRequest);
  ASSERT_TRUE(run_until([&] { return get_store(1).get_held_request_count() == 1; }));
  remove_faults(0);
  restart_node(0);
  remove_faults(1);

  EXPECT_TRUE(run_until([&] { return get_snapshot(1)->checkpoint.id > 0; }, kRetention));
}

TEST_F(FollowerTest, OverlayStaysBoundedWhileCatchingUpFromStore) {
  constexpr size_t kOverlayLimitBytes = kMiB;
  options_.node.primary.overlay_limit_bytes = kOverlayLimitBytes;
  options_.node.primary.checkpoint.retention = 60s;
  start_cluster();
  get_cluster().isolate_node(1);
  get_node(1).pause();
  Position position = 0;
  for (int index = 0; index < 150; ++index) position = put_row("k", std::string(100 * kKiB, 'v'));

  get_node(1).resume();
  size_t peak_bytes = 0;
  ASSERT_TRUE(run_until([&] {
    peak_bytes = std::max(peak_bytes, get_snapshot(1)->get_overlay_bytes());
    return get_snapshot(1)->point.position == position;
  }));
  EXPECT_LT(peak_bytes, 3 * kOverlayLimitBytes);
}

class SlowAdoptionTest : public FollowerTest, public testing::WithParamInterface<size_t> {};

// The parameter is the follower's overlay limit. The log between two checkpoints exceeds the smaller one.
TEST_P(SlowAdoptionTest, FullOverlayPausesTheLogAndKeepsTheStreamAndTheCachedRows) {
  options_.node.primary.overlay_limit_bytes = 4 * kMiB;
  options_.node.primary.checkpoint.retention = 60s;
  start_cluster();
  get_node(1).get_options().primary.overlay_limit_bytes = GetParam();
  restart_node(1);
  put_row("k", "first");
  wait_for_checkpoint();

  inject_fault(1, kGet, "checkpoints/", kHoldRequest);
  Position position = 0;
  for (int index = 0; index < 100; ++index) {
    position = put_row("k", std::string(100 * kKiB, 'v'));
    run_for(50ms);
    ASSERT_EQ(get_node(0).get_node().list_subscribers().size(), 2);
  }
  ASSERT_LT(get_snapshot(1)->point.position, position);
  remove_faults(1);
  size_t peak_bytes = 0;
  ASSERT_TRUE(run_until([&] {
    peak_bytes = std::max(peak_bytes, get_snapshot(1)->get_overlay_bytes());
    return get_snapshot(1)->checkpoint.point.position >= position;
  }));
  EXPECT_EQ(get_branch_count("restart from a checkpoint"), 0);
  EXPECT_LT(peak_bytes, 3 * kMiB);
}

INSTANTIATE_TEST_SUITE_P(OverlayLimits, SlowAdoptionTest, testing::Values(128 * kKiB, kMiB));

TEST_F(FollowerTest, FullOverlayEndsTheWarmingOfAnAdoption) {
  options_.node.primary.overlay_limit_bytes = kMiB;
  options_.node.primary.checkpoint.retention = 60s;
  start_cluster();
  wait_for_checkpoint();
  // Warming then lasts until its timeout of 10 s.
  get_store(1).set_request_hook([](const StoreRequest& request, RequestBehavior& behavior) {
    if (request.key.ends_with(".pages")) behavior.fault = kHoldRequest;
  });
  for (int index = 0; index < 100; ++index) {
    const Position position = put_row("k", std::string(100 * kKiB, 'v'));
    ASSERT_TRUE(run_until([&] { return get_snapshot(1)->point.position >= position; }, 500ms)) << index;
  }
  EXPECT_EQ(get_branch_count("restart from a checkpoint"), 0);
}

TEST_F(FollowerTest, DownloadsLargeSegmentsBetweenSmallSegmentsInParallel) {
  constexpr int kLargeSegmentCount = 40;
  constexpr Duration kLatency = 100ms;
  options_.roles = {StartupRole::kPrimary, StartupRole::kFollower};
  options_.node.primary.checkpoint.retention = 60s;
  start_cluster();
  inject_fault(0, kPut, "checkpoints/", kHoldRequest);
  get_cluster().isolate_node(1);
  get_node(1).pause();
  Position position = 0;
  for (int index = 0; index < 64; ++index) put_row("k", "small");
  for (int index = 0; index < kLargeSegmentCount; ++index) {
    put_row("k", std::string(2 * kMiB, 'v'));
    position = put_row("k", "small");
  }

  get_store(1).set_latency(kLatency);
  const TimePoint start_time = get_time();
  get_node(1).resume();
  ASSERT_TRUE(run_until([&] { return get_snapshot(1)->point.position == position; }, 30s));
  const int64_t round_count = (get_time() - start_time) / kLatency;
  EXPECT_LT(round_count, kLargeSegmentCount / 2);
}

TEST_F(FollowerTest, IdleDatabaseStaysFreshWithAndWithoutPrimary) {
  start_cluster();
  put_row("k", "1");
  const CommandLine read{"ROW.GET", "t", "k", "AFTER", "0", "MAXSTALE", "500", "WAIT", "0"};
  run_for(10s);
  EXPECT_EQ(run_read(1, read), R"("1")");
  get_node(0).crash();
  run_for(10s);
  EXPECT_EQ(run_read(1, read), R"("1")");
  get_store(1).add_fault_rule({});
  run_for(1s);
  EXPECT_EQ(run_read(1, read), "STALE");
}

TEST_F(FollowerTest, ListingAheadOfTheLogDoesNotConfirmAFalseNotFound) {
  options_.roles = {StartupRole::kPrimary, StartupRole::kFollower};
  options_.node.primary.checkpoint.interval = 1h;
  start_cluster();
  run_for(1s);
  get_node(1).crash();
  for (int value = 1; value <= 1300; ++value) put_row("k", std::to_string(value));
  get_node(0).crash();
  const std::vector<std::string> keys = list_keys(kFirstTermLog);
  ASSERT_LT(read_stored_root().get_log_floor(), 10);
  // The first causes a truncated listing, so the listing for the second starts after the end of the log.
  get_store(1).add_fault_rule({StoreOperation::kGet, keys[10], StoreFault::kFailRequest, ErrorCode::kNotFound, 1});
  get_store(1).add_fault_rule({StoreOperation::kGet, keys[1200], StoreFault::kFailRequest, ErrorCode::kNotFound});
  get_node(1).restart();
  EXPECT_FALSE(run_until([&] { return get_node(1).is_serving(); }, 30s));
  remove_faults(1);
  ASSERT_TRUE(run_until([&] { return get_node(1).is_serving(); }));
  EXPECT_EQ(read_row(1, "k"), R"("1300")");
}

// The primary writes over 1,000 segments during each of node 1's listings of the log.
class TruncatedListingTest : public FollowerTest {
 protected:
  static constexpr Duration kListingDelay = 8s;
  static constexpr Duration kTimeout = 60s;

  void SetUp() override {
    options_.roles = {StartupRole::kPrimary, StartupRole::kFollower};
    options_.node.new_database_history_window = 1h;
    start_cluster();
    get_node(1).crash();
    get_cluster().isolate_node(1);
    get_store(1).set_request_hook([](const StoreRequest& request, RequestBehavior& behavior) {
      if (request.operation == kList && request.key.starts_with("log/")) behavior.request_latency = kListingDelay;
    });
    get_cluster().get_executor().post([this] { tasks_.spawn(write_continuously()); });
    const size_t initial_count = list_keys(kFirstTermLog).size();
    run_for(1s);
    ASSERT_GT((list_keys(kFirstTermLog).size() - initial_count) * (kListingDelay / 1s), 1100);
  }

  Task<> write_continuously() {
    const std::shared_ptr<ClientConnection> connection = get_node(0).connect_client();
    for (;; co_await sleep_for(2ms)) {
      Future<Response> reply = connection->send_command({"ROW.PUT", "t", "key", "value"});
      co_await reply;
    }
  }

  TaskGroup tasks_;
};

TEST_F(TruncatedListingTest, FollowerStartsFromTheStore) {
  get_node(1).restart();
  EXPECT_TRUE(run_until([&] { return get_node(1).is_serving(); }, kTimeout));
}

TEST_F(TruncatedListingTest, ReplayFindsTheEndOfTheLog) {
  const Root root = read_stored_root();
  const Position committed_position = get_snapshot(0)->point.position;
  std::optional<Future<Result<Position>>> replay;
  get_cluster().get_executor().post([&] {
    replay = tasks_.spawn(
        replay_log(get_store(1), root, root.checkpoint.point, {}, [](const Segment&) { return Status(); }));
  });
  ASSERT_TRUE(run_until([&] { return replay && replay->is_ready(); }, kTimeout));
  EXPECT_GE(replay->take_value().value_or(0), committed_position);
}

// A subscriber that keeps probing and reads nothing.
class StalledChannel final : public Channel {
 public:
  StalledChannel(uint64_t database_id, std::shared_ptr<size_t> unsent_bytes)
      : next_message_(encode_message(Subscribe{database_id})), unsent_bytes_(std::move(unsent_bytes)) {}

  void send_message(SharedBytes message) override { *unsent_bytes_ += message->size(); }
  [[nodiscard]] size_t get_unsent_bytes() const override { return *unsent_bytes_; }
  Task<Result<SharedBytes>> receive_message(Duration /*idle_timeout*/) override {
    co_await sleep_for(1ms);
    co_return std::exchange(next_message_, std::exchange(following_message_, encode_message(Probe())));
  }

 private:
  SharedBytes next_message_;
  SharedBytes following_message_ = encode_message(StartStream{0});
  std::shared_ptr<size_t> unsent_bytes_;
};

TEST_F(FollowerTest, SlowSubscriberHasBoundedSendQueueAndDelaysNoWrite) {
  options_.roles = {StartupRole::kPrimary};
  start_cluster();
  const auto unsent_bytes = std::make_shared<size_t>();
  Node& primary = get_node(0).get_node();
  primary.get_control_executor().post([&] {
    primary.accept_subscriber(std::make_unique<StalledChannel>(read_stored_root().database_id, unsent_bytes));
  });
  for (int index = 0; index < 48; ++index) {
    const TimePoint start_time = get_time();
    put_row("k", std::string(kMiB, 'v'));
    EXPECT_LT(get_time() - start_time, 20ms);
  }
  EXPECT_GT(*unsent_bytes, 8 * kMiB);
  EXPECT_LT(*unsent_bytes, 18 * kMiB);
}

TEST_F(FollowerTest, SlowStoreDoesNotMakeAStreamingFollowerDownloadTheLog) {
  start_cluster();
  size_t download_count = 0;
  size_t probe_count = 0;  // The primary's GETs in the next term, one for each segment.
  for (const size_t index : {0, 2}) {
    get_store(index).set_request_hook([&, index](const StoreRequest& request, RequestBehavior& behavior) {
      if (request.operation != StoreOperation::kGet) return;
      behavior.request_latency = 100ms;
      behavior.response_latency = 700ms;
      if (!request.key.starts_with("log/")) return;
      ++(index == 0 && request.key.starts_with("log/0000000002/") ? probe_count : download_count);
    });
  }
  constexpr size_t kWriteCount = 1000;
  std::vector<Future<Response>> replies;
  for (size_t count = 0; count < kWriteCount; ++count) {
    replies.push_back(send_command(0, {"ROW.PUT", "t", "key", "value"}));
    run_for(22ms);
  }
  for (const Future<Response>& reply : replies) ASSERT_EQ(wait_for_reply(reply).get_error_code(), "");
  EXPECT_LT(download_count, kWriteCount / 5);
  EXPECT_LT(probe_count, kWriteCount + kWriteCount / 10);
  for (const size_t index : {0, 2}) get_store(index).set_request_hook({});
}

}  // namespace
}  // namespace fstore::simulation
