#include "router/session/router_fixture.h"

namespace fstore::router {
namespace {

using testing::IsEmpty;
using testing::StartsWith;

class RouterLoginTest : public RouterTest {
 protected:
  RouterLoginTest() {
    passwords_ = {{"acme", "one"}, {"globex", "two"}};
    options_.requires_login = true;
    start_router();
  }

  // Returns the user of the connection that the read has used.
  std::string read_row(Peer& client) {
    send_commands("ROW.GET t k", &client);
    const Forwarded read = take_request();
    send_reply(read, make_row_reply(10));
    return read.connection->user;
  }
};

TEST_F(RouterLoginTest, RequestsRunAsTheirOwnUser) {
  const std::shared_ptr<Peer> other_client = connect_client();
  send_commands("AUTH acme one");
  send_commands("AUTH globex two", other_client.get());
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(read_row(*client_), "acme");
    EXPECT_EQ(read_row(*other_client), "globex");
  }
  send_commands("AUTH globex wrong");
  EXPECT_EQ(read_row(*client_), "acme");
  send_commands("AUTH globex two");
  EXPECT_EQ(read_row(*client_), "globex");
}

TEST_F(RouterLoginTest, NodeVerifiesEveryLogin) {
  send_commands("AUTH acme one");
  read_row(*client_);
  passwords_["acme"] = "changed";
  client_ = connect_client();
  send_commands("AUTH acme one\nROW.GET t k");
  EXPECT_EQ(take_replies(), fmt::format("-WRONGPASS\r\n{}", kNoAuthReply));
  EXPECT_THAT(take_requests(), IsEmpty());
}

TEST_F(RouterLoginTest, ChangedPasswordEndsTheLogin) {
  send_commands("AUTH acme one");
  passwords_["acme"] = "changed";
  send_commands("ROW.PUT t k v");
  const size_t login_count = nodes_[0].login_count;
  send_commands("ROW.PUT t k v\nPING");
  EXPECT_EQ(take_replies(), fmt::format("+OK\r\n{0}{0}{0}", kNoAuthReply));
  EXPECT_EQ(nodes_[0].login_count, login_count);
}

TEST_F(RouterLoginTest, PooledConnectionThatWasLoggedOutDoesNotFailANewLogin) {
  for (const bool is_logged_out : {false, true}) {
    client_ = connect_client();
    send_commands("AUTH acme one\nROW.PUT t k v");
    if (is_logged_out) send_reply(take_request(), kNoAuthReply);
    send_reply(take_request(), ":11\r\n");
    EXPECT_EQ(take_replies(), "+OK\r\n:11\r\n");
    run_for(1s);
  }
}

TEST_F(RouterLoginTest, AnonymousClientIsLimitedInTimeAndInput) {
  const std::shared_ptr<Peer> idle_client = connect_client();
  send_commands("AUTH acme " + std::string(20'000, 'x'));
  EXPECT_THAT(take_replies(), StartsWith("-NOAUTH"));
  EXPECT_FALSE(client_->is_open());
  run_for(options_.auth_timeout);
  EXPECT_FALSE(idle_client->is_open());
}

TEST_F(RouterLoginTest, RevokedPasswordCannotListOrKillClients) {
  for (const char* command : {"CLIENT LIST", "CLIENT KILL USER acme"}) {
    passwords_["acme"] = "one";
    send_commands(fmt::format("AUTH acme one\n{}", command));
    EXPECT_THAT(take_replies(), testing::MatchesRegex("\\+OK\r\n[$:].*"));
    passwords_["acme"] = "changed";
    send_commands(command);
    EXPECT_EQ(take_replies(), kNoAuthReply);
  }
}

TEST_F(RouterLoginTest, OneOutdatedUsersFileEndsNoLogin) {
  for (const size_t index : {1, 2}) {
    nodes_[index].rejects_logins = true;
    client_ = connect_client();
    send_commands("AUTH acme one");
    EXPECT_EQ(take_replies(), "+OK\r\n");
    for (int count = 0; count < 100; ++count) ASSERT_EQ(read_row(*client_), "acme");
    nodes_[index].rejects_logins = false;
    run_for(2min);
  }
}

TEST_F(RouterLoginTest, RejectedLoginIsRepeatedAfterAnAttemptOnAPausedNode) {
  for (const auto& [paused_index, outdated_index] : {std::pair<size_t, size_t>{1, 2}, {2, 1}}) {
    nodes_[paused_index].is_paused = nodes_[outdated_index].rejects_logins = true;
    std::array<std::shared_ptr<Peer>, 16> clients;
    for (std::shared_ptr<Peer>& client : clients) {
      client = connect_client();
      const std::string user = fmt::format("user{}", passwords_.size());
      passwords_[user] = "one";
      send_commands(fmt::format("AUTH {} one", user), client.get());
    }
    run_for(2s);
    for (const std::shared_ptr<Peer>& client : clients) {
      client_ = client;
      EXPECT_EQ(take_replies(), "+OK\r\n");
    }
    nodes_[paused_index].is_paused = nodes_[outdated_index].rejects_logins = false;
    run_for(2min);
  }
}

TEST_F(RouterLoginTest, EveryNodeVerifiesALoginBeforeItsFirstRequest) {
  send_commands("AUTH acme one");
  run_for(200ms);
  for (const FakeNode& node : nodes_) EXPECT_GT(node.login_count, 0);
}

TEST_F(RouterLoginTest, RevocationLogsOutAnIdleClientUnlessThePasswordStillWorks) {
  send_commands("AUTH acme one");
  for (const std::string password : {"one", "changed"}) {
    run_for(200ms);
    change_password("acme", password);
    run_for(200ms);
    EXPECT_EQ(process_.clients.list_clients().front()->get_identity().user, password == "one" ? "acme" : "");
  }
  send_commands("ROW.GET t k");
  EXPECT_EQ(take_replies(), fmt::format("+OK\r\n{}", kNoAuthReply));
}

TEST_F(RouterLoginTest, NumberOfLinksIsIndependentOfClientsAndUsers) {
  std::vector<std::shared_ptr<Peer>> clients;
  for (int index = 0; index < 500; ++index) {
    passwords_[std::to_string(index)] = "one";
    send_commands(fmt::format("AUTH {} one\nROW.GET t{} k", index, index),
                  clients.emplace_back(connect_client()).get());
  }
  run_for(200ms);
  EXPECT_GE(take_requests().size(), clients.size());
  for (const FakeNode& node : nodes_) EXPECT_EQ(list_links(node).size(), node.report.reader_count);
}

class RouterIdentityTest : public RouterTest {
 protected:
  // A promoted copy of the database takes the address of `node`.
  static void replace_with_copy(FakeNode& node) {
    node.report.node_id = node.report.primary_id = 999;
    node.report.is_primary = true;
    node.report.term = 7;
    node.report.members.clear();
    node.primary_address = node.address;
    node.is_listening = true;
  }

  void restart_node(FakeNode& node) {
    kill_node(node);
    run_for(200ms);
    node.report.node_id += 100;
    node.report.primary_id = 0;
    node.report.members.clear();
    node.is_listening = true;
  }

  [[nodiscard]] ptrdiff_t count_usable_nodes() const {
    return std::ranges::count_if(get_context().directory.get_backends(), &Backend::is_usable);
  }
};

TEST_F(RouterIdentityTest, UsesTheDatabaseOfMostSeedsAndRefusesATie) {
  replace_with_copy(nodes_[0]);
  nodes_[0].report.database_id = "other";
  nodes_[2].is_listening = false;
  start_router();
  EXPECT_EQ(count_usable_nodes(), 0);
  nodes_[2].is_listening = true;
  run_for(1s);
  EXPECT_EQ(count_usable_nodes(), 2);
  EXPECT_EQ(get_context().directory.get_database_id(), "shop");
}

TEST_F(RouterIdentityTest, DropsAnUnlinkedFollowerOnceAPrimaryIsKnown) {
  nodes_[0].is_listening = false;
  nodes_[1].report.primary_id = nodes_[2].report.primary_id = 0;
  start_router();
  EXPECT_EQ(count_usable_nodes(), 2);
  nodes_[1].report.primary_id = nodes_[0].report.node_id;
  run_for(200ms);
  EXPECT_EQ(count_usable_nodes(), 1);
  EXPECT_TRUE(get_context().directory.get_backends()[1]->is_usable());
}

TEST_F(RouterIdentityTest, LinksFollowersThroughAnUnreachablePrimary) {
  nodes_[0].is_paused = true;
  start_router();
  EXPECT_EQ(count_usable_nodes(), 2);
}

TEST_F(RouterIdentityTest, NodeThatServesNoReadsDoesNotBlockARestartedSeed) {
  nodes_[2].report.is_serving = false;
  start_router();
  kill_node(nodes_[0]);
  restart_node(nodes_[1]);
  run_for(200ms);
  send_commands("ROW.GET t k");
  run_for(1s);
  send_reply(take_request(), make_row_reply(10));
  EXPECT_EQ(take_replies(), make_row_reply(10));
}

TEST_F(RouterIdentityTest, OnlyAFollowerWithTheStoreBlocksARestartedPrimary) {
  start_router();
  kill_node(nodes_[2]);
  kill_node(nodes_[0]);
  replace_with_copy(nodes_[0]);
  run_for(1min);
  EXPECT_EQ(get_context().directory.get_primary(), nullptr);
  for (int seconds = 1; seconds <= 31; ++seconds) {
    nodes_[1].report.staleness = seconds * 1s;
    run_for(1s);
  }
  EXPECT_NE(get_context().directory.get_primary(), nullptr);
  EXPECT_EQ(count_usable_nodes(), 1);
}

TEST_F(RouterIdentityTest, TrustsThePrimaryWhoseClaimAFollowerHasRead) {
  start_router();
  kill_node(nodes_[0]);
  replace_with_copy(nodes_[0]);
  nodes_[0].report.claim_id = 1;
  nodes_[1].report.primary_id = 0;
  for (const uint64_t claim_id : {2, 1}) {
    nodes_[1].report.term = ++nodes_[0].report.term;
    nodes_[1].report.claim_id = claim_id;
    run_for(1s);
    EXPECT_EQ(count_usable_nodes(), claim_id == 1 ? 3 : 2);
  }
}

TEST_F(RouterIdentityTest, ClaimInTheRootOfADuplicateLinksNoPrimary) {
  kill_node(nodes_[0]);
  kill_node(nodes_[2]);
  nodes_[0].report.members.clear();
  nodes_[1].report.primary_id = 0;
  nodes_[0].report.claim_id = nodes_[1].report.claim_id = 1;
  start_router();
  nodes_[0].is_listening = true;
  run_for(1s);
  EXPECT_EQ(count_usable_nodes(), 1);
}

TEST_F(RouterIdentityTest, WithoutSeedsTrustStartsOnlyAtAnAddressWithItsFormerStore) {
  options_.routing.seed_addresses = {nodes_[1].address};
  nodes_[0].report.store_id = 1;
  start_router();
  for (FakeNode& node : nodes_) kill_node(node);
  replace_with_copy(nodes_[0]);
  for (const uint64_t store_id : {0, 2, 1}) {
    nodes_[0].report.store_id = store_id;
    run_for(1min);
    EXPECT_EQ(count_usable_nodes(), store_id == 1 ? 1 : 0);
  }
}

TEST_F(RouterIdentityTest, PositionInRoleSurvivesARestartOfAllNodes) {
  start_router();
  send_commands("ROLE");
  const std::string reply = take_replies();
  for (FakeNode& node : nodes_) restart_node(node);
  set_position(0);
  for (FakeNode& node : nodes_) restart_node(node);
  run_for(1s);
  client_ = connect_client();
  send_commands("ROLE");
  EXPECT_EQ(take_replies(), reply);
}

TEST_F(RouterIdentityTest, FindsAllNodesThroughOneFollower) {
  options_.routing.seed_addresses = {nodes_[2].address};
  start_router();
  EXPECT_EQ(std::ranges::count_if(get_context().directory.get_backends(), &Backend::is_healthy), 3);
}

TEST_F(RouterIdentityTest, AcceptsASuccessorOnlyFromAVerifiedNode) {
  start_router();
  kill_node(nodes_[0]);
  replace_with_copy(nodes_[0]);
  send_commands("ROW.PUT t k v");
  run_for(2s);
  EXPECT_THAT(take_requests(), IsEmpty());
  const NodeReport copy_report = nodes_[0].report;
  nodes_[0].report.node_id = 0;
  set_primary(1, 2);
  nodes_[0].report = copy_report;
  run_for(30ms);
  EXPECT_EQ(take_request().node, &nodes_[1]);
}

TEST_F(RouterIdentityTest, ChecksTheNodeIdOnEveryConnection) {
  start_router();
  replace_with_copy(nodes_[0]);  // Before the next probe.
  for (Peer* link : list_links(nodes_[0])) link->close_output();
  run_for(0s);
  send_commands("ROW.PUT t k v");
  run_for(4s);
  EXPECT_THAT(take_requests(), IsEmpty());
  EXPECT_THAT(take_replies(), StartsWith("-UNAVAILABLE"));
}

TEST_F(RouterIdentityTest, NodeWithoutLinksGetsNoRequests) {
  nodes_[1].report.reader_count = 0;
  start_router();
  send_commands("INFO nodes");
  EXPECT_THAT(take_replies(), testing::HasSubstr("node1:state=outdated"));
  EXPECT_EQ(count_usable_nodes(), 2);
}

TEST_F(RouterIdentityTest, SilentVerifiedNodeDelaysTrustInASeed) {
  start_router();
  kill_node(nodes_[0]);
  kill_node(nodes_[1]);
  nodes_[2].is_paused = true;
  replace_with_copy(nodes_[0]);
  run_for(29s);
  EXPECT_EQ(get_context().directory.get_primary(), nullptr);
  run_for(2s);
  EXPECT_NE(get_context().directory.get_primary(), nullptr);
  // It never uses both databases.
  resume_node(nodes_[2]);
  run_for(5s);
  EXPECT_EQ(std::ranges::count_if(get_context().directory.get_backends(), &Backend::is_usable), 1);
}

TEST_F(RouterIdentityTest, FollowsARestartOfAllNodesButNotAnotherDatabase) {
  start_router();
  for (const std::string database_id : {"other", "shop"}) {
    for (FakeNode& node : nodes_) {
      kill_node(node);
      node.report.node_id += 100;
      node.report.database_id = database_id;
      node.is_listening = true;
    }
    set_primary(0, 2);
    run_for(1s);
    EXPECT_EQ(std::ranges::count_if(get_context().directory.get_backends(), &Backend::is_usable),
              database_id == "shop" ? 3 : 0);
  }
}

TEST_F(RouterIdentityTest, ForgetsAnAddressThatNoNodeNames) {
  options_.routing.seed_addresses = {nodes_[0].address};
  start_router();
  kill_node(nodes_[2]);
  nodes_[0].report.members.pop_back();
  run_for(3min);
  EXPECT_EQ(get_context().directory.get_backends().size(), 2);
  read_first_row();
}

}  // namespace
}  // namespace fstore::router
