#include "server/session/session_fixture.h"

namespace fstore {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;
using testing::StartsWith;

using SessionRead = SessionTest;

TEST_F(SessionRead, AnswersEveryReadCommand) {
  EXPECT_THAT(
      execute_commands({"ROW.GET t a", "row.get t x", "ROW.MGET 3 t c t x t a", "ROW.SCAN t", "ROW.SCAN t FROM b",
                        "ROW.SCAN t TO c rev LIMIT 1", "ROW.SCAN t PREFIX b FROM a", "ROW.SCAN t LIMIT 0", "TABLE.LIST",
                        "TABLE.LIST PREFIX u", "ROW.MGET 2 t a u a"}),
      ElementsAre("[1 0 1]", "[1 0 nil]", "[1 0 [3 nil 1]]", "[1 0 [a 1 b 2 c 3]]", "[1 0 [b 2 c 3]]", "[1 0 [b 2]]",
                  "[1 0 [b 2]]", "[1 0 []]", "[1 0 [t]]", "[1 0 []]", "-NOTABLE position=1 table 'u' does not exist"));
}

TEST_F(SessionRead, RejectsInvalidArgumentsAndStaysUsable) {
  EXPECT_THAT(execute_commands({"ROW.GET t", "ROW.GET t a LIMIT 1", "ROW.GET t a AFTER", "ROW.GET t a AFTER -1",
                                "ROW.GET t a WAIT 1 WAIT 2", "ROW.MGET 2 t a", "ROW.MGET 0 t a",
                                "ROW.MGET 9223372036854775809 t a", "ROW.SCAN t LIMIT 100001", "TABLE.LIST REV",
                                "ROW.GET t " + std::string(kMaxKeyBytes + 1, 'k'),
                                "ROW.SCAN " + std::string(kMaxTableNameBytes + 1, 't')}),
              AllOf(SizeIs(12), Each(StartsWith("-ERR "))));
  EXPECT_EQ(execute_command("ROW.SCAN t FROM \"" + std::string(kMaxKeyBytes, 'b') + "\\x00\""), "[1 0 [c 3]]");
}

TEST_F(SessionRead, RefusesWhileRecovering) {
  node.engine = &recovering_engine;
  node.status.last_store_error = "access\r\ndenied";
  open_session();
  EXPECT_THAT(execute_commands({"ROW.GET t a AFTER 0", "ROW.GET t a"}), IsEmpty());
  EXPECT_THAT(run_for(1s), AllOf(SizeIs(2), Each(AllOf(StartsWith("-LOADING "), EndsWith("access  denied")))));
  EXPECT_THAT(execute_command("INFO"), AllOf(HasSubstr("state:recovering"), Not(HasSubstr("applied_position"))));
}

TEST_F(SessionRead, IsServedIfRecoveryEndsWithinItsWait) {
  node.engine = &recovering_engine;
  open_session();
  EXPECT_THAT(execute_command("TABLE.LIST WAIT 0"), StartsWith("-LOADING "));
  EXPECT_THAT(execute_commands({"TABLE.LIST AFTER 0"}), IsEmpty());
  EXPECT_THAT(run_for(999ms), IsEmpty());
  recovering_engine.restart_from_checkpoint({});
  recovering_engine.certify_freshness({{get_time(), 0}, {get_time(), 0}});
  EXPECT_THAT(take_replies(), ElementsAre("[0 0 []]"));
}

TEST_F(SessionRead, WaitEndsAtItsLimitOrSoonAfterTheEndOfTheInput) {
  execute_commands({"ROW.GET t a AFTER 2 WAIT 18446744073709551615"});
  EXPECT_THAT(run_for(kMaxWaitTimeout - 1ms), IsEmpty());
  EXPECT_THAT(run_for(1ms), ElementsAre(StartsWith("-BEHIND ")));
  execute_commands(Replies(3, "ROW.GET t a AFTER 2 WAIT 60000"));
  EXPECT_THAT(run_for(10s), IsEmpty());
  session->close_input();
  EXPECT_THAT(run_for(250ms), AllOf(SizeIs(3), Each(StartsWith("-BEHIND "))));
  EXPECT_EQ(session->get_state(), Session::State::kClosed);
}

TEST_F(SessionRead, PrefetchedResultIsUsedOnlyAtItsPosition) {
  create_cold_rows(200);
  EXPECT_THAT(execute_commands({"ROW.GET t a AFTER 3", "ROW.GET t k0007", "ROW.SCAN t FROM k0007 LIMIT 1"}), IsEmpty());
  EXPECT_THAT(run_for(900ms), IsEmpty());
  const std::weak_ptr<const Snapshot> previous = database.follower.get_snapshot();
  put_row("k0007", "new");
  database.pages.reclaimer.collect();
  database.pages.reclaimer.collect();
  EXPECT_TRUE(previous.expired());
  EXPECT_THAT(run_for(1s), ElementsAre("[3 1 1]", "[3 1 new]", "[3 1 [k0007 new]]"));
}

TEST_F(SessionRead, FirstReadWaitsForTheBarrierUntilOneIsServed) {
  run_for(1ms);
  EXPECT_THAT(execute_commands({"ROW.GET t a WAIT 10"}), IsEmpty());
  EXPECT_EQ(node.requested_time, get_time());
  EXPECT_THAT(run_for(10ms), ElementsAre(StartsWith("-STALE ")));
  EXPECT_THAT(execute_command("ROW.GET t a AFTER 9 WAIT 0"), StartsWith("-BEHIND "));

  EXPECT_THAT(execute_commands({"ROW.GET t a"}), IsEmpty());
  // Another node may have served position 2, although it is not acknowledged yet.
  database.follower.certify_freshness({.acknowledged = {get_time(), 1}, .servable = {get_time(), 2}});
  EXPECT_THAT(run_for(1ms), IsEmpty());
  put_row("a", "new");
  EXPECT_THAT(run_for(1ms), ElementsAre("[2 0 new]"));
  EXPECT_EQ(execute_command("ROW.GET t b"), "[2 0 2]");
}

TEST_F(SessionRead, AfterSkipsTheBarrierForTheConnection) {
  run_for(1h);
  EXPECT_THAT(execute_commands({"ROW.GET u a AFTER 0", "ROW.GET t a"}), ElementsAre(StartsWith("-NOTABLE"), "[1 0 1]"));
}

TEST_F(SessionRead, ReadsBehindAWaitingReadNeverGoBackward) {
  EXPECT_THAT(execute_commands({"ROW.GET t a", "ROW.GET t a AFTER 2", "ROW.GET t a", "PING"}), ElementsAre("[1 0 1]"));
  EXPECT_THAT(execute_commands({"ROW.SCAN t LIMIT 1"}), IsEmpty());
  put_row("a", "new");
  EXPECT_THAT(take_replies(), ElementsAre("[2 0 new]", "[2 0 new]", "PONG", "[2 0 [a new]]"));
}

TEST_F(SessionRead, PipelinedReadsShareOneTimeout) {
  EXPECT_THAT(execute_commands(Replies(50, "ROW.GET t a AFTER 2")), IsEmpty());
  EXPECT_THAT(run_for(999ms), IsEmpty());
  EXPECT_THAT(run_for(1ms), AllOf(SizeIs(50), Each(StartsWith("-BEHIND "))));
  EXPECT_THAT(execute_commands({"ROW.GET t a AFTER 2"}), IsEmpty());
  EXPECT_THAT(run_for(999ms), IsEmpty());
}

TEST_F(SessionRead, MaxStaleHoldsUpToItsBound) {
  execute_command("ROW.GET t a");
  run_for(100ms);
  EXPECT_EQ(execute_command("ROW.GET t a MAXSTALE 100"), "[1 0 1]");
  EXPECT_THAT(execute_command("ROW.GET t a MAXSTALE 99 WAIT 0"), StartsWith("-STALE "));
  EXPECT_THAT(execute_command("ROW.GET u a MAXSTALE 99 WAIT 0"), StartsWith("-STALE "));
  EXPECT_EQ(execute_command("ROW.GET t a MAXSTALE 18446744073709551615"), "[1 0 1]");
  EXPECT_THAT(execute_commands({"ROW.GET t a MAXSTALE 99 WAIT 18446744073709551615"}), IsEmpty());
  EXPECT_THAT(run_for(kMaxWaitTimeout - 1ms), IsEmpty());
  certify_freshness();
  EXPECT_THAT(take_replies(), ElementsAre("[1 0 1]"));
}

TEST_F(SessionRead, LatestUsesTheArrivalTimeOfEachRequest) {
  run_for(1ms);
  const TimePoint first_arrival_time = get_time();
  execute_commands({"ROW.GET t a LATEST", "ROW.GET t b LATEST"});
  run_for(1ms);
  execute_commands({"ROW.GET t c LATEST"});
  certify_freshness(first_arrival_time - 1ns);
  EXPECT_THAT(take_replies(), IsEmpty());
  certify_freshness(first_arrival_time);
  EXPECT_THAT(take_replies(), ElementsAre("[1 0 1]", "[1 0 2]"));
  certify_freshness();
  EXPECT_THAT(take_replies(), ElementsAre("[1 0 3]"));
}

TEST_F(SessionRead, MissKeepsItsSnapshotAndIsCountedOnce) {
  create_cold_rows(200);
  EXPECT_THAT(execute_commands({"ROW.GET t k0007", "ROW.GET t k0007"}), IsEmpty());
  put_row("k0007", "new");
  database.pages.reclaimer.collect();
  EXPECT_THAT(run_for(1s), ElementsAre("[2 1 v7]", "[3 1 new]"));
  EXPECT_THAT(execute_command("INFO clients"), HasSubstr("reads_total:2\r\nreads_store_miss_total:2\r\n"));
}

TEST_F(SessionRead, PipelinedMissesOverlap) {
  create_cold_rows(2000);
  database.pages.store.set_latency(100ms);
  Replies commands;
  Replies expected;
  for (int index = 0; index < 2000; index += 40) {
    commands.push_back(fmt::format("ROW.GET t k{:04}", index));
    expected.push_back(fmt::format("[2 1 v{}]", index));
  }
  execute_commands(commands);
  // One round trip per tree level; sequential fetches would take more than 50.
  EXPECT_EQ(run_for(900ms), expected);
}

TEST_F(SessionRead, LargeMultiGetFetchesSeveralSlicesTogether) {
  create_cold_rows(4000);
  database.pages.store.set_latency(100ms);
  std::string command = "ROW.MGET 1000";
  std::string values;
  for (int index = 0; index < 1000; ++index) {
    command += fmt::format(" t k{:04}", index * 4);
    values += fmt::format(" v{}", index * 4);
  }
  execute_commands({command});
  size_t round_count = 0;
  Replies replies;
  for (; replies.empty(); ++round_count) replies = run_for(100ms);
  EXPECT_THAT(replies, ElementsAre("[2 1 [" + values.substr(1) + "]]"));
  EXPECT_LE(round_count, 12) << "the tree has several levels; one slice at a time takes 23 rounds";
}

TEST_F(SessionRead, MaxStaleThatExpiresDuringAFetchIsRefused) {
  create_cold_rows(200);
  database.pages.store.set_latency(100ms);
  execute_commands({"ROW.GET t k0007 MAXSTALE 50", "ROW.GET t k0007 MAXSTALE 50"});
  EXPECT_THAT(run_for(5s), ElementsAre(StartsWith("-STALE "), StartsWith("-STALE ")));
}

TEST_F(SessionRead, MaxStaleThatExpiresDuringAFetchIsExecutedAgain) {
  create_cold_rows(200);
  database.pages.store.add_fault_rule({.fault = StoreFault::kHoldResponse, .request_count = 1});
  execute_commands({"ROW.GET t k0007 MAXSTALE 50 WAIT 0"});
  put_row("k0007", "new");
  EXPECT_THAT(run_for(2s), IsEmpty());
  certify_freshness();  // It covers position 3, so it says nothing about the snapshot that the read has pinned.
  database.pages.store.release_held_requests();
  EXPECT_THAT(run_for(40ms), ElementsAre("[3 1 new]"));
}

TEST_F(SessionRead, FetchTimeoutRefusesThePipelineOnce) {
  create_cold_rows(200);
  database.pages.store.add_fault_rule({.fault = StoreFault::kHoldRequest});
  execute_commands({"ROW.GET t k0007", "TABLE.LIST", "ROW.SCAN t"});
  EXPECT_THAT(run_for(5s), ElementsAre(StartsWith("-UNAVAILABLE "), "[2 1 [t]]", StartsWith("-UNAVAILABLE ")));
  database.pages.store.clear_fault_rules();
  database.pages.store.release_held_requests();
  execute_commands({"ROW.GET t k0007"});
  EXPECT_THAT(run_for(1s), ElementsAre("[2 1 v7]"));
}

TEST_F(SessionRead, LongReadsSpanSlicesAndFetches) {
  std::string names;
  for (int index = 0; index < 1500; ++index) {
    database.create_table(fmt::format("n{:04}", index));
    if (index < 1200) names += fmt::format(" n{:04}", index);
  }
  create_cold_rows(3000);
  std::string multi_get = "ROW.MGET 3000";
  std::string values;
  std::string rows;
  for (int index = 2999; index >= 0; --index) {
    multi_get += fmt::format(" t k{:04}", index);
    values += fmt::format(" v{}", index);
    rows += fmt::format(" k{0:04} v{0}", index);
  }
  execute_commands({multi_get, "ROW.SCAN t PREFIX k REV LIMIT 100000", "TABLE.LIST LIMIT 1200"});
  const auto to_reply = [](const std::string& elements) { return "[2 1 [" + elements.substr(1) + "]]"; };
  EXPECT_THAT(run_for(10s), ElementsAre(to_reply(values), to_reply(rows), to_reply(names)));
}

TEST_F(SessionRead, LargeRepliesAreRefusedWhole) {
  put_row("big", std::string(kMaxValueBytes, 'v'));
  EXPECT_THAT(execute_command("ROW.MGET 4 t big t big t big t big"), StartsWith("-ERR reply exceeds"));
  EXPECT_EQ(node.client_memory->get_used_bytes(), 0);
}

TEST_F(SessionRead, SnapshotPinsReadsAndChecksOptionsAgainstItsPosition) {
  EXPECT_EQ(execute_command("SNAPSHOT.BEGIN"), "[1 0 OK]");
  run_for(1s);
  execute_commands({"ROW.GET t a LATEST"});
  certify_freshness();
  EXPECT_THAT(take_replies(), ElementsAre("[1 0 1]"));
  put_row("a", "new");
  run_for(1s);
  certify_freshness();
  EXPECT_THAT(execute_commands({"ROW.GET t a", "ROW.GET t a AFTER 2", "ROW.GET t a MAXSTALE 500", "SNAPSHOT.BEGIN",
                                "ROW.PUT t a b", "SNAPSHOT.END", "ROW.GET t a"}),
              ElementsAre("[1 0 1]", StartsWith("-BEHIND "), StartsWith("-STALE "), StartsWith("-ERR "),
                          StartsWith("-ERR "), "OK", "[2 0 new]"));
  EXPECT_THAT(node.writes, IsEmpty());
}

TEST_F(SessionRead, SnapshotExpiresAndIsReleasedOnAnIdleConnection) {
  execute_command("SNAPSHOT.BEGIN");
  const std::weak_ptr<const Snapshot> pinned = database.follower.get_snapshot();
  put_row("a", "new");
  const auto is_released_after = [&](Duration duration) {
    run_for(duration);
    database.pages.reclaimer.collect();
    database.pages.reclaimer.collect();
    return pinned.expired();
  };
  EXPECT_FALSE(is_released_after(29s));
  EXPECT_TRUE(is_released_after(1s));
  EXPECT_THAT(execute_commands({"ROW.GET t a", "SNAPSHOT.BEGIN", "SNAPSHOT.END", "ROW.GET t a"}),
              ElementsAre(StartsWith("-EXPIRED "), StartsWith("-EXPIRED "), "OK", "[2 0 new]"));
}

TEST_F(SessionRead, DestroyingASessionCancelsItsFetches) {
  create_cold_rows(200);
  execute_commands({"SNAPSHOT.BEGIN", "ROW.GET t k0007", "ROW.GET t k0100"});
  open_session();
  EXPECT_THAT(run_for(1min), IsEmpty());
}

}  // namespace
}  // namespace fstore
