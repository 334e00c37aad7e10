// The socket layer, on one event loop that the test thread runs.
#include "server/connection/server.h"

#include <netinet/in.h>

#include "runtime/base/address.h"
#include "server/connection/socket_transport.h"
#include "server/session/session_fixture.h"

namespace fstore {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

constexpr Duration kTimeout = 60s;

class ServerTest : public testing::Test {
 public:
  ServerTest() {
    database.create_table("t");
    database.write_row("t", "big", std::string(8 * kMiB, 'v'));
    database.commit_segment();
    database.apply_log();
  }

  void start_server(const ServerOptions& options = {}) {
    FileDescriptor listener = listen_on_address("127.0.0.1:0").value();
    sockaddr_in bound{};
    socklen_t length = sizeof bound;
    ASSERT_EQ(getsockname(listener.get(), reinterpret_cast<sockaddr*>(&bound), &length), 0);
    address = fmt::format("127.0.0.1:{}", ntohs(bound.sin_port));
    server.emplace(node, std::move(listener), loop, std::span(&loop, 1), options);
    server->get_context().info.executor = &loop;
  }

  void run_scenario(Task<> scenario) {
    TaskGroup tasks;
    loop.post([&] { tasks.spawn(stop_loop_after(std::move(scenario))); });
    loop.run();
  }

  Task<> stop_loop_after(Task<> scenario) {
    co_await scenario;
    loop.stop();
  }

  Task<Socket> connect_and_send(std::string_view requests) const {
    Socket socket(start_connecting(resolve_address(address).value()).value());
    while (!requests.empty()) {
      const Socket::Transfer transfer = socket.send_bytes(requests);
      if (transfer.is_failed()) break;
      requests.remove_prefix(transfer.byte_count);
      co_await sleep_for(1ms);
    }
    co_return socket;
  }

  // Receives until `suffix` or the end of the stream.
  static Task<std::string> receive_text(Socket& socket, std::string_view suffix = "end of stream") {
    std::string text;
    std::vector<char> buffer(kMiB);
    for (const TimePoint deadline = get_current_time() + kTimeout; !text.ends_with(suffix);) {
      const Socket::Transfer transfer = socket.receive_bytes(buffer);
      if (transfer.is_end_of_stream || transfer.is_failed()) break;
      FSTORE_CHECK(get_current_time() < deadline);
      text.append(buffer.data(), transfer.byte_count);
      if (transfer.byte_count == 0) co_await sleep_for(1ms);
    }
    co_return text;
  }

  Task<std::string> execute_requests(std::string_view requests) const {
    Socket socket = co_await connect_and_send(requests);
    socket.close_output();
    co_return co_await receive_text(socket);
  }

