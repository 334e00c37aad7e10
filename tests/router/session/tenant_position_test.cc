#include "router/session/router_fixture.h"

namespace fstore::router {
namespace {

using testing::IsEmpty;
using testing::StartsWith;

class RouterTenantPositionTest : public RouterTest {
 protected:
  RouterTenantPositionTest() { start_router(); }

  void complete_request(std::string_view commands, std::string_view reply) {
    send_commands(commands);
    send_reply(take_requests().at(0), reply);
    take_replies();
  }

  // The AFTER with which the router forwards `command` of a new connection.
  Position get_required_position(std::string_view command) {
    send_commands(fmt::format("{} AFTER 0", command), connect_client().get());
    const Forwarded read = take_request();
    send_reply(read, "-NOPERM\r\n");
    return std::stoull(read.text.substr(read.text.rfind(' ')));
  }

  void restart_all_nodes(Position position) {
    for (FakeNode& node : nodes_) kill_node(node);
    run_for(1s);
    for (FakeNode& node : nodes_) {
      node.report.node_id += 100;
      node.is_listening = true;
    }
    set_primary(0, 2);
    set_position(position);
    run_for(2s);
  }
};

TEST_F(RouterTenantPositionTest, EachReplyRaisesThePositionOfItsTenantsOnly) {
  Position position = 10;
  for (const auto& [commands, reply] : {
           std::pair{"ROW.PUT a:u k v", ":{}\r\n"},
           {"ROW.INCRBY a:u k 1", "*2\r\n:{}\r\n:99\r\n"},
           {"ROW.CAS a:u k ABSENT DEL", "-CONFLICT position={} no\r\n"},
           {"TABLE.CREATE b:u a:u", "-EXISTS position={} no\r\n"},
           {"TABLE.RENAME a:u b:u", ":{}\r\n"},
           {"TABLE.RENAME b:u a:u", ":{}\r\n"},
           {"MULTI\nROW.DEL b:u k\nROW.DEL a:u k\nEXEC", "+OK\r\n+QUEUED\r\n+QUEUED\r\n*2\r\n:{0}\r\n:{0}\r\n"},
           {"ROW.GET a:u k", "-NOTABLE position={} no\r\n"},
           {"ROW.COUNT a:u", "*3\r\n:{}\r\n:1\r\n:0\r\n"},
           {"ROW.MGET 2 b:u k a:u k", "*3\r\n:{}\r\n:1\r\n*0\r\n"},
           {"TABLE.LIST PREFIX a:", "*3\r\n:{}\r\n:1\r\n*0\r\n"},
       }) {
    SCOPED_TRACE(commands);
    complete_request(commands, fmt::format(fmt::runtime(reply), ++position));
    for (const char* read : {"ROW.GET a:t k", "ROW.SCAN a:t", "ROW.MGET 2 c:t k a:t k", "TABLE.LIST",
                             "TABLE.LIST PREFIX a", "TABLE.LIST PREFIX a:", "SNAPSHOT.BEGIN"}) {
      EXPECT_EQ(get_required_position(read), position) << read;
    }
    EXPECT_EQ(get_required_position("ROW.GET c:t k"), 0);
    EXPECT_EQ(get_required_position("TABLE.LIST PREFIX c:"), 0);
  }
}

TEST_F(RouterTenantPositionTest, ConnectionStaysMonotonicAcrossTenants) {
  complete_request("ROW.PUT a:t k v", ":20\r\n");
  send_commands("ROW.GET c:t k AFTER 0");
  EXPECT_EQ(take_request().text, "ROW.GET c:t k AFTER 20");
}

TEST_F(RouterTenantPositionTest, ReplyForManyOrUnknownTenantsRaisesAllPositions) {
  std::string many_tenants = "TABLE.CREATE";
  for (int index = 0; index < 100; ++index) many_tenants += fmt::format(" shop{}:t", index);
  Position position = 10;
  for (const char* command : {many_tenants.c_str(), "IMPORT.COMMIT 1 tables", "TABLE.LIST PREFIX shop"}) {
    complete_request(command, make_row_reply(++position));
    EXPECT_EQ(get_required_position("ROW.GET shop99:t k"), position) << command;
  }
}

TEST_F(RouterTenantPositionTest, TokenCheckRaisesThePositionOfNoTenant) {
  complete_request("TABLE.LIST LIMIT 0 AFTER 11", make_row_reply(11));
  EXPECT_EQ(get_required_position("ROW.GET a:t k"), 0);
}

TEST_F(RouterTenantPositionTest, SnapshotReadRaisesThePositionAndStaysPinned) {
  send_commands("SNAPSHOT.BEGIN");
  const Forwarded begin = take_request();
  send_reply(begin, make_row_reply(11));
  take_replies();
  const auto read_row = [&] {
    send_commands("ROW.SCAN a:t FROM SNAPSHOT SNAPSHOT 11 REV");
    EXPECT_EQ(take_request().text, "ROW.SCAN a:t FROM SNAPSHOT REV");
    send_reply(begin, make_row_reply(11));
    EXPECT_EQ(take_replies(), make_row_reply(11));
  };
  read_row();
  EXPECT_EQ(get_required_position("ROW.GET a:t k"), 11);
  send_commands("ROW.PUT a:t k v", connect_client().get());
  send_reply(take_request(), ":12\r\n");
  read_row();
  EXPECT_EQ(get_required_position("ROW.GET a:t k"), 12);
}

TEST_F(RouterTenantPositionTest, PositionFromAnotherThreadDoesNotFailARead) {
  TenantSet tenants;
  tenants.add_tenant("a");
  process_.trust.delivered_positions.record_position(tenants, 11);
  send_commands("ROW.GET a:t k AFTER 3 WAIT 0");
  send_reply(take_request(), "-BEHIND\r\n");
  EXPECT_THAT(take_replies(), IsEmpty());
  const Forwarded repeat = take_request();
  EXPECT_TRUE(repeat.node->report.is_primary);
  EXPECT_THAT(repeat.text, StartsWith("ROW.GET a:t k AFTER 11 TOKEN 3"));
}

TEST_F(RouterTenantPositionTest, RollbackOfTheStoreLowersThePositions) {
  complete_request("ROW.PUT a:t k v", ":20\r\n");
  restart_all_nodes(15);
  EXPECT_EQ(get_required_position("ROW.GET a:t k"), 15);
  EXPECT_EQ(get_required_position("TABLE.LIST"), 15);
}

TEST_F(RouterTenantPositionTest, ReadThatRequiredAReplacedPositionIsRepeated) {
  for (const char* refusal : {"-BEHIND\r\n", "-DIVERGED\r\n"}) {
    complete_request("ROW.PUT a:t k v", ":20\r\n");
    const std::shared_ptr<Peer> reader = connect_client();
    send_commands("ROW.GET a:t k AFTER 0", reader.get());
    process_.trust.delivered_positions.replace_positions(15, true);
    send_reply(take_request(), refusal);
    const Forwarded repeat = take_request();
    EXPECT_EQ(repeat.text, "ROW.GET a:t k AFTER 15");
    send_reply(repeat, make_row_reply(15));
    EXPECT_EQ(reader->input, make_row_reply(15));
  }
}

// After a rollback, a follower can serve before any report replaces the positions.
TEST_F(RouterTenantPositionTest, ReadWithoutATokenWaitsForTheReplacementOfADivergedPosition) {
  complete_request("ROW.PUT a:t k v", ":20\r\n");
  const auto send_diverged_read = [&](std::string_view command) {
    std::shared_ptr<Peer> reader = connect_client();
    send_commands(command, reader.get());
    send_reply(take_request(), "-DIVERGED\r\n");
    return reader;
  };
  EXPECT_EQ(send_diverged_read("ROW.GET a:t k AFTER 19")->input, "-DIVERGED\r\n");
  EXPECT_THAT(send_diverged_read("ROW.GET a:t k AFTER 0 WAIT 0")->input, StartsWith("-BEHIND "));

  const std::shared_ptr<Peer> reader = send_diverged_read("ROW.COUNT a:t AFTER 0");
  run_for(200ms);
  EXPECT_THAT(reader->input, IsEmpty());
  process_.trust.delivered_positions.replace_positions(1000, false);
  run_for(200ms);
  const Forwarded repeat = take_requests().at(0);
  EXPECT_THAT(repeat.text, StartsWith("ROW.COUNT a:t AFTER 1000"));
  send_reply(repeat, make_row_reply(1000));
  EXPECT_EQ(reader->input, make_row_reply(1000));
}

// Position 20 may be in a gap of the new history, for which a node replies DIVERGED.
TEST_F(RouterTenantPositionTest, RestartOfAllNodesReplacesThePositionsWithAReportedOne) {
  complete_request("ROW.PUT a:t k v", ":20\r\n");
  restart_all_nodes(1000);
  EXPECT_EQ(get_required_position("ROW.GET a:t k"), 1000);
}

}  // namespace
}  // namespace fstore::router
