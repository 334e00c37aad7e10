#include "router/session/router_fixture.h"
#include "runtime/client/resp.h"

namespace fstore::router {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::MatchesRegex;
using testing::StartsWith;

constexpr const char* kRefusal = "-READONLY primary=host1:7400 this node is not the primary\r\n";

class RouterWriteTest : public RouterTest {
 protected:
  RouterWriteTest() { start_router(); }
};

TEST_F(RouterWriteTest, WriteThatHasWaitedForAPrimaryIsAnsweredWithinFourSeconds) {
  kill_node(nodes_[0]);
  send_commands("ROW.PUT t k v");
  run_for(2s);
  set_primary(1, 2);
  run_for(1400ms);
  EXPECT_EQ(take_request().node, &nodes_[1]);
  EXPECT_EQ(take_replies(), "");
  run_for(300ms);
  EXPECT_THAT(take_replies(), StartsWith("-INDETERMINATE"));
}

TEST_F(RouterWriteTest, LargeWriteThatHasWaitedForAPrimaryIsAnsweredWithinFourSeconds) {
  kill_node(nodes_[0]);
  send_commands("ROW.PUT t k " + std::string(32 * kKiB, 'v'));
  run_for(2s);
  set_primary(1, 2);
  run_for(1400ms);
  const Forwarded write = take_request();
  EXPECT_EQ(take_replies(), "");
  run_for(300ms);
  EXPECT_THAT(take_replies(), StartsWith("-INDETERMINATE"));

  send_commands("ROW.PUT t k next");
  EXPECT_THAT(take_requests(), IsEmpty());
  send_reply(write, ":11\r\n");
  EXPECT_EQ(take_request().text, "ROW.PUT t k next");
}

TEST_F(RouterWriteTest, WriteOnASlowLinkIsRefusedWithinFourSecondsOfAFailure) {
  kill_node(nodes_[0]);
  std::string command;
  client::append_command(command, {"ROW.PUT", "t", "k", std::string(8 * kMiB, 'v')});
  send_commands(command);
  run_for(2s);
  // The successor passes on one window of 64 KiB in 50 ms.
  nodes_[1].window_delay = 50ms;
  set_primary(1, 2);
  run_for(1400ms);
  EXPECT_EQ(take_replies(), "");
  run_for(200ms);
  EXPECT_THAT(take_replies(), StartsWith("-UNAVAILABLE"));
  run_for(10s);
  EXPECT_THAT(take_requests(), IsEmpty());
}

TEST_F(RouterWriteTest, SlowPlannedSwitchoverLeavesTheSuccessorTheWriteTimeout) {
  send_commands("ROW.PUT t k v");
  nodes_[0].report.is_draining = true;
  send_reply(take_request(), kRefusal);
  run_for(1s);
  kill_node(nodes_[0]);
  run_for(2s);
  set_primary(1, 2);
  run_for(7s);
  send_reply(take_request(), ":11\r\n");
  EXPECT_EQ(take_replies(), ":11\r\n");
}

TEST_F(RouterWriteTest, SwitchoverExtendsTheWaitOfWritesOnlyForItsFirstSeconds) {
  nodes_[0].report.is_primary = false;
  nodes_[0].report.term = 2;
  run_for(15s);
  send_commands("ROW.PUT t k v");
  run_for(4s);
  EXPECT_EQ(take_replies(), "-UNAVAILABLE the router reaches no primary\r\n");
}

TEST_F(RouterWriteTest, WriteWaitsForASlowSuccessorAfterTheStoppingPrimaryHasExited) {
  nodes_[0].report.is_draining = true;
  run_for(100ms);
  send_commands("ROW.PUT t k v");
  nodes_[0].report.is_primary = false;
  nodes_[0].report.term = 2;
  run_for(1s);
  kill_node(nodes_[0]);
  run_for(6s);
  set_primary(1, 2);
  run_for(100ms);
  send_reply(take_request(), ":11\r\n");
  EXPECT_EQ(take_replies(), ":11\r\n");
}

TEST_F(RouterWriteTest, WriteWaitsLongerForAStoppingPrimaryOnlyIfAnotherNodeIsPromotable) {
  nodes_[0].report.is_draining = true;
  run_for(100ms);
  send_commands("ROW.PUT t k 1");
  run_for(4s);
  EXPECT_THAT(take_replies(), StartsWith("-UNAVAILABLE"));
  nodes_[1].report.is_promotable = true;
  send_commands("ROW.PUT t k 2");
  run_for(5s);
  set_primary(1, 2);
  run_for(100ms);
  EXPECT_THAT(take_request_texts(), ElementsAre("ROW.PUT t k 2"));
}

TEST_F(RouterWriteTest, TimeBeforeARefusalCountsTowardTheWaitForAPrimary) {
  send_commands("ROW.PUT t k v");
  run_for(1s);
  nodes_[0].report.is_draining = true;
  send_reply(take_request(), kRefusal);
  run_for(2400ms);
  EXPECT_EQ(take_replies(), "");
  run_for(200ms);
  EXPECT_THAT(take_replies(), StartsWith("-UNAVAILABLE"));
}

TEST_F(RouterWriteTest, WriteBehindAReadDoesNotWaitAgainAfterTheRoutersTimeout) {
  read_first_row();
  send_commands("ROW.PUT t k 1\nROW.GET t k\nROW.PUT t k 2");
  take_request();
  nodes_[0].report.staleness = 4s;
  on_request_ = [](const Forwarded& read) { read.connection->peer->send_bytes(make_row_reply(10)); };
  run_for(3700ms);
  EXPECT_THAT(take_replies(), MatchesRegex("-INDETERMINATE.*-UNAVAILABLE an earlier write of this pipeline.*"));
}

TEST_F(RouterWriteTest, BindsEachWriteToTheTermOfThePrimary) {
  for (const Term term : {1, 1, 3, 3}) {
    set_primary(0, term);
    run_for(2s);
    send_commands("ROW.PUT t k 1");
    const Forwarded write = take_request();
    EXPECT_EQ(write.connection->write_term, std::to_string(term));
    send_reply(write, ":11\r\n");
    EXPECT_EQ(take_replies(), ":11\r\n");
  }
}

TEST_F(RouterWriteTest, RepeatsRefusedWritesInOrderOnceAllAreRefused) {
  send_commands("ROW.PUT t k 1\nROW.PUT t k 2");
  const std::vector<Forwarded> writes = take_requests();
  set_primary(1, 2);
  send_reply(writes[0], kRefusal);
  send_commands("ROW.PUT t k 3");
  run_for(100ms);
  EXPECT_THAT(take_requests(), IsEmpty());
  send_reply(writes[1], kRefusal);
  const std::vector<Forwarded> repeats = take_requests();
  ASSERT_EQ(repeats.size(), 3);
  for (size_t index = 0; index < repeats.size(); ++index) {
    EXPECT_EQ(repeats[index].text, fmt::format("ROW.PUT t k {}", index + 1));
    EXPECT_EQ(repeats[index].node, &nodes_[1]);
    EXPECT_EQ(repeats[index].connection, repeats[0].connection);
  }
  EXPECT_EQ(take_replies(), "");
}

TEST_F(RouterWriteTest, RefusedWriteIsNotRepeatedAfterALaterOneMayHaveCommitted) {
  for (const std::string later_reply : {":11\r\n", "-CONFLICT position=11\r\n", "-INDETERMINATE\r\n", "lost"}) {
    send_commands("ROW.PUT t k 1\nROW.PUT t k 2");
    const std::vector<Forwarded> writes = take_requests();
    send_reply(writes[0], kRefusal);
    later_reply == "lost" ? writes[1].connection->peer->close_output() : send_reply(writes[1], later_reply);
    run_for(1s);
    ASSERT_THAT(take_requests(), IsEmpty());
    EXPECT_THAT(take_replies(), StartsWith("-UNAVAILABLE the primary is changing\r\n" +
                                           (later_reply == "lost" ? "-INDETERMINATE" : later_reply)));
  }
}

TEST_F(RouterWriteTest, RepeatsAPipelineOfLargeWrites) {
  std::string command;
  client::append_command(command, {"ROW.PUT", "t", "k", std::string(2 * kMiB, 'v')});
  send_commands(command + command);
  set_primary(1, 2);
  for (const Forwarded& write : take_requests()) send_reply(write, kRefusal);
  run_for(100ms);
  EXPECT_EQ(take_requests().size(), 2);
}

TEST_F(RouterWriteTest, SendsATransactionWhole) {
  send_commands("MULTI\nROW.PUT t a 1");
  const std::vector<Forwarded> validation = take_requests();
  ASSERT_EQ(validation.size(), 3);
  EXPECT_EQ(validation[2].text, "DISCARD");
  send_reply(validation[0], "+OK\r\n+QUEUED\r\n+OK\r\n");
  EXPECT_EQ(take_replies(), "+OK\r\n+QUEUED\r\n");

  send_commands("ROW.PUT t b 2\nEXEC");
  set_primary(1, 2);
  send_reply(take_requests().at(0), std::string("+OK\r\n+QUEUED\r\n+QUEUED\r\n") + kRefusal);
  run_for(100ms);
  EXPECT_THAT(take_request_texts(), ElementsAre("MULTI", "ROW.PUT t a 1", "ROW.PUT t b 2", "EXEC"));
  kill_node(nodes_[1]);
  EXPECT_THAT(take_replies(), MatchesRegex("\\+QUEUED\r\n-INDETERMINATE [^-+]*"));
}

TEST_F(RouterWriteTest, TransactionWithAnUnvalidatedCommandIsAborted) {
  for (FakeNode& node : nodes_) kill_node(node);
  send_commands("MULTI\nROW.PUT t a 1\nROW.PUT t b 2");
  run_for(2s);
  send_commands("EXEC");
  EXPECT_THAT(take_replies(), MatchesRegex("\\+OK\r\n(-UNAVAILABLE [^-]*){2}-EXECABORT [^-]*"));
}

TEST_F(RouterWriteTest, LostConnectionMakesAWriteIndeterminate) {
  send_commands("ROW.PUT t k 1");
  kill_node(*take_request().node);
  EXPECT_THAT(take_replies(), StartsWith("-INDETERMINATE"));
  send_commands("ROW.PUT t k 2");
  run_for(2s);
  set_primary(1, 2);
  run_for(30ms);
  EXPECT_THAT(take_request_texts(), ElementsAre("ROW.PUT t k 2"));
}

TEST_F(RouterWriteTest, HigherTermMakesAWriteIndeterminate) {
  send_commands("ROW.PUT t k 1\nROW.PUT t k 2");
  const std::vector<Forwarded> writes = take_requests();
  set_primary(1, 2);
  run_for(1200ms);
  send_reply(writes[0], ":11\r\n");
  run_for(500ms);
  EXPECT_THAT(take_replies(), StartsWith(":11\r\n-INDETERMINATE"));
  EXPECT_THAT(take_requests(), IsEmpty());
}

TEST_F(RouterWriteTest, RepliesOfTheFormerPrimaryAreDeliveredForAsLongAsTheyArrive) {
  send_commands("GETDEL a\nGETDEL b");
  const Forwarded write = take_requests().front();
  set_primary(1, 2);
  send_reply(write, "*3\r\n:11\r\n$7\r\nredis:0\r\n$5\r\n");
  for (const char* part : {"v", "a", "l", "u", "e\r\n"}) {
    run_for(1s);
    send_reply(write, part);
  }
  EXPECT_EQ(take_replies(), "$5\r\nvalue\r\n");
  run_for(1700ms);
  EXPECT_THAT(take_replies(), StartsWith("-INDETERMINATE"));
}

TEST_F(RouterWriteTest, EveryWriteIsAnsweredWithinFourSecondsOfAPause) {
  send_commands("ROW.PUT t k 0");
  send_reply(take_request(), ":10\r\n");
  take_replies();
  nodes_[0].is_paused = true;
  send_commands("ROW.PUT t k 1");
  run_for(300ms);
  send_commands("ROW.PUT t k 2");
  run_for(3700ms);
  EXPECT_THAT(take_replies(), MatchesRegex("-INDETERMINATE [^-]*-UNAVAILABLE [^-]*"));

  // The next write follows only once the first can no longer be overtaken.
  resume_node(nodes_[0]);
  send_commands("ROW.PUT t k 3");
  run_for(1s);
  send_reply(take_request(), ":11\r\n");
  const Forwarded write = take_request();
  EXPECT_EQ(write.text, "ROW.PUT t k 3");
  send_reply(write, ":12\r\n");
  EXPECT_EQ(take_replies(), ":12\r\n");
}

TEST_F(RouterWriteTest, WriteNeverOvertakesAnIndeterminateOneInTheSameTerm) {
  send_commands("ROW.PUT t k 1");
  take_request().connection->peer->close_output();
  run_for(0s);
  send_commands("ROW.PUT t k 2");
  run_for(4s);
  EXPECT_THAT(take_requests(), IsEmpty());
  EXPECT_THAT(take_replies(), MatchesRegex("-INDETERMINATE [^-]*-UNAVAILABLE [^-]*reconnect\r\n"));
  EXPECT_FALSE(client_->is_open());
}

TEST_F(RouterWriteTest, WriteThatWasQueuedForLongWaitsForANewPrimary) {
  send_commands("ROW.GET t k AFTER 11 WAIT 9000\nROW.PUT t k v");
  const Forwarded read = take_request();
  run_for(5s);
  nodes_[0].report.is_draining = true;
  run_for(200ms);
  send_reply(read, make_row_reply(11));
  run_for(2s);
  set_primary(1, 2);
  run_for(30ms);
  EXPECT_EQ(take_request().text, "ROW.PUT t k v");
}

TEST_F(RouterWriteTest, WriteBehindOneThatTimedOutDoesNotWaitAgain) {
  send_commands("ROW.PUT t k 1\nROW.GET t k\nROW.PUT t k 2");
  run_for(10s);
  send_reply(take_request(), "-INDETERMINATE timeout while waiting for the store\r\n");
  take_replies();
  send_reply(take_request(), make_row_reply(10));
  EXPECT_THAT(take_replies(), StartsWith(make_row_reply(10) + "-UNAVAILABLE"));
  send_commands("ROW.PUT t k 3");
  EXPECT_EQ(take_request().text, "ROW.PUT t k 3");
}

TEST_F(RouterWriteTest, RepliesToASlowReaderSurviveASwitchover) {
  client_->set_reading(false);
  std::string echo;
  client::append_command(echo, {"ECHO", std::string(kMiB, 'x')});
  send_commands("ROW.PUT t k 1\n" + echo + "ROW.PUT t k 2");
  for (const Forwarded& write : take_requests()) send_reply(write, ":11\r\n");
  set_primary(1, 2);
  run_for(2s);
  client_->set_reading(true);
  run_for(0s);
  EXPECT_TRUE(take_replies().ends_with("x\r\n:11\r\n"));
}

TEST_F(RouterWriteTest, WriteWhoseEndWasNotTransmittedIsRepeated) {
  send_commands("ROW.PUT t k 1");
  const Forwarded write = take_request();
  send_reply(write, ":11\r\n");
  for (Peer* link : list_links(nodes_[0])) link->set_reading(false);
  send_commands("ROW.PUT t k 2");
  set_primary(1, 2);
  kill_node(nodes_[0]);
  run_for(100ms);
  EXPECT_EQ(take_replies(), ":11\r\n");
  EXPECT_EQ(take_request().node, &nodes_[1]);
}

TEST_F(RouterWriteTest, WriteThatTheNodeReportsAsNotExecutedIsRepeated) {
  nodes_[0].is_paused = true;
  send_commands("ROW.PUT t k 1");
  std::string frame;
  append_frame(frame, {FrameType::kClose, 1, 0});
  for (Peer* link : list_links(nodes_[0])) link->send_bytes(frame);
  set_primary(1, 2);
  run_for(100ms);
  EXPECT_EQ(take_replies(), "");
  EXPECT_EQ(take_request().node, &nodes_[1]);
}

TEST_F(RouterWriteTest, WriteOfALostLinkIsNotRepeatedOnAnotherLinkOfTheKilledNode) {
  nodes_[0].is_paused = true;
  const std::vector<Peer*> links = list_links(nodes_[0]);
  for (Peer* link : links) link->set_reading(false);
  send_commands("ROW.PUT t k " + std::string(kMaxFrameBytes, 'v'));
  for (Peer* link : links) {
    link->close_output();
    run_for(1ms);
  }
  kill_node(nodes_[0]);
  set_primary(1, 2);
  run_for(100ms);
  EXPECT_EQ(take_replies(), "");
  EXPECT_EQ(take_request().node, &nodes_[1]);
}

TEST_F(RouterWriteTest, WriteWaitsForAStoppingPrimaryThatLagsOnASlowStore) {
  send_commands("ROW.PUT t k 1");
  nodes_[0].report.is_draining = true;
  nodes_[0].report.staleness = 4s;
  run_for(5s);
  send_reply(take_request(), ":11\r\n");
  EXPECT_EQ(take_replies(), ":11\r\n");
}

TEST_F(RouterWriteTest, WriteIsAnsweredWithinFourSecondsIfOnlyThePrimaryLosesTheStore) {
  send_commands("ROW.PUT t k 1");
  while (nodes_[0].report.staleness < 4s) {
    run_for(100ms);
    nodes_[0].report.staleness += 100ms;
  }
  EXPECT_THAT(take_replies(), StartsWith("-INDETERMINATE"));
}

TEST_F(RouterWriteTest, CommandOfATransactionIsAnsweredBeforeAPartialOne) {
  client_->send_bytes("MULTI\nROW.PUT t a 1\nROW.PU");
  run_for(100ms);
  EXPECT_THAT(take_request_texts(), ElementsAre("MULTI", "ROW.PUT t a 1", "DISCARD"));
}

TEST_F(RouterWriteTest, DrainingPrimaryGetsNoWrites) {
  nodes_[0].report.is_draining = true;
  run_for(100ms);
  send_commands("ROW.PUT t k 1");
  EXPECT_THAT(take_requests(), IsEmpty());
  set_primary(2, 2);
  run_for(30ms);
  EXPECT_EQ(take_request().node, &nodes_[2]);
}

TEST_F(RouterWriteTest, DrainingAnswersTheReceivedRequestsAndCloses) {
  send_commands("ROW.PUT t k 1\nROW.GET t k");
  router_->drain_clients();
  send_reply(take_request(), ":11\r\n");
  EXPECT_TRUE(client_->is_open());
  send_reply(take_request(), make_row_reply(11));
  EXPECT_EQ(take_replies(), ":11\r\n" + make_row_reply(11));
  EXPECT_FALSE(client_->is_open());
}

}  // namespace
}  // namespace fstore::router
