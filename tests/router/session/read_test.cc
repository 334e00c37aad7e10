#include "router/session/router_fixture.h"
#include "storage/format/root.h"

namespace fstore::router {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::IsEmpty;
using testing::StartsWith;

class RouterReadTest : public RouterTest {
 protected:
  RouterReadTest() { start_router(); }
};

TEST_F(RouterReadTest, AddsTheHighestPositionOfAnyReplyAsAfter) {
  read_first_row();
  for (const auto& [command, reply, position] :
       {std::tuple{"ROW.GET t k", make_row_reply(11), 11},
        {"ROW.GET u k", "-NOTABLE position=12 table 'u' does not exist\r\n", 12},
        {"ROW.PUT t k v", ":13\r\n", 13},
        {"ROW.CAS t k ABSENT DEL", "-CONFLICT position=14 no\r\n", 14},
        {"ROW.GET t k", "-ERR unknown option ' position=99'\r\n", 14}}) {
    send_commands(command);
    send_reply(take_request(), reply);
    send_commands("ROW.GET t next AFTER 3");
    const Forwarded read = take_request();
    EXPECT_EQ(read.text, fmt::format("ROW.GET t next AFTER {} TOKEN 3", position));
    send_reply(read, "-NOPERM\r\n");
  }
  send_commands("ROW.SCAN t FROM AFTER AFTER 20 WAIT 7 LATEST PREFIX WAIT REV");
  EXPECT_EQ(take_request().text, "ROW.SCAN t FROM AFTER LATEST PREFIX WAIT REV AFTER 20 WAIT 7");
}

TEST_F(RouterReadTest, ForwardsTheClientsTokenToACopy) {
  send_commands("ROW.GET t k");
  send_reply(take_request(), make_row_reply(kMinCopyPositionGap));
  send_commands("ROW.GET t k AFTER 7");
  const Forwarded read = take_request();
  EXPECT_EQ(read.text, fmt::format("ROW.GET t k AFTER {} TOKEN 7", kMinCopyPositionGap));
  send_reply(read, "-DIVERGED\r\n");
  EXPECT_THAT(take_replies(), EndsWith("-DIVERGED\r\n"));
  EXPECT_THAT(take_requests(), IsEmpty());
}

TEST_F(RouterReadTest, KeepsTheTokenOptionOfTheClient) {
  send_commands("ROW.GET t k");
  send_reply(take_request(), make_row_reply(kMinCopyPositionGap));
  send_commands("ROW.GET t k AFTER 1 TOKEN 4");
  EXPECT_THAT(take_request().text, EndsWith("TOKEN 4"));
}

TEST_F(RouterReadTest, RepeatsAPipelinedReplyThatWouldGoBackward) {
  read_first_row();
  const std::vector<Forwarded> reads = spread_reads("ROW.GET t k");
  send_reply(reads.back(), make_row_reply(11, "old"));
  std::string expected;
  for (size_t index = 0; index + 1 < reads.size(); ++index) {
    send_reply(reads[index], make_row_reply(12));
    expected += make_row_reply(12);
  }
  EXPECT_EQ(take_replies(), expected);
  const Forwarded repeat = take_request();
  EXPECT_EQ(repeat.text, "ROW.GET t k AFTER 12");
  EXPECT_EQ(repeat.node, reads.front().node);
  send_reply(repeat, make_row_reply(12, "new"));
  EXPECT_EQ(take_replies(), make_row_reply(12, "new"));
}

TEST_F(RouterReadTest, KeepsAPipelineOnOneConnection) {
  read_first_row();
  for (int count = 0; count < 16; ++count) send_commands(fmt::format("ROW.GET shop{}:t k", count));
  const std::vector<Forwarded> reads = take_requests();
  EXPECT_EQ(std::ranges::count(reads, reads.front().connection, &Forwarded::connection), 16);
}

TEST_F(RouterReadTest, AsksForTheBarrierUntilAReadIsDelivered) {
  send_commands("ROW.PUT t k v");
  send_reply(take_request(), ":11\r\n");
  send_commands("ROW.GET t a\nROW.GET t b AFTER 0\nROW.GET t c LATEST");
  const std::vector<Forwarded> reads = take_requests();
  ASSERT_EQ(reads.size(), 3);
  EXPECT_EQ(reads[0].text, "ROW.GET t a AFTER 11 BARRIER");
  EXPECT_EQ(reads[1].text, "ROW.GET t b AFTER 11");
  EXPECT_EQ(reads[2].text, "ROW.GET t c LATEST AFTER 11 BARRIER");
  for (const Forwarded& read : reads) send_reply(read, "-NOPERM\r\n");

  send_commands("ROW.GET t d");
  const Forwarded read = take_request();
  EXPECT_THAT(read.text, EndsWith("BARRIER"));
  send_reply(read, "-NOTABLE position=11\r\n");
  send_commands("ROW.GET t e");
  EXPECT_EQ(take_request().text, "ROW.GET t e AFTER 11");
}

TEST_F(RouterReadTest, WriteWaitsForEarlierReads) {
  read_first_row();
  send_commands("ROW.GET t k\nROW.PUT t k new");
  const Forwarded read = take_request();
  run_for(1500us);
  const Forwarded hedge = take_request();
  EXPECT_EQ(hedge.text, read.text);
  send_reply(hedge, make_row_reply(10));
  EXPECT_EQ(take_request().text, "ROW.PUT t k new");
}

TEST_F(RouterReadTest, ReadWaitsForEarlierWrites) {
  read_first_row();
  send_commands("ROW.PUT t k new\nPING\nROW.GET t k");
  send_reply(take_request(), ":11\r\n");
  EXPECT_EQ(take_request().text, "ROW.GET t k AFTER 11");
  EXPECT_EQ(take_replies(), ":11\r\n+PONG\r\n");
}

TEST_F(RouterTest, RepeatsAReplyThatHasAgedPastItsBound) {
  options_.routing.is_hedging_enabled = false;
  start_router();
  read_first_row();
  for (const Duration delay : {899ms, 1000ms}) {
    const std::vector<Forwarded> reads = spread_reads("ROW.GET t k MAXSTALE 1000");
    const Position position = nodes_[0].report.position;
    send_reply(reads.back(), make_row_reply(position, "held"));
    set_position(position + 1);
    run_for(delay);
    for (size_t index = 0; index + 1 < reads.size(); ++index) send_reply(reads[index], make_row_reply(position));
    EXPECT_EQ(take_replies().ends_with(make_row_reply(position, "held")), delay == 899ms);
  }
  EXPECT_THAT(take_request_texts(), testing::Contains(EndsWith("MAXSTALE 1000")));
}

TEST_F(RouterReadTest, OlderCheckpointDelaysNoRead) {
  for (const uint64_t checkpoint_id : {100, 99, 101}) {
    send_commands("ROW.GET t k WAIT 0");
    send_reply(take_request(), make_row_reply(10, "v", checkpoint_id));
    EXPECT_EQ(take_replies(), make_row_reply(10, "v", checkpoint_id));
  }
}

TEST_F(RouterReadTest, WaitLeavesAFollowerThatStartsToLag) {
  read_first_row();
  for (const std::string command : {"ROW.GET t k", "SNAPSHOT.BEGIN"}) {
    send_commands(command + " AFTER 99 WAIT 60000");
    const Forwarded read = take_request();
    run_for(2s);
    EXPECT_THAT(take_requests(), IsEmpty());
    read.node->report.staleness = 1s;
    run_for(2s);
    const Forwarded repeat = take_request();
    EXPECT_NE(repeat.node, read.node);
    send_reply(repeat, make_row_reply(10));
    EXPECT_EQ(take_replies(), make_row_reply(10));
    read.node->report.staleness = 0s;
    run_for(1s);
  }
}

TEST_F(RouterReadTest, DeepPipelineLeavesAFollowerThatAnswersOnlyProbes) {
  read_first_row();
  on_request_ = [&](const Forwarded& read) {
    if (read.node != &nodes_[1]) read.connection->peer->send_bytes(make_row_reply(10));
  };
  for (int table_index = 0; table_index < 16; ++table_index) {
    std::string commands;
    for (int count = 0; count < 500; ++count) commands += fmt::format("ROW.GET t{} k\n", table_index);
    send_commands(commands);
    run_for(400ms);
    ASSERT_EQ(take_replies().size(), 500 * make_row_reply(10).size());
  }
}

TEST_F(RouterReadTest, StalledPipelineIsRepeatedOnAFollowerThatHasAnsweredAColdPipeline) {
  read_first_row();
  constexpr size_t kPipelineDepth = 100;
  // Each read takes 8 ms, so the last replies of a pipeline look like those of a backlog.
  TimePoint reply_time = executor_.get_time();
  on_request_ = [&](const Forwarded& read) {
    if (read.node == &nodes_[1]) return;
    reply_time = std::max(reply_time, executor_.get_time()) + 8ms;
    executor_.start_timer(reply_time, [read] { read.connection->peer->send_bytes(make_row_reply(10)); });
  };
  for (int table_index = 0; table_index < 32; ++table_index) {
    std::string commands;
    for (size_t count = 0; count < kPipelineDepth; ++count) commands += fmt::format("ROW.GET t{} k\n", table_index);
    send_commands(commands);
    run_for(1300ms);
    ASSERT_EQ(take_replies().size(), kPipelineDepth * make_row_reply(10).size()) << "table_index " << table_index;
  }
  EXPECT_GT(get_context().counters.failure_repeats.get_value(), 0);
}

TEST_F(RouterReadTest, RepeatsARefusalForOverloadOnce) {
  send_commands("ROW.GET t k");
  const Forwarded read = take_request();
  send_reply(read, "-UNAVAILABLE the node is overloaded\r\n");
  const Forwarded repeat = take_request();
  EXPECT_NE(repeat.node, read.node);
  send_reply(repeat, "-UNAVAILABLE again\r\n");
  EXPECT_EQ(take_replies(), "-UNAVAILABLE again\r\n");
}

TEST_F(RouterReadTest, NeverRepeatsADenialOrATenantsRefusal) {
  for (const char* error :
       {"-NOPERM no\r\n", "-UNAVAILABLE tenant \"a\" has reached its limit\r\n", "-NOAUTH no\r\n"}) {
    send_commands("ROW.GET t k");
    send_reply(take_request(), error);
    EXPECT_EQ(take_replies(), error);
    EXPECT_THAT(take_requests(), IsEmpty());
  }
}

TEST_F(RouterReadTest, ItsOwnAfterFailsNoRead) {
  read_first_row();
  send_commands("ROW.PUT t k v\nROW.GET t k WAIT 0");
  send_reply(take_request(), ":11\r\n");
  send_reply(take_request(), "-BEHIND the node is at position 10\r\n");
  EXPECT_EQ(take_request().node, &nodes_[0]);
}

TEST_F(RouterReadTest, ReplyOfAnAbandonedAttemptReachesNoOtherClient) {
  read_first_row();
  send_commands("ROW.GET t secret");
  const Forwarded loser = take_request();
  send_reply(loser, "*3\r\n:10\r\n:1\r\n$6\r\nsec");
  run_for(1500us);
  send_reply(take_request(), make_row_reply(10, "secret"));
  EXPECT_EQ(take_replies(), make_row_reply(10, "secret"));

  client_ = connect_client();
  EXPECT_FALSE(loser.connection->peer->is_open());
  for (int count = 0; count < 40; ++count) {
    if (count == 20) send_reply(loser, "ret\r\n");
    send_commands("ROW.GET t k AFTER 0");
    const Forwarded read = take_request();
    EXPECT_NE(read.connection, loser.connection);
    send_reply(read, make_row_reply(10));
    EXPECT_EQ(take_replies(), make_row_reply(10));
  }
}

TEST_F(RouterReadTest, ReadThatEndsEveryConnectionIsGivenUp) {
  send_commands("ROW.GET t k");
  for (int count = 0; count < 4; ++count) send_reply(take_request(), "not RESP\r\n");
  EXPECT_THAT(take_replies(), StartsWith("-UNAVAILABLE"));
}

TEST_F(RouterReadTest, ReadWaitsForANodeUntilItsWaitEnds) {
  for (FakeNode& node : nodes_) kill_node(node);
  send_commands("PING\nROW.GET t a WAIT 50\nROW.GET t b");
  run_for(70ms);
  EXPECT_THAT(take_replies(), testing::MatchesRegex("-LOADING [^-]*-UNAVAILABLE [^-]*"));
  nodes_[1].is_listening = true;
  run_for(110ms);
  EXPECT_EQ(take_request().text, "ROW.GET t b AFTER 0 BARRIER");
}

TEST_F(RouterReadTest, LongWaitEndsWithTheClientsInput) {
  send_commands("ROW.GET t k AFTER 99 WAIT 3600000");
  const Forwarded read = take_request();
  client_->close_output();
  run_for(0s);
  EXPECT_FALSE(read.connection->peer->is_open());
  const Forwarded repeat = take_request();
  EXPECT_EQ(repeat.text, "ROW.GET t k AFTER 99");
  send_reply(repeat, "-BEHIND\r\n");
  EXPECT_EQ(take_replies(), "-BEHIND\r\n");
  EXPECT_EQ(process_.client_count, 0);
}

TEST_F(RouterReadTest, SnapshotHasItsOwnConnectionAndNoHedging) {
  send_commands("SNAPSHOT.BEGIN\nROW.GET t a");
  const Forwarded begin = take_request();
  run_for(500ms);
  send_reply(begin, make_row_reply(10, "OK"));
  run_for(500ms);
  const Forwarded read = take_request();
  EXPECT_EQ(read.connection, begin.connection);
  send_reply(read, make_row_reply(10));

  const std::shared_ptr<Peer> other_client = connect_client();
  for (int count = 0; count < 20; ++count) {
    send_commands("ROW.GET t k", other_client.get());
    const Forwarded other_read = take_request();
    ASSERT_NE(other_read.connection, begin.connection);
    send_reply(other_read, make_row_reply(11));
  }
  send_commands("SNAPSHOT.END");
  EXPECT_FALSE(begin.connection->peer->is_open());
}

TEST_F(RouterReadTest, LostSnapshotIsExpiredUntilItsEnd) {
  send_commands("SNAPSHOT.BEGIN\nROW.GET t a");
  send_reply(take_request(), make_row_reply(10, "OK"));
  take_replies();
  kill_node(*take_request().node);
  send_commands("ROW.GET t b\nSNAPSHOT.END\nROW.GET t c");
  EXPECT_THAT(take_replies(), testing::MatchesRegex("(-EXPIRED [^-]*){2}\\+OK\r\n"));
  EXPECT_THAT(take_request_texts(), ElementsAre("ROW.GET t c AFTER 10"));
}

TEST_F(RouterReadTest, ConnectionOfAnAbandonedSnapshotIsClosed) {
  send_commands("SNAPSHOT.BEGIN");
  const Forwarded begin = take_request();
  begin.node->is_paused = true;
  run_for(300ms);
  EXPECT_NE(take_request().node, begin.node);
  resume_node(*begin.node);
  EXPECT_FALSE(begin.connection->peer->is_open());
}

}  // namespace
}  // namespace fstore::router
