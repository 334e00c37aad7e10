#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum StoreOperation;
using enum StoreFault;

class WriteTest : public ClusterFixture {
 protected:
  WriteTest() { options_.roles = {StartupRole::kPrimary, StartupRole::kFollower}; }

  // Sends the commands to the primary in one buffer.
  std::vector<Future<Response>> send_pipeline(const std::vector<CommandLine>& commands) {
    pipeline_connection_ = get_node(0).connect_client();
    std::vector<Future<Response>> replies;
    replies.reserve(commands.size());
    for (const CommandLine& command : commands) replies.push_back(pipeline_connection_->send_command(command));
    return replies;
  }
  std::vector<std::string> wait_for_error_codes(const std::vector<Future<Response>>& replies) {
    std::vector<std::string> codes;
    codes.reserve(replies.size());
    for (const Future<Response>& reply : replies) codes.emplace_back(wait_for_reply(reply).get_error_code());
    return codes;
  }
  static std::vector<CommandLine> make_large_puts(size_t command_count) {
    std::vector<CommandLine> commands(command_count, {"ROW.PUT", "t", "", std::string(10'000, 'v')});
    for (size_t index = 0; index < command_count; ++index) commands[index][2] = make_key(index);
    return commands;
  }
  // Leaves the row "k" = "0" in a page that the primary has not cached.
  void start_with_cold_row() {
    start_cluster();
    put_row("k", "0");
    wait_for_checkpoint();
    restart_node(0);
    wait_for_takeover(0);
  }

 private:
  std::shared_ptr<ClientConnection> pipeline_connection_;
};

TEST_F(WriteTest, NothingRevealsRecordBeforeItIsDurable) {
  start_cluster();
  inject_fault(0, kPut, "log/", kHoldRequest);
  const Future<Response> create = send_command(0, {"TABLE.CREATE", "u"});
  run_for(10ms);
  const Future<Response> duplicate = send_command(0, {"TABLE.CREATE", "u"});
  for (const size_t index : {0, 1}) EXPECT_EQ(run_read(index, {"TABLE.LIST", "AFTER", "0", "LATEST"}), R"(["t"])");
  run_for(1s);
  EXPECT_FALSE(create.is_ready() || duplicate.is_ready());

  remove_faults(0);
  const Response refusal = wait_for_reply(duplicate);
  EXPECT_EQ(refusal.get_error_code(), "EXISTS");
  EXPECT_EQ(refusal.get_position(), wait_for_reply(create).get_position());
}

TEST_F(WriteTest, SecondOfTwoPipelinedInsertsConflicts) {
  start_cluster();
  EXPECT_THAT(wait_for_error_codes(send_pipeline(
                  {{"ROW.CAS", "t", "k", "ABSENT", "PUT", "first"}, {"ROW.CAS", "t", "k", "ABSENT", "PUT", "second"}})),
              ElementsAre("", "CONFLICT"));
  EXPECT_EQ(read_row(1, "k"), R"("first")");
}

TEST_F(WriteTest, WritesBehindUncommittedDropSeeIt) {
  start_cluster();
  put_row("k", "old");
  EXPECT_THAT(wait_for_error_codes(send_pipeline({{"TABLE.DROP", "t"},
                                                  {"ROW.PUT", "t", "l", "dropped"},
                                                  {"TABLE.CREATE", "t"},
                                                  {"ROW.CAS", "t", "k", "ABSENT", "PUT", "new"}})),
              ElementsAre("", "NOTABLE", "", ""));
  EXPECT_THAT(scan_table(1, "t"), ElementsAre("k", "new"));
}

TEST_F(WriteTest, ConditionThatNeedsPageDelaysOnlyItsOwnClient) {
  start_with_cold_row();
  inject_fault(0, kGet, "packs/", kHoldRequest);
  const auto replies = send_pipeline({{"ROW.CAS", "t", "k", "EXPECT", "0", "PUT", "1"}, {"ROW.PUT", "t", "k", "2"}});
  run_for(100ms);
  ASSERT_EQ(get_branch_count("write suspended for a page"), 1);
  const Position other_position = put_row("other", "x");
  EXPECT_FALSE(replies[0].is_ready());

  remove_faults(0);
  EXPECT_EQ(wait_for_reply(replies[0]).get_position(), other_position + 1);
  EXPECT_EQ(wait_for_reply(replies[1]).get_position(), other_position + 2);
  EXPECT_EQ(read_row(1, "k"), R"("2")");
}

TEST_F(WriteTest, PipelinedConditionsOnColdRowsWaitForTheirPagesTogether) {
  constexpr size_t kConditionCount = 100;
  constexpr size_t kStride = 200;
  options_.node.memory_cache_bytes = 32 * kKiB;
  options_.node.primary.checkpoint.layout.page_bytes = kKiB;
  start_cluster();
  fill_table("t", kConditionCount * kStride, 'a');
  wait_for_checkpoint();
  restart_node(0);
  wait_for_takeover(0);
  get_store(0).set_latency(20ms);
  std::vector<CommandLine> commands;
  std::vector<std::string> expected_codes;
  for (size_t index = 0; index < kConditionCount; ++index) {
    const bool holds = index % 2 == 0;
    commands.push_back(
        {"ROW.CAS", "t", make_key(index * kStride), "EXPECT", std::string(200, holds ? 'a' : 'b'), "DEL"});
    expected_codes.emplace_back(holds ? "" : "CONFLICT");
  }
  const TimePoint start_time = get_time();
  EXPECT_EQ(wait_for_error_codes(send_pipeline(commands)), expected_codes);
  EXPECT_LT(get_time() - start_time, 500ms);
}

TEST_F(WriteTest, ConditionsBeyondTheMemoryForPrefetchesStillWaitTogether) {
  constexpr size_t kConditionCount = 600;
  constexpr size_t kStride = 40;
  options_.node.memory_cache_bytes = 32 * kKiB;
  options_.node.client_memory_bytes = 8 * kMiB;
  start_cluster();
  fill_table("t", kConditionCount * kStride, 'a');
  wait_for_checkpoint();
  restart_node(0);
  wait_for_takeover(0);
  get_store(0).set_latency(20ms);
  std::vector<CommandLine> commands;
  commands.reserve(kConditionCount);
  for (size_t index = 0; index < kConditionCount; ++index) {
    commands.push_back({"ROW.CAS", "t", make_key(index * kStride), "EXPECT", std::string(200, 'a'), "DEL"});
  }
  const TimePoint start_time = get_time();
  EXPECT_THAT(wait_for_error_codes(send_pipeline(commands)), testing::Each(""));
  EXPECT_LT(get_time() - start_time, 1s);
}

TEST_F(WriteTest, PrefetchedConditionSeesWriteThatOvertookIt) {
  start_cluster();
  commit_write({"TABLE.CREATE", "u"});
  commit_write({"ROW.PUT", "u", "k", "0"});
  wait_for_checkpoint();
  const std::string held_pack = list_keys("packs/").at(0);
  put_row("k", "0");
  wait_for_checkpoint();
  restart_node(0);
  inject_fault(0, kGet, held_pack, kHoldRequest);
  wait_for_takeover(0);
  const auto replies = send_pipeline({{"ROW.CAS", "u", "k", "EXPECT", "0", "DEL"},
                                      {"ROW.CAS", "t", "k", "EXPECT", "0", "PUT", "1"},
                                      {"ROW.CAS", "t", "k", "EXPECT", "overtook", "PUT", "2"}});
  run_for(100ms);
  put_row("k", "overtook");
  ASSERT_FALSE(replies[0].is_ready());
  remove_faults(0);
  EXPECT_THAT(wait_for_error_codes(replies), ElementsAre("", "CONFLICT", ""));
}

TEST_F(WriteTest, SuspendedConditionSeesWriteThatOvertookIt) {
  start_with_cold_row();
  inject_fault(0, kGet, "packs/", kHoldRequest);
  const Future<Response> reply = send_command(0, {"ROW.CAS", "t", "k", "EXPECT", "0", "PUT", "1"});
  run_for(100ms);
  put_row("k", "overtook");
  remove_faults(0);
  EXPECT_EQ(wait_for_reply(reply).get_error_code(), "CONFLICT");
}

// The conditions need several rounds of fetches, between which the results are remembered and the pages released.
TEST_F(WriteTest, RememberedConditionSeesWriteThatOvertookIt) {
  constexpr size_t kRowCount = 6;
  start_cluster();
  std::vector<CommandLine> commands = {{"MULTI"}};
  const std::string value(6 * kMiB, 'v');
  for (size_t index = 0; index < kRowCount; ++index) {
    put_row(make_key(index), value);
    commands.push_back({"ROW.CAS", "t", make_key(index), "EXPECT", value, "DEL"});
  }
  commands.push_back({"EXEC"});
  wait_for_checkpoint();
  restart_node(0);
  wait_for_takeover(0);
  get_store(0).set_latency(100ms);
  const std::vector<Future<Response>> replies = send_pipeline(commands);
  ASSERT_TRUE(run_until([&] { return get_branch_count("conditions released their pages") > 0; }));
  inject_fault(0, kGet, "packs/", kHoldResponse);
  put_row(make_key(0), "overtook");
  ASSERT_FALSE(replies.back().is_ready());
  remove_faults(0);
  EXPECT_EQ(wait_for_reply(replies.back()).get_error_code(), "CONFLICT");

  commands[1][4] = "overtook";
  EXPECT_THAT(wait_for_error_codes(send_pipeline(commands)), testing::Each(""));
}

TEST_F(WriteTest, LargeTransactionDelaysNeitherOtherWritesNorHeartbeatsAndAppearsAtOnce) {
  constexpr size_t kRowCount = 40'000;
  options_.node.slices = {1, 50us};  // Validation then takes 6 s, and application 2 s.
  start_cluster();
  CommandLine command{"ROW.PUT", "t"};
  for (size_t index = kRowCount; index-- > 0;) command.insert(command.end(), {make_key(index), "v"});
  const Future<Response> reply = send_command(0, command);
  run_for(1s);
  const TimePoint start_time = get_time();
  commit_write({"TABLE.CREATE", "other"});
  const Position earlier_position = put_row("small", "1");
  EXPECT_LT(get_time() - start_time, 100ms);

  for (; !reply.is_ready(); run_for(100ms)) {
    for (const size_t index : {0, 1}) {
      EXPECT_THAT(run_read(index, {"ROW.MGET", "2", "t", make_key(0), "t", make_key(kRowCount - 1), "AFTER", "0"}),
                  testing::AnyOf("[nil, nil]", R"(["v", "v"])"));
    }
  }
  EXPECT_EQ(wait_for_reply(reply).get_position(), earlier_position + 1);
  run_for(1s);
  EXPECT_EQ(scan_table(1, "t").size(), 2 * (kRowCount + 1));
  EXPECT_EQ(read_stored_root().term, 1);
}

TEST_F(WriteTest, LostRepliesToSegmentAndRootPutsChangeNothing) {
  start_cluster();
  inject_fault(0, kPut, "log/", kFailResponse, 1);
  inject_fault(0, kPut, kRootKey, kFailResponse, 1);
  EXPECT_EQ(put_row("k", "1"), 2);
  wait_for_checkpoint();
  EXPECT_EQ(put_row("k", "2"), 3);
  wait_for_checkpoint();
  EXPECT_EQ(get_branch_count("segment confirmed by reading it back"), 1);
  EXPECT_EQ(get_branch_count("root update confirmed by reading it back"), 1);
  EXPECT_EQ(read_stored_root().term, 1);
  EXPECT_EQ(read_stored_root().checkpoint.id, 2);
}

TEST_F(WriteTest, TimedOutWriteIsIndeterminateAndCanStillCommit) {
  start_cluster();
  inject_fault(0, kPut, "log/", kFailRequest);
  const Response response = run_command(0, {"ROW.PUT", "t", "k", "1"});
  EXPECT_EQ(response.get_error_code(), "INDETERMINATE");
  EXPECT_LE(response.reply_time - response.arrival_time, options_.node.primary.write_timeout);

  remove_faults(0);
  EXPECT_EQ(run_command(0, {"ROW.CAS", "t", "k", "ABSENT", "PUT", "2"}).get_error_code(), "CONFLICT");
  EXPECT_EQ(read_row(1, "k"), R"("1")");
}

TEST_F(WriteTest, StalledLogBoundsTheUncommittedRecords) {
  start_cluster();
  inject_fault(0, kPut, "log/", kHoldRequest);
  std::vector<Future<Response>> replies;
  while (replies.size() < 2 * kLogCapacityBytes / kMiB) {
    replies.push_back(send_command(0, {"ROW.PUT", "t", make_key(replies.size()), std::string(kMiB, 'v')}));
  }
  const std::vector<std::string> codes = wait_for_error_codes(replies);
  for (const std::string_view code : {"INDETERMINATE", "UNAVAILABLE"}) {
    EXPECT_EQ(std::ranges::count(codes, code), kLogCapacityBytes / kMiB) << code;
  }
  remove_faults(0);
  put_row("last", "1");
  EXPECT_EQ(run_read(1, {"ROW.COUNT", "t", "PREFIX", "key"}), std::to_string(kLogCapacityBytes / kMiB));
}

TEST_F(WriteTest, StalledCheckpointsBoundOverlayAndRefusedWritesLeaveNoTrace) {
  constexpr size_t kOverlayLimitBytes = kMiB;
  options_.node.primary.overlay_limit_bytes = kOverlayLimitBytes;
  start_cluster();
  inject_fault(0, kPut, "packs/", kFailRequest);
  std::vector<CommandLine> commands = make_large_puts(400);
  const std::vector<std::string> codes = wait_for_error_codes(send_pipeline(commands));
  const auto committed_count = std::ranges::count(codes, "");
  EXPECT_GT(committed_count, 0);
  EXPECT_EQ(std::ranges::count(codes, "UNAVAILABLE"), std::ssize(codes) - committed_count);
  for (const size_t index : {0, 1}) EXPECT_LT(get_snapshot(index)->get_overlay_bytes(), kOverlayLimitBytes * 3 / 2);

  remove_faults(0);
  put_row("last", "1");
  EXPECT_EQ(std::ssize(scan_table(1, "t")), 2 * (committed_count + 1));
}

TEST_F(WriteTest, UsedShareOfTheOverlayCausesACheckpointEvenIfTheMemtableIsSmall) {
  options_.node.primary.overlay_limit_bytes = 4 * kMiB;
  options_.node.primary.checkpoint.interval = 1h;
  start_cluster();
  CommandLine command{"ROW.DEL", "t"};
  command.insert(command.end(), 20'000, "same key");
  for (int round = 0; round < 5; ++round) commit_write(command);
}

TEST_F(WriteTest, BurstLargerThanOverlayLimitCommitsCompletely) {
  options_.node.primary.overlay_limit_bytes = 256 * kKiB;
  start_cluster();
  std::vector<CommandLine> commands = make_large_puts(400);
  commands.push_back({"ROW.PUT", "t", "larger than the limit", std::string(kMiB, 'v')});
  commands.push_back({"ROW.PUT", "t", "last", "1"});
  EXPECT_THAT(wait_for_error_codes(send_pipeline(commands)), testing::Each(IsEmpty()));
  EXPECT_EQ(scan_table(1, "t").size(), 2 * commands.size());
}

}  // namespace
}  // namespace fstore::simulation
