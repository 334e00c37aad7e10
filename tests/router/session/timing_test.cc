// Replies that age, connections that are silent, and reads that wait.
#include "router/session/router_fixture.h"

namespace fstore::router {
namespace {

using testing::EndsWith;
using testing::IsEmpty;
using testing::StartsWith;

class RouterTimingTest : public RouterTest {
 protected:
  RouterTimingTest() {
    options_.buffer_limit_bytes = 16 * kMiB;
    options_.routing.is_hedging_enabled = false;
    start_router();
    read_first_row();
  }

  void begin_snapshot() {
    send_commands("SNAPSHOT.BEGIN");
    send_reply(take_request(), make_row_reply(10, "OK"));
    take_replies();
  }

  void expect_repetition_of_stale_read() {
    EXPECT_FALSE(take_replies().ends_with(make_row_reply(10, "old")));
    send_reply(take_request(), make_row_reply(11, "new"));
    EXPECT_EQ(take_replies(), make_row_reply(11, "new"));
  }

  const std::string replies_ = make_row_reply(10, std::string(200 * kKiB, 'v')) + make_row_reply(10, "old");
};

TEST_F(RouterTimingTest, RepeatsAReplyThatAgedWhileMemoryWasShort) {
  connect_client()->send_bytes("*2\r\n$4\r\nECHO\r\n$60000000\r\n" + std::string(20 * kMiB, 'x'));
  run_for(0s);
  send_commands("ROW.GET t page\nROW.GET t k MAXSTALE 500");
  // The page does not fit in the reserve.
  send_reply(take_requests().front(), make_row_reply(10, std::string(17 * kMiB, 'v')) + make_row_reply(10, "old"));
  set_position(11);
  run_for(5500ms);
  expect_repetition_of_stale_read();
}

TEST_F(RouterTimingTest, RepeatsAReplyThatAgedBehindUnsentOutput) {
  client_->set_reading(false);
  send_commands("ROW.GET t page\nROW.GET t k MAXSTALE 500");
  send_reply(take_requests().front(), replies_);
  set_position(11);
  run_for(600ms);
  client_->set_reading(true);
  run_for(0s);
  expect_repetition_of_stale_read();
}

TEST_F(RouterTimingTest, RepeatsAReplyThatAgedWhileTheRouterWasPaused) {
  send_commands("ROW.GET t k MAXSTALE 500");
  executor_.pause();
  send_reply(take_request(), make_row_reply(10, "old"));
  set_position(11);
  run_for(600ms);
  executor_.resume();
  run_for(0s);
  expect_repetition_of_stale_read();
}

TEST_F(RouterTimingTest, DeliversASlowReplyThatIsCurrent) {
  send_commands("ROW.GET t k MAXSTALE 500");
  run_for(2s);
  send_reply(take_request(), make_row_reply(10));
  EXPECT_EQ(take_replies(), make_row_reply(10));
}

TEST_F(RouterTimingTest, DeliversASlowReplyThatALaterReportHasOvertaken) {
  send_commands("ROW.GET t k MAXSTALE 500");
  run_for(2s);
  set_position(11);
  run_for(200ms);
  send_reply(take_request(), make_row_reply(10));
  EXPECT_EQ(take_replies(), make_row_reply(10));
}

TEST_F(RouterTimingTest, RefusesAReadWhoseRepliesAreAlwaysTooOld) {
  send_commands("ROW.GET t k MAXSTALE 500");
  for (Position position = 10; position < 13; ++position) {
    set_position(position + 1);
    run_for(600ms);
    send_reply(take_request(), make_row_reply(position));
  }
  EXPECT_THAT(take_replies(), StartsWith("-STALE"));
}

TEST_F(RouterTimingTest, ReplyThatAgedInTransitRepeatsNoPipelineBeyondTheBudget) {
  std::string commands = "ROW.GET t k MAXSTALE 500";
  for (int count = 0; count < 1000; ++count) commands += "\nROW.GET t k";
  send_commands(commands);
  set_position(11);
  run_for(600ms);
  send_reply(take_requests().front(), make_row_reply(10));
  EXPECT_THAT(take_replies(), StartsWith("-STALE"));
  EXPECT_THAT(take_requests(), IsEmpty());
}

TEST_F(RouterTimingTest, SteadyRepliesNeedNoProofUntilASilence) {
  std::string commands;
  for (int count = 0; count < 1000; ++count) commands += "ROW.GET t k MAXSTALE 20\n";
  send_commands(commands);
  const Forwarded read = take_requests().front();
  for (FakeNode& node : nodes_) node.report.staleness = 150ms;
  for (Position position = 10; position < 610; ++position) {
    set_position(position + 1);
    run_for(1ms);
    send_reply(read, make_row_reply(position));
    ASSERT_EQ(take_replies(), make_row_reply(position));
  }
  run_for(100ms);
  for (int count = 0; count < 3; ++count) {
    send_reply(read, make_row_reply(610));
    EXPECT_THAT(take_replies(), StartsWith("-STALE"));
  }
}

TEST_F(RouterTimingTest, RepliesThatArriveSteadilyAfterAPartitionNeedAProof) {
  std::string commands;
  for (int count = 0; count < 1000; ++count) commands += "ROW.GET t k MAXSTALE 20\n";
  send_commands(commands);
  const Forwarded read = take_requests().front();
  set_position(11);
  send_reply(read, make_row_reply(10));
  ASSERT_EQ(take_replies(), make_row_reply(10));
  run_for(100ms);
  for (int count = 0; count < 100; ++count) {
    run_for(1ms);
    send_reply(read, make_row_reply(10));
    ASSERT_THAT(take_replies(), StartsWith("-STALE")) << "reply " << count;
  }
}

TEST_F(RouterTimingTest, SteadyRepliesAreDeliveredUntilReportsRefuteASmallBound) {
  std::string commands;
  for (int count = 0; count < 1000; ++count) commands += "ROW.GET t k MAXSTALE 60\n";
  send_commands(commands);
  const Forwarded read = take_requests().front();
  const auto forward_reply = [&] {
    run_for(5ms);
    send_reply(read, make_row_reply(10));
    return take_replies();
  };
  for (int count = 0; count < 200; ++count) ASSERT_EQ(forward_reply(), make_row_reply(10)) << "reply " << count;
  set_position(11);
  // MAXSTALE plus the short report interval.
  for (int count = 0; count < 70 / 5; ++count) forward_reply();
  EXPECT_THAT(forward_reply(), StartsWith("-STALE"));
}

TEST_F(RouterTimingTest, SteadyRepliesAreRefusedWithoutARecentProof) {
  std::string commands;
  for (int count = 0; count < 1000; ++count) commands += "ROW.GET t k MAXSTALE 60\n";
  send_commands(commands);
  const Forwarded read = take_requests().front();
  std::string reply;
  for (int count = 0; count < 360; ++count) {
    for (FakeNode& node : nodes_) node.report.staleness += 1ms;
    run_for(1ms);
    send_reply(read, make_row_reply(10));
    reply = take_replies();
  }
  EXPECT_THAT(reply, StartsWith("-STALE"));
}

TEST_F(RouterTimingTest, RefusesAnAgedReplyInASnapshot) {
  begin_snapshot();
  set_position(11);
  for (const int max_staleness_ms : {5000, 500}) {
    send_commands(fmt::format("ROW.GET t k MAXSTALE {}", max_staleness_ms));
    run_for(600ms);
    send_reply(take_request(), make_row_reply(10));
    EXPECT_THAT(take_replies(), StartsWith(max_staleness_ms == 500 ? "-STALE" : "*3"));
  }
}

TEST_F(RouterTimingTest, WriteOnASilentConnectionIsAnsweredAfterTheWriteTimeout) {
  send_commands("ROW.PUT t k v");
  run_for(10s);
  EXPECT_EQ(take_replies(), "");
  run_for(1s);
  EXPECT_THAT(take_replies(), StartsWith("-INDETERMINATE"));
}

TEST_F(RouterTimingTest, LargeWriteHasTheSameTimeout) {
  send_commands("ROW.PUT t k " + std::string(32 * kKiB, 'v'));
  run_for(10s);
  EXPECT_EQ(take_replies(), "");
  run_for(1s);
  EXPECT_THAT(take_replies(), StartsWith("-INDETERMINATE"));
}

TEST_F(RouterTimingTest, ReadLeavesSilentPooledConnections) {
  for (int count = 0; count < 100; ++count) read_first_row();
  run_for(1s);
  drop_links();
  send_commands("SNAPSHOT.BEGIN");
  run_for(8s);
  send_reply(take_request(), make_row_reply(10, "OK"));
  EXPECT_EQ(take_replies(), make_row_reply(10, "OK"));
}

TEST_F(RouterTimingTest, SnapshotOnASilentConnectionExpires) {
  begin_snapshot();
  drop_links();
  send_commands("ROW.COUNT t");
  run_for(3200ms);
  EXPECT_THAT(take_replies(), StartsWith("-EXPIRED"));
}

TEST_F(RouterTimingTest, SnapshotDoesNotExpireWhileAnAttemptWaits) {
  begin_snapshot();
  send_commands("ROW.GET t k LATEST WAIT 45000");
  const Forwarded read = take_request();
  run_for(44s);
  ASSERT_EQ(take_replies(), "");
  send_reply(read, make_row_reply(10));
  EXPECT_EQ(take_replies(), make_row_reply(10));
}

TEST_F(RouterTimingTest, SnapshotReadsBehindARefusalArePipelined) {
  std::string commands = "ROW.GET t k AFTER 99 WAIT 0\nSNAPSHOT.BEGIN\n";
  for (int count = 0; count < 10; ++count) commands += "ROW.GET t k LATEST WAIT 2000\n";
  send_commands(commands);
  run_for(1ms);
  send_reply(take_request(), "-BEHIND\r\n");
  send_reply(take_request(), make_row_reply(10, "OK"));
  EXPECT_EQ(take_requests().size(), 10);
}

TEST_F(RouterTimingTest, LongReadFinishes) {
  for (const bool is_pinned : {false, true}) {
    if (is_pinned) begin_snapshot();
    send_commands("ROW.COUNT t");
    const Forwarded count = take_request();
    run_for(5min);
    EXPECT_LE(take_requests().size(), 2);
    send_reply(count, make_row_reply(10));
    EXPECT_EQ(take_replies(), make_row_reply(10));
  }
}

TEST_F(RouterTimingTest, BriefPausesRestartAReadAtMostTwice) {
  send_commands("ROW.COUNT t");
  Forwarded count = take_request();
  for (int pause_count = 0; pause_count < 5; ++pause_count) {
    count.node->is_paused = true;
    run_for(300ms);
    resume_node(*count.node);
    run_for(200ms);
    if (pause_count < 2) count = take_request();
  }
  EXPECT_THAT(take_requests(), IsEmpty());
  send_reply(count, make_row_reply(10));
  EXPECT_EQ(take_replies(), make_row_reply(10));
}

TEST_F(RouterTimingTest, ContinuesAWaitThatANodeHasShortened) {
  send_commands("ROW.GET t k AFTER 11 WAIT 30000");
  run_for(1s);
  send_reply(take_request(), "-BEHIND\r\n");
  EXPECT_EQ(take_request().text, "ROW.GET t k AFTER 11 WAIT 29000");
}

TEST_F(RouterTimingTest, LogCommandsWaitOnce) {
  for (const std::string_view name : {"LOG.READ", "LOG.WAIT"}) {
    send_commands(fmt::format("{} 99 WAIT 5000", name));
    run_for(5s);
    send_reply(take_request(), "-BEHIND\r\n");
    EXPECT_EQ(take_replies(), "-BEHIND\r\n");
  }
}

TEST_F(RouterTimingTest, PipelineWaitsOnceForEachCause) {
  send_commands("ROW.GET t a AFTER 99 WAIT 200\nROW.PUT t k v\nROW.GET t b LATEST WAIT 200");
  run_for(200ms);
  send_reply(take_request(), "-BEHIND\r\n");
  send_reply(take_request(), ":11\r\n");
  const Forwarded read = take_request();
  EXPECT_THAT(read.text, EndsWith("WAIT 0"));
  send_reply(read, "-STALE\r\n");
  EXPECT_THAT(take_request().text, EndsWith("WAIT 200"));
}

TEST_F(RouterTimingTest, ReadAfterAnUnprovableBoundWaitsOnlyIfItsProofIsLikely) {
  for (const auto& [option, staleness, is_repeated] :
       {std::tuple{"LATEST", 0s, true}, {"MAXSTALE 50", 0s, true}, {"MAXSTALE 2", 0s, false}, {"LATEST", 1s, false}}) {
    for (FakeNode& node : nodes_) node.report.staleness = staleness;
    send_commands(fmt::format("ROW.GET t a MAXSTALE 2 WAIT 200\nROW.PUT t k v\nROW.GET t b {} WAIT 200", option));
    run_for(200ms);
    bool has_waited_again = false;
    for (std::vector<Forwarded> requests; !(requests = take_requests()).empty();) {
      const Forwarded& request = requests.front();
      has_waited_again |= request.text.starts_with("ROW.GET t b") && request.text.ends_with("WAIT 200");
      send_reply(request, request.text.starts_with("ROW.PUT") ? ":10\r\n" : "-STALE\r\n");
    }
    EXPECT_EQ(has_waited_again, is_repeated) << option;
  }
}

TEST_F(RouterTimingTest, EndOfInputBehindABacklogShortensAWait) {
  std::string commands = "ROW.GET t k AFTER 99 WAIT 3600000\n";
  while (commands.size() < kMiB) commands += "ROW.PUT t k v\n";
  send_commands(commands);
  take_request();
  client_->close_output();
  run_for(1200ms);
  EXPECT_EQ(take_request().text, "ROW.GET t k AFTER 99");
}

TEST_F(RouterTimingTest, EndOfInputShortensAWaitInASnapshot) {
  begin_snapshot();
  send_commands("ROW.GET t k MAXSTALE 0 WAIT 25000");
  const Forwarded read = take_request();
  run_for(2s);
  client_->close_output();
  run_for(0s);
  EXPECT_EQ(take_request().text, "(shorten waits)");
  send_reply(read, "-STALE\r\n");
  EXPECT_EQ(take_replies(), "-STALE\r\n");
}

TEST_F(RouterTimingTest, RepeatsAPageFailureOutsideTheBudget) {
  on_request_ = [&](const Forwarded& read) {
    read.connection->peer->send_bytes(read.node == &nodes_[1] ? "-UNAVAILABLE a page could not be read\r\n"
                                                              : make_row_reply(10));
  };
  run_for(10s);
  for (int table_index = 0; table_index < 8; ++table_index) {
    std::string commands;
    for (int count = 0; count < 500; ++count) commands += fmt::format("ROW.GET t{} k\n", table_index);
    send_commands(commands);
    ASSERT_EQ(take_replies().size(), 500 * make_row_reply(10).size());
  }
}

TEST_F(RouterTimingTest, ClosingSessionDiscardsInputUntilTheClientReads) {
  client_->set_reading(false);
  send_commands("QUIT\n" + std::string(kMiB, 'x'));
  EXPECT_EQ(client_->get_unsent_bytes(), 0);
}

TEST_F(RouterTimingTest, LingersWhileTheClientSends) {
  router_->drain_clients();
  for (int count = 0; count < 10; ++count) {
    run_for(500ms);
    send_commands("PING");
  }
  EXPECT_EQ(process_.client_count, 1);
  run_for(2s);
  EXPECT_EQ(process_.client_count, 0);
}

}  // namespace
}  // namespace fstore::router
