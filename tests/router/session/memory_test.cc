#include "router/session/router_fixture.h"
#include "runtime/client/resp.h"

namespace fstore::router {
namespace {

class RouterMemoryTest : public RouterTest {
 protected:
  RouterMemoryTest() {
    options_.buffer_limit_bytes = 16 * kMiB;
    options_.routing.is_hedging_enabled = false;
    start_router();
    read_first_row();
  }

  [[nodiscard]] size_t get_buffer_bytes() const { return get_context().buffers.get_byte_count(); }

  // The client reads `table`, and receives nothing of `reply` for now.
  std::shared_ptr<Peer> start_slow_read(std::string_view table, std::string_view reply) {
    const std::shared_ptr<Peer> client = connect_client();
    client->set_reading(false);
    send_commands(fmt::format("ROW.GET {} k", table), client.get());
    send_reply(take_request(), reply);
    return client;
  }

  void expect_prompt_read(std::string_view table, size_t value_bytes) {
    const std::string reply = make_row_reply(10, std::string(value_bytes, 'v'));
    send_commands(fmt::format("ROW.GET {} k", table));
    send_reply(take_request(), reply);
    ASSERT_EQ(take_replies().size(), reply.size());
  }

  const std::string call_header_ = "*3\r\n:11\r\n$7\r\nredis:0\r\n";
  const std::string large_reply_ = make_row_reply(10, std::string(6 * kMiB, 'v'));
};

TEST_F(RouterMemoryTest, LaterRepliesWaitInTheSocketAndTheNextOneIsAdmitted) {
  const std::vector<Forwarded> reads = spread_reads("ROW.GET t k");
  send_reply(reads.back(), large_reply_);
  EXPECT_GT(reads.back().connection->peer->get_unsent_bytes(), 3 * kMiB);
  for (size_t index = 0; index + 1 < reads.size(); ++index) send_reply(reads[index], large_reply_);
  EXPECT_EQ(take_replies().size(), reads.size() * large_reply_.size());
  EXPECT_LT(get_buffer_bytes(), kKiB);
}

TEST_F(RouterMemoryTest, ReplyThatWaitedInTheSocketCountsAsStale) {
  const std::vector<Forwarded> reads = spread_reads("ROW.GET t k MAXSTALE 1000");
  send_reply(reads.back(), large_reply_);
  set_position(11);
  run_for(2s);
  for (size_t index = 0; index + 1 < reads.size(); ++index) send_reply(reads[index], "-NOPERM\r\n");
  EXPECT_LT(take_replies().size(), kKiB);
  EXPECT_EQ(take_request().text, reads.front().text);
}

TEST_F(RouterMemoryTest, ClientThatDoesNotReadHoldsOneReply) {
  client_->set_reading(false);
  on_request_ = [&](const Forwarded& read) { read.connection->peer->send_bytes(large_reply_); };
  send_commands("ROW.GET t a LATEST\nROW.GET t b LATEST\nROW.GET t c LATEST");
  EXPECT_LT(get_buffer_bytes(), 7 * kMiB);
  client_->set_reading(true);
  run_for(0s);
  EXPECT_EQ(take_replies().size(), 3 * large_reply_.size());
}

TEST_F(RouterMemoryTest, ManyLargeRepliesFinishWithinTheTotalLimit) {
  std::vector<std::shared_ptr<Peer>> clients;
  while (clients.size() < 16) send_commands("ROW.GET t k", clients.emplace_back(connect_client()).get());
  for (const Forwarded& read : take_requests()) read.connection->peer->send_bytes(large_reply_);
  size_t peak_bytes = 0;
  EXPECT_TRUE(scheduler_.run_until(
      [&] {
        peak_bytes = std::max(peak_bytes, get_buffer_bytes());
        return std::ranges::all_of(clients,
                                   [&](const auto& client) { return client->input.size() == large_reply_.size(); });
      },
      0s));
  EXPECT_LT(peak_bytes, 2 * options_.buffer_limit_bytes);
}

TEST_F(RouterMemoryTest, SlowReceiversDoNotDelayOtherTenants) {
  std::vector<std::shared_ptr<Peer>> slow_clients;
  while (slow_clients.size() < 16) slow_clients.push_back(start_slow_read("slow:t", large_reply_));
  ASSERT_TRUE(get_context().buffers.is_exceeded());
  expect_prompt_read("other:t", kMiB);
  send_commands("*4\r\n$7\r\nROW.PUT\r\n$7\r\nother:t\r\n$1\r\nk\r\n$300000\r\n" + std::string(300'000, 'v') + "\r");
  EXPECT_EQ(take_requests().size(), 1);
  run_for(1s);
  EXPECT_TRUE(std::ranges::all_of(slow_clients, &Peer::is_open));
}

TEST_F(RouterMemoryTest, SlowReceiversDoNotDelayMediumReadsOfTheirTenant) {
  std::vector<std::shared_ptr<Peer>> slow_clients;
  while (slow_clients.size() < 16) slow_clients.push_back(start_slow_read("slow:t", large_reply_));
  expect_prompt_read("slow:t", kMiB);
}

TEST_F(RouterMemoryTest, TenantsTakeTurnsAtExceedingTheReserve) {
  const std::string reply = make_row_reply(10, std::string(20 * kMiB, 'v'));
  std::vector<std::shared_ptr<Peer>> slow_clients;
  while (slow_clients.size() < 3) slow_clients.push_back(start_slow_read("slow:t", reply));
  send_commands("ROW.GET other:t k");
  send_reply(take_request(), reply);
  EXPECT_EQ(take_replies(), "");
  slow_clients.front()->set_reading(true);
  run_for(0s);
  EXPECT_EQ(take_replies().size(), reply.size());
}

TEST_F(RouterMemoryTest, ReserveOfManyTenantsCausesNoEviction) {
  const std::string reply = make_row_reply(10, std::string(2 * kMiB, 'v'));
  std::vector<std::shared_ptr<Peer>> clients;
  while (clients.size() < 64) {
    clients.emplace_back(connect_client())->set_reading(false);
    send_commands(fmt::format("ROW.GET shop{}:t k", clients.size()), clients.back().get());
  }
  for (const Forwarded& read : take_requests()) read.connection->peer->send_bytes(reply);
  run_for(1s);
  for (const auto& client : clients) client->set_reading(true);
  run_for(0s);
  EXPECT_EQ(std::ranges::count(clients, reply, &Peer::input), clients.size());
}

TEST_F(RouterMemoryTest, ManyValuesOfWritesReachTheirSlowReceivers) {
  // Any part of it looks like an error.
  std::string value;
  while (value.size() < kMiB) value += "-NOAUTH ";
  const std::string reply = fmt::format("${}\r\n{}\r\n", value.size(), value);
  std::vector<std::shared_ptr<Peer>> clients;
  while (clients.size() < 200) {
    clients.emplace_back(connect_client())->set_reading(false);
    send_commands("GETDEL k", clients.back().get());
  }
  for (const Forwarded& write : take_requests()) write.connection->peer->send_bytes(call_header_ + reply);
  run_for(2s);
  EXPECT_LT(get_buffer_bytes(), options_.buffer_limit_bytes + clients.size() * 300 * kKiB);
  for (const auto& client : clients) client->set_reading(true);
  run_for(0s);
  EXPECT_EQ(std::ranges::count(clients, reply, &Peer::input), clients.size());
  EXPECT_TRUE(std::ranges::all_of(clients, &Peer::is_open));
}

TEST_F(RouterMemoryTest, ClientsThatSendAWholePipelineBeforeTheyReadAllFinish) {
  constexpr size_t kWriteCount = 120;
  const std::string value(100'000, 'v');
  const std::string value_reply = fmt::format("${}\r\n{}\r\n", value.size(), value);
  std::string requests;
  for (size_t count = 0; count < kWriteCount; ++count) client::append_command(requests, {"GETSET", "k", value});
  on_request_ = [&](const Forwarded& write) { write.connection->peer->send_bytes(call_header_ + value_reply); };
  std::vector<std::shared_ptr<Peer>> clients;
  while (clients.size() < 8) {
    clients.emplace_back(connect_client())->set_reading(false);
    clients.back()->send_bytes(requests);
  }
  for (size_t round = 0; round < 2 * clients.size(); ++round) {
    run_for(2s);
    for (const auto& client : clients) client->set_reading(client->get_unsent_bytes() == 0);
  }
  for (const auto& client : clients) EXPECT_EQ(client->input.size(), kWriteCount * value_reply.size());
}

TEST_F(RouterMemoryTest, StalledSendersOfManyTenantsAreEvictedTogether) {
  std::string requests;
  while (requests.size() < 2 * kMiB) client::append_command(requests, {"ECHO", std::string(100'000, 'v')});
  std::vector<std::shared_ptr<Peer>> clients;
  while (clients.size() < 20) {
    clients.push_back(
        start_slow_read(fmt::format("shop{}:t", clients.size()), make_row_reply(10, std::string(kMiB, 'v'))));
  }
  for (const auto& client : clients) client->send_bytes(requests);
  run_for(0s);
  ASSERT_TRUE(get_context().buffers.is_exceeded());
  run_for(6s);
  EXPECT_GE(get_context().counters.evicted_clients.get_value(), 5);
}

TEST_F(RouterMemoryTest, StalledReceiversOfWrittenValuesAreEvicted) {
  std::vector<std::shared_ptr<Peer>> clients;
  while (clients.size() < 200) {
    clients.emplace_back(connect_client())->set_reading(false);
    send_commands("GETEX k", clients.back().get());
  }
  for (const Forwarded& write : take_requests())
    write.connection->peer->send_bytes(call_header_ + "$2000000\r\n" + std::string(kMiB, 'v'));
  run_for(11s);  // The first evictions let the other clients grow.
  EXPECT_LE(get_buffer_bytes(), options_.buffer_limit_bytes);
}

TEST_F(RouterMemoryTest, FailureInsideAForwardedReplyEndsTheOutput) {
  send_commands("GETDEL a\nGETDEL b\nPING");
  const Forwarded write = take_requests().front();
  connect_client()->send_bytes("*2\r\n$4\r\nECHO\r\n$60000000\r\n" + std::string(20 * kMiB, 'x'));
  run_for(0s);
  const std::string part = "$100010\r\n" + std::string(100'000, 'v');
  send_reply(write, call_header_ + part);
  kill_node(*write.node);
  run_for(2s);
  EXPECT_EQ(take_replies(), part);
  EXPECT_FALSE(client_->is_open());
}

TEST_F(RouterMemoryTest, StalledClientsAreEvictedWhileSmallReadsContinue) {
  std::vector<std::shared_ptr<Peer>> stalled_clients;
  while (stalled_clients.size() < 4) {
    stalled_clients.emplace_back(connect_client())
        ->send_bytes("*2\r\n$4\r\nECHO\r\n$60000000\r\n" + std::string(20 * kMiB, 'x'));
  }
  run_for(0s);
  EXPECT_TRUE(get_context().buffers.is_exceeded());
  read_first_row();
  send_commands("ROW.GET t k");
  send_reply(take_request(), large_reply_);
  EXPECT_EQ(take_replies(), "");
  run_for(25s);
  EXPECT_EQ(take_replies().size(), large_reply_.size());
  EXPECT_TRUE(std::ranges::none_of(stalled_clients, &Peer::is_open));
}

TEST_F(RouterMemoryTest, SmallWritesOfALargeBacklogDoNotWaitForTheTurn) {
  const std::shared_ptr<Peer> stalled_client = connect_client();
  stalled_client->send_bytes("*2\r\n$4\r\nECHO\r\n$60000000\r\n" + std::string(kMiB, 'x'));
  run_for(0s);
  std::string commands = "ROW.GET t k\n";
  for (int count = 0; count < 200; ++count) commands += "ROW.PUT t k " + std::string(kKiB, 'v') + "\n";
  send_commands(commands);
  stalled_client->send_bytes(std::string(20 * kMiB, 'x'));
  run_for(0s);
  ASSERT_TRUE(get_context().buffers.is_exceeded());
  on_request_ = [](const Forwarded& write) { write.connection->peer->send_bytes(":11\r\n"); };
  send_reply(take_request(), make_row_reply(10));
  EXPECT_EQ(take_replies().size(), make_row_reply(10).size() + 200 * std::string_view(":11\r\n").size());
}

TEST_F(RouterMemoryTest, PipelineAboveTheLimitHasManyWritesInFlight) {
  client_->set_reading(false);
  send_commands("ROW.GET t k");
  send_reply(take_request(), large_reply_);
  std::string commands;
  while (commands.size() < 20 * kMiB) commands += "ROW.PUT t k " + std::string(500, 'v') + "\n";
  send_commands(commands);
  client_->set_reading(true);
  run_for(0s);
  EXPECT_TRUE(get_context().buffers.is_exceeded());
  EXPECT_GT(take_requests().size(), 500);
}

TEST_F(RouterMemoryTest, RequestAboveTwiceTheLimitIsNotEvicted) {
  send_commands("*4\r\n$7\r\nROW.PUT\r\n$1\r\nt\r\n$1\r\nk\r\n$41943040\r\n" + std::string(40 * kMiB, 'v') + "\r");
  const Forwarded write = take_request();
  run_for(4s);
  connect_client()->send_bytes("*2\r\n$4\r\nECHO\r\n$1000000\r\n" + std::string(200 * kKiB, 'x'));
  run_for(2s);
  send_reply(write, ":11\r\n");
  EXPECT_EQ(take_replies(), ":11\r\n");
}

TEST_F(RouterMemoryTest, ManySmallBuffersAreBounded) {
  std::vector<std::shared_ptr<Peer>> clients;
  while (clients.size() < 1000) clients.emplace_back(connect_client())->send_bytes(std::string(60 * kKiB, 'x'));
  run_for(100ms);
  EXPECT_LE(get_buffer_bytes(), 2 * options_.buffer_limit_bytes);
  read_first_row();
}

TEST_F(RouterMemoryTest, PipelineIsLimitedAndItsBacklogStaysInTheSocket) {
  std::string commands;
  for (int count = 0; count < 100'000; ++count) commands += "ROW.GET t k\n";
  send_commands(commands);
  EXPECT_EQ(take_requests().size(), 1024);
  EXPECT_GT(client_->get_unsent_bytes(), commands.size() / 2);
}

}  // namespace
}  // namespace fstore::router
