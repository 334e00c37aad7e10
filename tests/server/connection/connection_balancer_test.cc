// Connections that move between real reader threads.
#include "server/connection/connection_balancer.h"

#include <poll.h>
#include <sys/socket.h>

#include <future>
#include <random>

#include "server/session/session_fixture.h"

namespace fstore {
namespace {

using testing::StartsWith;

constexpr Duration kTimeout = 60s;
constexpr std::string_view kRowReply = "*3\r\n:1\r\n:0\r\n$1\r\n1\r\n";

// Blocks the thread of a loop for its lifetime.
class LoopBlocker {
 public:
  explicit LoopBlocker(EventLoop& loop) {
    std::promise<void> started;
    const std::future<void> start = started.get_future();
    loop.post([started = std::move(started), end = ended_.get_future()]() mutable {
      started.set_value();
      end.wait();
    });
    start.wait();
  }

 private:
  std::promise<void> ended_;
};

void saturate_loop(EventLoop& loop) {
  loop.post([&loop] { saturate_loop(loop); });
}

class ConnectionBalancerTest : public testing::Test {
 public:
  ConnectionBalancerTest() {
    database.create_table("t");
    database.write_row("t", "a", "1");
    database.commit_segment();
    database.apply_log();
    context.info.executor = &control_loop;
    for (EventLoop& loop : loops) loop.start_thread("reader");
    control_loop.post([this] { balance_periodically(); });
    control_loop.start_thread("control");
  }
  ~ConnectionBalancerTest() override {
    control_loop.stop();
    for (EventLoop& loop : loops) loop.stop();
  }

  void balance_periodically() {
    balancer.balance_load(get_current_time());
    control_loop.start_timer(get_current_time() + kBalancingInterval, [this] { balance_periodically(); });
  }

  Socket connect_client() {
    std::array<int, 2> descriptors{};
    FSTORE_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
    balancer.add_connection(client_count++ % loops.size(), Socket(FileDescriptor(descriptors[0])));
    return Socket(FileDescriptor(descriptors[1]));
  }

  static void send_requests(Socket& client, const std::string& requests) {
    FSTORE_CHECK(client.send_bytes(requests + "PING\n").byte_count > requests.size());
  }

  // Returns the replies to one send_requests(), or what has arrived before the end of the stream.
  static std::string receive_replies(Socket& client) {
    constexpr std::string_view kSuffix = "+PONG\r\n";
    std::string text;
    while (!text.ends_with(kSuffix)) {
      pollfd request{client.get_descriptor(), POLLIN, 0};
      FSTORE_CHECK(poll(&request, 1, static_cast<int>(to_milliseconds(kTimeout))) == 1);
      std::array<char, 4096> buffer{};
      const Transfer transfer = client.receive_bytes(buffer);
      if (transfer.byte_count == 0) return text;
      text.append(buffer.data(), transfer.byte_count);
    }
    return text.substr(0, text.size() - kSuffix.size());
  }

  static std::string execute_requests(Socket& client, const std::string& requests) {
    send_requests(client, requests);
    return receive_replies(client);
  }

  [[nodiscard]] uint64_t count_stolen_connections() const {
    return context.counters[0].stolen_connections.get_value() + context.counters[1].stolen_connections.get_value();
  }