  EventLoop loop;
  TestDatabase database;
  FakeNode node{database};
  std::string address;
  std::optional<Server> server;
};

Task<> check_half_close(ServerTest& test) {
  const std::string replies = co_await test.execute_requests("ROW.GET t big AFTER 0\nROW.GET t big\nPING\n");
  const std::string reply = "*3\r\n:1\r\n:0\r\n$8388608\r\n" + std::string(8 * kMiB, 'v') + "\r\n";
  EXPECT_TRUE(replies == reply + reply + "+PONG\r\n");
}

TEST_F(ServerTest, SendsLargeRepliesToAHalfClosedClient) {
  start_server();
  run_scenario(check_half_close(*this));
}

// All requests are sent before the server runs again, so its rounds are full.
Task<> check_simultaneous_requests(ServerTest& test) {
  constexpr int kConnectionCount = 40;
  for (int index = 0; index < kConnectionCount; ++index) {
    test.database.write_row("t", fmt::format("k{:02}", index), fmt::format("v{:02}", index));
  }
  test.database.commit_segment();
  test.database.apply_log();
  std::vector<Socket> sockets;
  for (int index = 0; index < kConnectionCount; ++index) {
    sockets.push_back(co_await test.connect_and_send("ROW.GET t absent AFTER 0\n"));
    co_await test.receive_text(sockets.back(), "$-1\r\n");
  }
  std::vector<std::string> expected_replies;
  for (int index = 0; Socket & socket : sockets) {
    std::string requests;
    std::string& replies = expected_replies.emplace_back();
    for (int count = 0; count < (index % 10 == 9 ? 100 : 1 + index % 2); ++count) {
      requests += fmt::format("*3\r\n$7\r\nROW.GET\r\n$1\r\nt\r\n$3\r\nk{:02}\r\n", index);
      replies += fmt::format("*3\r\n:2\r\n:0\r\n$3\r\nv{:02}\r\n", index);
    }
    // A session that ends receives once more, while the requests of others are still in the round.
    requests += index++ % 3 == 0 ? "QUIT\n" : "SELECT 0\n";
    replies += "+OK\r\n";
    EXPECT_EQ(socket.send_bytes(requests).byte_count, requests.size());
  }
  for (size_t index = 0; index < sockets.size(); ++index) {
    EXPECT_EQ(co_await test.receive_text(sockets[index], "+OK\r\n"), expected_replies[index]);
  }
}

TEST_F(ServerTest, AnswersEachOfManySimultaneousConnections) {
  start_server();
  run_scenario(check_simultaneous_requests(*this));
}

Task<> check_connection_limit(ServerTest& test) {
  Socket first = co_await test.connect_and_send("PING\n");
  EXPECT_EQ(co_await test.receive_text(first, "\n"), "+PONG\r\n");
  Socket second = co_await test.connect_and_send("");
  EXPECT_EQ(co_await test.receive_text(second), "-ERR max number of clients reached\r\n");
  first.close_output();
  co_await test.receive_text(first);
  EXPECT_EQ(co_await test.execute_requests("PING\n"), "+PONG\r\n");
}

TEST_F(ServerTest, LimitsConnections) {
  start_server({.max_connection_count = 1});
  run_scenario(check_connection_limit(*this));
}

Task<> check_eviction(ServerTest& test) {
  Socket idle = co_await test.connect_and_send("");
  const Socket stalled = co_await test.connect_and_send("ROW.GET t big AFTER 0\nROW.GET t big\nROW.GET t big\n");
  const Socket incomplete = co_await test.connect_and_send("*1\r\n$9000000\r\n" + std::string(kMiB, 'x'));
  std::string info;
  for (const TimePoint deadline = get_current_time() + kTimeout;
       info.find("clients_evicted_total:2") == std::string::npos && get_current_time() < deadline;) {
    info = co_await test.execute_requests("INFO\n");
    co_await sleep_for(10ms);
  }
  EXPECT_THAT(info, HasSubstr("clients_evicted_total:2"));
  idle.send_bytes("PING\n");
  EXPECT_EQ(co_await test.receive_text(idle, "\n"), "+PONG\r\n");
}

TEST_F(ServerTest, EvictsOnlyTheHoldersOfBuffers) {
  node.client_memory.emplace(128 * kKiB);
  start_server();
  run_scenario(check_eviction(*this));
}

Task<> check_drain(ServerTest& test) {
  Socket socket = co_await test.connect_and_send("ROW.DEL t a\n");
  while (test.node.writes.empty()) co_await sleep_for(1ms);
  TaskGroup tasks;
  tasks.spawn(test.server->drain(get_current_time() + kTimeout));
  co_await sleep_for(10ms);
  test.node.writes[0].promise.set_value({.position = 2});
  EXPECT_EQ(co_await test.receive_text(socket), ":2\r\n");
  co_await tasks.join();
}

TEST_F(ServerTest, DrainDeliversPendingReplies) {
  start_server();
  run_scenario(check_drain(*this));
}

Task<> check_replication_channel(ServerTest& test) {
  SocketTransport transport;
  const std::unique_ptr<Channel> follower =
      (co_await transport.connect(test.address, ChannelKind::kLog, get_current_time() + kTimeout)).value();
  while (!test.node.subscriber) co_await sleep_for(1ms);
  Channel& primary = *test.node.subscriber;

  const std::vector<std::string> messages = {"first", "", std::string(20 * kMiB, 'm'), "last"};
  for (const std::string& message : messages) primary.send_message(share_bytes(message));
  EXPECT_GT(primary.get_unsent_bytes(), 0);
  for (const std::string& message : messages)
    EXPECT_TRUE(*(co_await follower->receive_message(kTimeout)).value() == message);
  EXPECT_EQ(primary.get_unsent_bytes(), 0);
  EXPECT_FALSE(co_await follower->receive_message(1ms));

  follower->send_message(share_bytes("probe"));
  follower->send_message(share_bytes(std::string(kMiB, 'x')));
  EXPECT_EQ(*(co_await primary.receive_message(kTimeout)).value(), "probe");
  EXPECT_THAT((co_await primary.receive_message(kTimeout)).error().message, HasSubstr("exceeds the limit"));
  test.node.subscriber.reset();
  EXPECT_THAT((co_await follower->receive_message(kTimeout)).error().message, testing::Not(HasSubstr("timeout")));

  co_await test.server->drain(get_current_time() + kTimeout);
  EXPECT_THAT(
      (co_await transport.connect(test.address, ChannelKind::kLog, get_current_time() + kTimeout)).error().message,
      EndsWith("cannot connect: Connection refused"));
}

TEST_F(ServerTest, ReplicateTurnsTheConnectionIntoAChannel) {
  start_server();
  run_scenario(check_replication_channel(*this));
}

}  // namespace
}  // namespace fstore
