// A session on a real engine, cache and in-memory store, in virtual time. The test plays the rest of the node.
#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "engine/core/test_database.h"
#include "server/session/session.h"

namespace fstore {

class FakeNode final : public NodeApi {
 public:
  struct Write {
    Transaction transaction;
    Promise<WriteResult> promise;
  };

  explicit FakeNode(TestDatabase& database) : database_(database), engine(&database.follower) {}

  Engine& get_engine() override { return *engine; }
  Reclaimer& get_reclaimer() override { return database_.pages.reclaimer; }
  PageFetcher& get_page_fetcher() override { return *fetcher; }
  MemoryAccount& get_client_memory() override { return *client_memory; }
  TenantRegistry& get_tenants() override { return *tenants; }
  [[nodiscard]] NodeStatus get_status() const override { return status; }
  void request_freshness(TimePoint time) override { requested_time = std::max(requested_time, time); }
  Future<WriteResult> submit_write(ClientId client, Transaction transaction, Term /*term*/, TimePoint /*start_time*/,
                                   Position /*token*/) override {
    writer_ids.push_back(client);
    return writes.emplace_back(std::move(transaction)).promise.get_future();
  }
  Future<FeedBatch> read_changes(FeedRequest /*request*/) override {
    return make_ready_future(FeedBatch{.refusal = Refusal::kExpired, .reason = "the node has no log"});
  }
  Future<Status> promote() override { return promotion.get_future(); }
  Future<ChallengeResponse> answer_challenge(Challenge challenge) override {
    return make_ready_future(ChallengeResponse{ChallengeResponse::Outcome::kWritten, challenge.object_id + 1});
  }
  Executor& get_control_executor() override { return database_.pages.executor; }
  Future<PurgeReply> submit_purge_request(PurgeRequest /*request*/) override {
    return Promise<PurgeReply>().get_future();
  }
  Executor& get_warm_executor() override { return database_.pages.executor; }
  void accept_peer(std::unique_ptr<Channel> /*channel*/, ChannelKind /*kind*/) override {}
  void accept_subscriber(std::unique_ptr<Channel> channel) override { subscriber = std::move(channel); }

 private:
  TestDatabase& database_;

 public:
  Engine* engine;
  PageFetcher* fetcher = &database_.pages.fetcher;
  std::optional<MemoryAccount> client_memory{kGiB};
  std::unique_ptr<TenantRegistry> tenants = std::make_unique<TenantRegistry>();
  NodeStatus status;
  TimePoint requested_time = kDistantPast;
  std::deque<Write> writes;
  std::vector<ClientId> writer_ids;  // Of `writes`.
  Promise<Status> promotion;
  std::unique_ptr<Channel> subscriber;
};

// The database starts at position 1 with table `t`, which holds a=1, b=2 and c=3.
class SessionTest : public testing::Test {
 public:
  using Replies = std::vector<std::string>;

  SessionTest();

  void open_session(SessionOptions options = {});
  // These run what is runnable without advancing time.
  void send_bytes(std::string_view bytes);
  // Sends inline commands in one batch, and returns the replies that are ready.
  Replies execute_commands(const std::vector<std::string>& commands);
  std::string execute_command(const std::string& command);
  Replies run_for(Duration duration);
  std::string take_output();
  // Each reply as text: `[1 0 [a nil]]` for arrays, `-CODE message` for errors.
  Replies take_replies();

  // Commits and applies one record.
  void put_row(const std::string& key, const std::string& value);
  // Proves that the applied position was current at `time`, which defaults to now.
  void certify_freshness(std::optional<TimePoint> time = std::nullopt);
  // Moves `row_count` rows, `k0000` and up, into pages that are not cached.
  void create_cold_rows(int row_count);
  [[nodiscard]] TimePoint get_time() const { return database.pages.executor.get_time(); }

  TestDatabase database;
  FakeNode node{database};
  Executor::Scope scope{database.pages.executor};
  Engine recovering_engine{database.pages.reclaimer, database.pages.executor};
  std::optional<SessionContext> context;
  std::optional<SessionWorker> worker;
  std::optional<Session> session;
};

}  // namespace fstore
