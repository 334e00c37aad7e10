#include "server/session/session_fixture.h"

namespace fstore {
namespace {

using Outcome = WriteResult::Outcome;
using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::StartsWith;

std::vector<std::string> describe_mutations(const Transaction& transaction) {
  constexpr std::array kTypeNames = {"create", "drop", "truncate", "rename", "put", "delete", "expect", "absent"};
  std::vector<std::string> descriptions;
  for (const auto& [type, table, key, value, update, is_table_optional, expiry] : transaction) {
    descriptions.push_back(fmt::format("{} {}/{}/{}", kTypeNames.at(static_cast<size_t>(type)), table, key, value));
  }
  return descriptions;
}

TEST_F(SessionTest, TranslatesATransaction) {
  EXPECT_THAT(execute_commands({"MULTI", "TABLE.CREATE u v", "TABLE.DROP u", "TABLE.RENAME v w", "TABLE.TRUNCATE w",
                                "ROW.PUT w a 1 b 2", "ROW.DEL w a", "ROW.CAS w a ABSENT PUT 3",
                                "ROW.CAS w a expect 3 del", "EXEC"}),
              SizeIs(9));
  ASSERT_THAT(node.writes, SizeIs(1));
  EXPECT_THAT(describe_mutations(node.writes[0].transaction),
              ElementsAre("create u//", "create v//", "drop u//", "rename v//w", "truncate w//", "put w/a/1",
                          "put /b/2", "delete w/a/", "absent w/a/", "put w/a/3", "expect w/a/3", "delete w/a/"));
  node.writes[0].promise.set_value({.position = 7});
  EXPECT_THAT(take_replies(), ElementsAre("[7 7 7 7 7 7 7 7]"));
}

TEST_F(SessionTest, AnErrorInsideMultiAbortsTheTransaction) {
  for (const char* command : {"ROW.PUT t a 1 b", "ROW.CAS t a EXPECT 1", "ROW.GET t a", "NOSUCH", "TABLE.CREATE ''"}) {
    EXPECT_THAT(execute_commands({"MULTI", "ROW.DEL t a", command, "ROW.DEL t b", "EXEC"}),
                ElementsAre("OK", "QUEUED", StartsWith("-ERR "), "QUEUED", StartsWith("-EXECABORT ")));
  }
  EXPECT_THAT(execute_commands({"EXEC", "MULTI", "ROW.DEL t a", "DISCARD", "MULTI", "MULTI", "EXEC"}),
              ElementsAre("-ERR EXEC without MULTI", "OK", "QUEUED", "OK", "OK", StartsWith("-ERR "), "[]"));
  EXPECT_THAT(node.writes, IsEmpty());
}

TEST_F(SessionTest, WritesOverlapAndReadsWaitForThem) {
  EXPECT_THAT(
      execute_commands({"ROW.PUT t a x", "MULTI", "ROW.PUT t a y", "EXEC", "PING", "ROW.GET t a", "ROW.DEL t a"}),
      IsEmpty());
  ASSERT_THAT(node.writes, SizeIs(2));
  put_row("a", "x");
  put_row("a", "y");
  node.writes[1].promise.set_value({.position = 3});
  EXPECT_THAT(take_replies(), IsEmpty());
  node.writes[0].promise.set_value({.position = 2});
  EXPECT_THAT(take_replies(), ElementsAre("2", "OK", "QUEUED", "[3]", "PONG", "[3 0 y]"));
  EXPECT_THAT(node.writes, SizeIs(3));
}

TEST_F(SessionTest, AWriteWaitsForEarlierReads) {
  execute_commands({"ROW.GET t a AFTER 2", "ROW.DEL t a"});
  EXPECT_THAT(node.writes, IsEmpty());
  run_for(1s);
  EXPECT_THAT(node.writes, SizeIs(1));
}

TEST_F(SessionTest, ReportsWriteFailuresAndKeepsTheirPositions) {
  const std::vector<WriteResult> results = {{Outcome::kNoTable, 1, "a\r\n"},  {Outcome::kTableExists, 1, "t"},
                                            {Outcome::kConflict, 2, "t"},     {Outcome::kReadOnly, 0, "host:1"},
                                            {Outcome::kLoading, 0, "x"},      {Outcome::kUnavailable, 0, "y"},
                                            {Outcome::kIndeterminate, 0, "z"}};
  execute_commands(Replies(results.size(), "ROW.DEL t a"));
  for (size_t index = 0; index < results.size(); ++index) node.writes.at(index).promise.set_value(results[index]);
  EXPECT_THAT(take_replies(),
              ElementsAre("-NOTABLE position=1 table 'a\\r\\n' does not exist", StartsWith("-EXISTS position=1 "),
                          StartsWith("-CONFLICT position=2 "), StartsWith("-READONLY primary=host:1 "), "-LOADING x",
                          "-UNAVAILABLE y", "-INDETERMINATE z"));
  EXPECT_THAT(execute_command("ROW.GET t a WAIT 0"), StartsWith("-BEHIND "));
}

TEST_F(SessionTest, BoundsTheWritesInFlight) {
  execute_commands(Replies(20'000, "ROW.DEL t a"));
  EXPECT_THAT(node.writes, SizeIs(8192));
  EXPECT_FALSE(session->can_receive());
  node.writes[0].promise.set_value({.position = 2});
  EXPECT_THAT(take_replies(), ElementsAre("2"));
  EXPECT_THAT(node.writes, SizeIs(8193));
}

TEST_F(SessionTest, StopsExecutingWhileTheClientDoesNotRead) {
  const std::string value(100 * kKiB, 'v');
  put_row("big", value);
  std::string requests;
  for (int index = 0; index < 100; ++index) requests += "ROW.GET t big\n";
  send_bytes(requests);
  EXPECT_EQ(worker->counters.reads.get_value(), 3);
  session->consume_output(0);
  EXPECT_GE(node.client_memory->get_used_bytes(), 256 * kKiB);
  EXPECT_THAT(take_replies(), AllOf(SizeIs(100), Each("[2 0 " + value + "]")));
  EXPECT_EQ(node.client_memory->get_used_bytes(), 0);
}

TEST_F(SessionTest, ADeepPipelineYields) {
  std::string requests;
  for (int index = 0; index < 5000; ++index) requests += "ROW.GET t a\n";
  session->receive_bytes(requests);
  EXPECT_LT(worker->counters.reads.get_value(), 1000);
  EXPECT_THAT(take_replies(), AllOf(SizeIs(5000), Each("[1 0 1]")));
}

TEST_F(SessionTest, AnswersRequestsThatArriveOneByteAtATime) {
  for (const char byte : std::string_view("*3\r\n$7\r\nROW.GET\r\n$1\r\nt\r\n$1\r\nb\r\nPING\r\n"))
    send_bytes({&byte, 1});
  EXPECT_THAT(take_replies(), ElementsAre("[1 0 2]", "PONG"));
}

TEST_F(SessionTest, AnswersAfterTheClientHalfCloses) {
  send_bytes("ROW.DEL t a\nROW.GET t a AFTER 2\nROW.GE");
  session->close_input();
  EXPECT_EQ(session->get_state(), Session::State::kOpen);
  put_row("a", "new");
  node.writes.at(0).promise.set_value({.position = 2});
  EXPECT_THAT(take_replies(), ElementsAre("2", "[2 0 new]"));
  EXPECT_EQ(session->get_state(), Session::State::kClosed);
}

TEST_F(SessionTest, ClosesAfterQuitProtocolErrorsAndHttp) {
  for (const char* command : {"QUIT", "*1\r\n:1", "POST / HTTP/1.1", "Host: localhost"}) {
    open_session();
    EXPECT_THAT(execute_commands({"PING", command, "TABLE.DROP t"}), SizeIs(2)) << command;
    EXPECT_EQ(session->get_state(), Session::State::kClosed);
  }
  EXPECT_THAT(node.writes, IsEmpty());
}

TEST_F(SessionTest, AnswersTheHandshakesOfStockClients) {
  EXPECT_THAT(execute_commands({"CLIENT SETINFO lib-name x", "CLIENT SETNAME n", "CLIENT GETNAME", "SELECT 0",
                                "SELECT 16", "AUTH secret", "AUTH default secret", "AUTH other secret", "HELLO 4",
                                "COMMAND INFO row.get nosuch", "CONFIG GET save", "ECHO x", "\"a\\r\\n+OK\""}),
              ElementsAre("OK", "OK", "n", "OK", StartsWith("-ERR "), StartsWith("-ERR "), "OK",
                          StartsWith("-WRONGPASS "), StartsWith("-NOPROTO "), "[[row.get -3 [readonly] 0 0 0] nil]",
                          "[save ]", "x", "-ERR unknown command 'a\\r\\n+OK'"));
  EXPECT_THAT(execute_command("HELLO"), HasSubstr("proto 2"));
  send_bytes("HELLO 3\n");
  EXPECT_THAT(take_output(), StartsWith("%7\r\n"));
  send_bytes("ROW.GET t x\n");
  EXPECT_EQ(take_output(), "*3\r\n:1\r\n:0\r\n_\r\n");
}

TEST_F(SessionTest, PromoteHoldsLaterRequests) {
  EXPECT_THAT(execute_commands({"PROMOTE", "PING"}), IsEmpty());
  node.promotion.set_value({});
  EXPECT_THAT(take_replies(), ElementsAre("OK", "PONG"));
}

}  // namespace
}  // namespace fstore