  size_t client_count = 0;
  EventLoop control_loop;
  std::array<EventLoop, 2> loops;
  TestDatabase database;
  FakeNode node{database};
  SessionContext context{node};
  ConnectionBalancer balancer{context, loops, control_loop};
};

TEST_F(ConnectionBalancerTest, ServesEstablishedAndNewClientsOfABlockedThread) {
  std::vector<Socket> clients;
  for (int index = 0; index < 40; ++index) execute_requests(clients.emplace_back(connect_client()), "");
  for (EventLoop& loop : loops) {
    const LoopBlocker blocker(loop);
    for (int index = 0; index < 4; ++index) clients.push_back(connect_client());
    for (Socket& client : clients) send_requests(client, "ROW.GET t a AFTER 0\n");
    for (Socket& client : clients) EXPECT_EQ(receive_replies(client), kRowReply);
  }
  EXPECT_GE(count_stolen_connections(), 40);
}

TEST_F(ConnectionBalancerTest, MovedSessionKeepsItsState) {
  Socket client = connect_client();
  std::optional<LoopBlocker> blocker(std::in_place, loops[0]);
  execute_requests(client, "HELLO 3 SETNAME shop\nROW.GET t a AFTER 0\n");
  const std::string client_id = execute_requests(client, "CLIENT ID\n");
  blocker.emplace(loops[1]);
  // The node has no proof of freshness, so a session's first read would be refused.
  EXPECT_EQ(execute_requests(client, "CLIENT ID\nCLIENT GETNAME\nROW.GET t absent\n"),
            client_id + "$4\r\nshop\r\n*3\r\n:1\r\n:0\r\n_\r\n");
}

TEST_F(ConnectionBalancerTest, MovedSessionNeverGoesBackward) {
  Socket client = connect_client();
  std::optional<LoopBlocker> blocker(std::in_place, loops[0]);
  send_requests(client, "ROW.DEL t a\n");
  for (bool is_committed = false; !is_committed;) {
    const LoopBlocker writer_blocker(loops[1]);
    is_committed = !node.writes.empty();
    if (is_committed) node.writes[0].promise.set_value({.position = 2});
  }
  EXPECT_EQ(receive_replies(client), ":2\r\n");
  blocker.emplace(loops[1]);
  EXPECT_THAT(execute_requests(client, "ROW.GET t a AFTER 0 WAIT 0\n"), StartsWith("-BEHIND "));
}

TEST_F(ConnectionBalancerTest, SessionStaysDuringATransactionOrAnIncompleteRequest) {
  for (const auto& [first_part, second_part, expected] :
       {std::array<std::string, 3>{"PING\nMULTI\n", "DISCARD\n", "+OK\r\n+OK\r\n"},
        {"PING\nROW.GET t", " a AFTER 0\n", std::string(kRowReply)}}) {
    Socket client = connect_client();
    {
      std::optional<LoopBlocker> blocker(std::in_place, loops[0]);
      client.send_bytes(first_part);
      std::array<char, 7> pong{};
      while (client.receive_bytes(pong).byte_count == 0) std::this_thread::sleep_for(1ms);
      blocker.emplace(loops[1]);
      send_requests(client, second_part);
      std::this_thread::sleep_for(5 * kBalancingInterval);
    }
    EXPECT_EQ(receive_replies(client), expected);
  }
}

// Each client always has a read that waits, as on a thread that is overloaded.
TEST_F(ConnectionBalancerTest, ConnectionsThatAreNeverIdleLeaveASaturatedThread) {
  std::vector<Socket> clients;
  Position position = 1;
  const auto send_reads = [&] {
    const std::string request = fmt::format("ROW.GET t a AFTER {} WAIT 60000\n", ++position);
    for (Socket& client : clients) client.send_bytes(request);
    for (int poll_count = 0; poll_count < 3; ++poll_count) const LoopBlocker blocker(loops[0]);
  };
  {
    const LoopBlocker blocker(loops[1]);
    while (clients.size() < 8) execute_requests(clients.emplace_back(connect_client()), "");
    send_reads();
  }
  const Counter& moved_connections = context.counters[1].moved_connections;
  const uint64_t initial_count = moved_connections.get_value();
  saturate_loop(loops[0]);
  for (const TimePoint deadline = BootClock::now() + kTimeout; moved_connections.get_value() == initial_count;) {
    ASSERT_LT(BootClock::now(), deadline);
    send_reads();
    database.write_row("t", "a", "1");
    database.commit_segment();
    database.apply_log();
    std::array<char, 4096> replies{};
    for (Socket& client : clients) client.receive_bytes(replies);
  }
}

// Each client's pipeline needs 500 positions, of which the test provides the last only after a move.
TEST_F(ConnectionBalancerTest, BacklogsLeaveASaturatedThreadAndAreAnsweredInOrder) {
  constexpr Position kLastPosition = 500;
  std::string requests;
  for (Position position = 2; position <= kLastPosition; ++position)
    requests += fmt::format("ROW.GET t a AFTER {0} WAIT 600000\nECHO <{0}>\n", position);
  std::vector<Socket> clients;
  {
    const LoopBlocker blocker(loops[1]);
    while (clients.size() < 8) execute_requests(clients.emplace_back(connect_client()), "");
    for (Socket& client : clients) send_requests(client, requests);
    for (int poll_count = 0; poll_count < 3; ++poll_count) const LoopBlocker reader_blocker(loops[0]);
  }
  const Counter& moved_connections = context.counters[1].moved_connections;
  const uint64_t initial_count = moved_connections.get_value();
  saturate_loop(loops[0]);
  std::vector<std::future<std::string>> replies;
  replies.reserve(clients.size());
  for (Socket& client : clients) replies.push_back(std::async(std::launch::async, receive_replies, std::ref(client)));
  for (Position position = 2; position <= kLastPosition; ++position) {
    const bool has_moved = moved_connections.get_value() > initial_count;
    EXPECT_TRUE(has_moved || position < kLastPosition);
    if (!has_moved) std::this_thread::sleep_for(kBalancingInterval / 2);
    database.write_row("t", "a", "1");
    database.commit_segment();
    database.apply_log();
  }
  for (std::future<std::string>& reply : replies) {
    const std::string text = reply.get();
    EXPECT_EQ(std::ranges::count(text, '*'), kLastPosition - 1);
    EXPECT_EQ(std::ranges::count(text, '<'), kLastPosition - 1);
    size_t offset = 0;
    for (Position position = 2; position <= kLastPosition; ++position) {
      offset = text.find(fmt::format("<{}>", position), offset);
      ASSERT_NE(offset, std::string::npos);
    }
  }
}

TEST_F(ConnectionBalancerTest, AnswersInOrderAndDrainsWhileThreadsStallAtRandom) {
  std::mt19937 random(1);
  std::vector<Socket> clients;
  while (clients.size() < 30) clients.push_back(connect_client());
  const auto stall_loop = [&] {
    loops[random() % 2].post([duration = random() % 2000 * 1us] { std::this_thread::sleep_for(duration); });
  };
  for (int round = 0; round < 300; ++round) {
    stall_loop();
    for (Socket& client : clients) send_requests(client, fmt::format("ECHO {:03}\nROW.GET t a AFTER 0\n", round));
    for (Socket& client : clients)
      ASSERT_EQ(receive_replies(client), fmt::format("$3\r\n{:03}\r\n{}", round, kRowReply));
    clients[random() % clients.size()] = connect_client();  // Descriptor numbers are reused.
  }
  EXPECT_GT(count_stolen_connections(), 0);
  stall_loop();
  for (Socket& client : clients) client.send_bytes("ECHO x\n");
  balancer.drain_connections();
  for (Socket& client : clients) receive_replies(client);
  const TimePoint deadline = BootClock::now() + kTimeout;
  while (balancer.get_connection_count() + context.session_count > 0) {
    ASSERT_LT(BootClock::now(), deadline);
    std::this_thread::sleep_for(1ms);
  }
}

class MigrationBudgetTest : public testing::Test {
 public:
  // Returns the indexes of the connections that move after each has sent `byte_counts` in an interval.
  std::vector<size_t> select_connections(const std::vector<size_t>& byte_counts, double share, int delay_count = 0) {
    std::vector<MigrationBudget::Work> works(byte_counts.size());
    budget.advance_time(time += 10 * kBalancingInterval);
    for (size_t index = 0; index < works.size(); ++index) budget.record_transfer(works[index], 0, byte_counts[index]);
    budget.advance_time(time += kBalancingInterval);
    budget.set_share(share, false);
    budget.advance_time(time += delay_count * kBalancingInterval);
    std::vector<size_t> indexes;
    for (size_t index = 0; index < works.size(); ++index) {
      budget.record_transfer(works[index], 0, 1);
      if (budget.try_charge_connection(works[index])) indexes.push_back(index);
    }
    return indexes;
  }

  MigrationBudget budget;
  TimePoint time;
};

TEST_F(MigrationBudgetTest, SelectsTheShareOfTheWork) {
  EXPECT_THAT(select_connections(std::vector<size_t>(10, 100), 0.35), testing::ElementsAre(0, 1, 2));
}

TEST_F(MigrationBudgetTest, KeepsAConnectionThatExceedsTheShare) {
  EXPECT_THAT(select_connections({1000}, 0.6), testing::IsEmpty());
  EXPECT_THAT(select_connections({1000, 10, 10}, 0.6), testing::ElementsAre(1, 2));
}

TEST_F(MigrationBudgetTest, Expires) { EXPECT_THAT(select_connections({100, 100}, 0.6, 2), testing::IsEmpty()); }

}  // namespace
}  // namespace fstore
