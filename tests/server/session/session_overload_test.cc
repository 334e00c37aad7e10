// Many sessions in front of a store that serves 1,000 requests a second.
#include <map>

#include "server/session/session_fixture.h"

namespace fstore {
namespace {

class SessionOverload : public SessionTest {
 public:
  struct Counts {
    int served_count = 0;
    int refused_count = 0;
    Duration max_latency{};
    Duration max_refusal_latency{};
  };

  // Each of its gets needs another page.
  class Client {
   public:
    Client(SessionOverload& test, std::string table) : test_(test), table_(std::move(table)) {}

    void send_gets(int count) {
      std::string bytes;
      for (; count > 0; --count) {
        bytes += fmt::format("ROW.GET {} {:05} AFTER 0\r\n", table_, test_.next_keys[table_]++);
        send_times_.push_back(test_.get_time());
      }
      session_.receive_bytes(bytes);
      receive_replies();
    }
    [[nodiscard]] bool is_idle() const { return send_times_.empty(); }

   private:
    // A reply starts with the only '*' or '-' that it has.
    void receive_replies() {
      for (std::string_view bytes; !(bytes = session_.get_output()).empty(); session_.consume_output(bytes.size())) {
        for (const char byte : bytes) {
          if (byte != '*' && byte != '-') continue;
          Counts& totals = test_.counts[table_];
          ++(byte == '*' ? totals.served_count : totals.refused_count);
          const Duration latency = test_.get_time() - send_times_.front();
          totals.max_latency = std::max(totals.max_latency, latency);
          if (byte == '-') totals.max_refusal_latency = std::max(totals.max_refusal_latency, latency);
          send_times_.pop_front();
        }
      }
    }

    SessionOverload& test_;
    std::string table_;
    std::deque<TimePoint> send_times_;
    Session session_{*test_.worker, [this] { receive_replies(); }};
  };

  SessionOverload() {
    for (const auto& [table, row_count] : {std::pair("flood", 30'000), std::pair("other", 1000)}) {
      database.create_table(table);
      for (int key = 0; key < row_count; ++key)
        database.write_row(table, fmt::format("{:05}", key), std::string(300, 'v'));
    }
    create_cold_rows(0);
    database.pages.store.set_latency(4ms);
    database.pages.fetcher.limit_read_requests(4);
    while (flood_clients.size() < 30) flood_clients.emplace_back(*this, "flood");
    run_for(1min);
  }

  // The other tenant sends a get whenever it has none outstanding, up to 100 a second.
  void run_open_loop(Duration duration, Duration flood_interval) {
    counts.clear();
    for (Duration elapsed{}; elapsed < duration; elapsed += flood_interval) {
      flood_clients[next_client_index++ % flood_clients.size()].send_gets(1);
      if (elapsed % 10ms < flood_interval && other_client.is_idle()) other_client.send_gets(1);
      run_for(flood_interval);
    }
  }

  std::map<std::string, int> next_keys;
  std::map<std::string, Counts> counts;
  size_t next_client_index = 0;
  std::deque<Client> flood_clients;
  Client other_client{*this, "other"};
};

TEST_F(SessionOverload, AFloodIsRefusedQuicklyWhileTheStoreStaysBusy) {
  run_open_loop(5s, 333us);
  EXPECT_EQ(counts["other"].refused_count, 0);
  const uint64_t request_count = database.pages.store.get_traffic().request_count;
  run_open_loop(3s, 333us);
  EXPECT_GT(database.pages.store.get_traffic().request_count - request_count, 2900);
  EXPECT_GT(counts["flood"].served_count, 1800);
  EXPECT_GT(counts["flood"].refused_count, 6000);
  EXPECT_LE(counts["flood"].max_refusal_latency, 100ms);
  EXPECT_LE(counts["flood"].max_latency, 110ms);  // An admitted read queues once per level of its tree.
  EXPECT_EQ(counts["other"].refused_count, 0);
  EXPECT_LE(counts["other"].max_latency, 30ms);

  run_open_loop(200ms, 4ms);
  run_open_loop(1s, 4ms);
  EXPECT_EQ(counts["flood"].refused_count, 0);
}

TEST_F(SessionOverload, OverloadKeepsNineTenthsOfTheCapacityAndEndsWithTheLoad) {
  for (Client& client : flood_clients) client.send_gets(200);
  run_for(2s);
  counts.clear();
  run_for(4s);
  const int capacity_per_s = counts["flood"].served_count / 4;
  run_for(1min);
  const auto run_at_percent = [&](int percent, Duration duration) {
    run_open_loop(duration, Duration(1s) * 100 / percent / capacity_per_s);
  };

  run_at_percent(150, 10s);
  EXPECT_GT(counts["flood"].refused_count, 0);
  EXPECT_GE(counts["flood"].served_count + counts["other"].served_count, 10 * capacity_per_s * 9 / 10);
  run_at_percent(70, 5s);
  run_at_percent(70, 5s);
  EXPECT_EQ(counts["flood"].refused_count + counts["other"].refused_count, 0);
}

TEST_F(SessionOverload, AStallOfTheStoreRefusesNothing) {
  database.pages.store.add_fault_rule({.fault = StoreFault::kHoldRequest});
  run_open_loop(1s, 2ms);
  EXPECT_EQ(counts["flood"].refused_count, 0);
  database.pages.store.clear_fault_rules();
  database.pages.store.release_held_requests();
  run_open_loop(10s, 2ms);
  EXPECT_GT(counts["flood"].served_count, 5400);
  EXPECT_EQ(counts["flood"].refused_count, 0);
}

TEST_F(SessionOverload, BulkPipelinesWaitLongerThanTheTimeoutWithoutARefusal) {
  for (Client& client : flood_clients) client.send_gets(500);
  run_for(1min);
  EXPECT_EQ(counts["flood"].served_count, 15'000);
  EXPECT_GT(counts["flood"].max_latency, 10s);
}

}  // namespace
}  // namespace fstore
