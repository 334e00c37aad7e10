// Property: however the requests of many clients interleave, none waits for memory while the node is idle, and no
// client keeps the others waiting for as long as it keeps sending.
#include <random>

#include "runtime/client/resp.h"
#include "server/session/session_fixture.h"

namespace fstore {
namespace {

constexpr size_t kLimitBytes = 8 * kMiB;
constexpr size_t kRowBytes = 100 * kKiB;
constexpr size_t kMaxValueBytes = kMiB;
constexpr size_t kMaxTransactionWriteCount = 3;
// Of one transaction, its last request, and the input buffer while it doubles with a whole pipeline in it.
constexpr size_t kMaxClientBytes = 32 * kMiB;

struct Pipeline {
  std::string bytes;
  size_t reply_count = 0;
};

struct ScriptedClient {
  explicit ScriptedClient(SessionWorker& worker) : session(worker, [] {}) {}

  [[nodiscard]] bool is_finished() const { return pipeline.reply_count == 0; }

  Session session;
  Pipeline pipeline;
  size_t sent_bytes = 0;
  bool sends_before_receiving = false;
  std::string output;
  client::ReplyParser parser;
};

class SessionProgress : public SessionTest, public testing::WithParamInterface<uint64_t> {
 public:
  SessionProgress() {
    node.client_memory.emplace(kLimitBytes);
    open_session();
    put_row("row", std::string(kRowBytes, 'r'));
  }

  std::string_view draw_value() { return std::string_view(value_).substr(random() % kMaxValueBytes); }

  static void append_request(Pipeline& pipeline, const std::vector<std::string_view>& arguments) {
    client::append_command(pipeline.bytes, arguments);
    ++pipeline.reply_count;
  }

  void append_large_read(Pipeline& pipeline, size_t absent_key_count) {
    const size_t row_count = 1 + random() % 20;
    const std::string key_count = std::to_string(row_count + absent_key_count);
    std::vector<std::string_view> arguments = {"ROW.MGET", key_count};
    for (size_t index = 0; index < row_count + absent_key_count; ++index) {
      arguments.insert(arguments.end(), {"t", index < row_count ? "row" : std::string_view(value_).substr(0, 4000)});
    }
    arguments.insert(arguments.end(), {"AFTER", "0"});
    append_request(pipeline, arguments);
  }

  void append_operation(Pipeline& pipeline, uint64_t kind) {
    switch (kind % 6) {
      case 0:
        return append_request(pipeline, {"ROW.PUT", "t", "k", draw_value()});
      case 1:
        return append_large_read(pipeline, 40 + random() % 100);
      case 2:
        return append_request(pipeline, {"ECHO", draw_value()});
      case 3:
        append_request(pipeline, {"MULTI"});
        for (size_t count = 1 + random() % kMaxTransactionWriteCount; count > 0; --count) {
          append_request(pipeline, {"ROW.PUT", "t", "k", draw_value()});
        }
        return append_request(pipeline, {"EXEC"});
      case 4:
        return append_large_read(pipeline, 0);
      default:
        return append_request(pipeline, {"PING"});
    }
  }

  bool try_send(ScriptedClient& client) {
    const std::string_view rest = std::string_view(client.pipeline.bytes).substr(client.sent_bytes);
    if (rest.empty() || !client.session.can_receive()) return false;
    const std::string_view bytes = rest.substr(0, random() % 2 == 0 ? kReceiveBytes : 1 + random() % kReceiveBytes);
    client.sent_bytes += bytes.size();
    client.session.receive_bytes(bytes);
    client.session.consume_output(0);
    return true;
  }

  static bool try_receive(ScriptedClient& client) {
    if (client.sends_before_receiving && client.sent_bytes < client.pipeline.bytes.size()) return false;
    const std::string_view bytes = client.session.get_output().substr(0, 4 * kReceiveBytes);
    if (bytes.empty()) return false;
    client.output.append(bytes);
    client.session.consume_output(bytes.size());
    while (const size_t byte_count = client.parser.parse_reply(client.output).value()) {
      const client::ReplyValue& reply = client.parser.get_reply().front();
      EXPECT_NE(reply.type, client::ReplyType::kError) << reply.text;
      client.output.erase(0, byte_count);
      --client.pipeline.reply_count;
    }
    return true;
  }

  // Returns the number of writes.
  size_t commit_writes() {
    for (FakeNode::Write& write : node.writes) write.promise.set_value({.position = 1});
    return std::exchange(node.writes, {}).size();
  }

  // Does one transfer, or commits if no transfer is possible. Time stands still, so no timeout can end a deadlock.
  bool try_step() {
    database.pages.scheduler.run_for(0s);
    EXPECT_LE(worker->reads.memory->get_queue().get_used_bytes(), kLimitBytes + kMaxClientBytes);
    if (commits_early && random() % 50 == 0 && commit_writes() > 0) return true;
    for (size_t first = random() % (2 * clients.size()), index = first; index < first + 2 * clients.size(); ++index) {
      ScriptedClient& client = clients[index / 2 % clients.size()];
      if (index % 2 == 0 ? try_send(client) : try_receive(client)) return true;
    }
    ++idle_count;
    return commit_writes() > 0;
  }

  void expect_all_finish() {
    while (try_step()) {
    }
    EXPECT_EQ(std::ranges::count_if(clients, &ScriptedClient::is_finished), clients.size());
    EXPECT_EQ(node.client_memory->get_used_bytes(), 0);
  }

  std::mt19937_64 random{GetParam()};
  std::deque<ScriptedClient> clients;
  bool commits_early = GetParam() % 2 == 0;
  size_t idle_count = 0;

 private:
  const std::string value_ = std::string(kMaxValueBytes, 'v');
};

TEST_P(SessionProgress, EveryPipelineIsAnswered) {
  for (size_t count = 10 + random() % 20; count > 0; --count) {
    ScriptedClient& client = clients.emplace_back(*worker);
    client.sends_before_receiving = random() % 3 == 0;
    for (int index = 0; index < 4; ++index) append_operation(client.pipeline, random());
  }
  expect_all_finish();
}

TEST_P(SessionProgress, EndlessPipelinesTakeTurns) {
  constexpr size_t kClientCount = 12;
  constexpr size_t kPipelineDepth = 3;
  constexpr size_t kMinOperationCount = kPipelineDepth + 2;
  for (size_t index = 0; index < kClientCount; ++index) clients.emplace_back(*worker);
  std::vector<size_t> operation_counts(kClientCount);
  while (std::ranges::min(operation_counts) < kMinOperationCount) {
    for (size_t index = 0; index < kClientCount; ++index) {
      ScriptedClient& client = clients[index];
      if (client.pipeline.reply_count >= kPipelineDepth) continue;
      client.pipeline.bytes.erase(0, std::exchange(client.sent_bytes, 0));
      append_operation(client.pipeline, GetParam() % 5);
      ASSERT_LT(++operation_counts[index], 200) << "client " << index << " starves another";
    }
    database.pages.scheduler.run_for(1us);  // Waiters are ordered by their arrival.
    ASSERT_TRUE(try_step());
  }
  expect_all_finish();
}

TEST_P(SessionProgress, WritesShareCommitsWhileIncompleteRequestsFillTheQueue) {
  constexpr size_t kClientCount = 60;
  const std::string value(200 * kKiB, 'v');
  commits_early = false;
  for (size_t index = 0; index < kClientCount; ++index) {
    append_request(clients.emplace_back(*worker).pipeline, {"ROW.PUT", "t", "k", value});
  }
  const MemoryQueue& queue = worker->reads.memory->get_queue();
  MemoryReservation incomplete_requests(worker->reads.memory);
  // The queue has no free byte, and no client exceeds it: the one that did has passed its bytes on.
  ASSERT_TRUE(incomplete_requests.try_grow(kMiB, MemoryOwner{UINT32_MAX, 1}));
  MemoryReservation remainder(worker->reads.memory);
  ASSERT_TRUE(remainder.try_grow(queue.get_limit_bytes() - kMiB, MemoryOwner{UINT32_MAX - 1, 1}));
  remainder.transfer_bytes(incomplete_requests, remainder.get_byte_count());
  ASSERT_EQ(queue.get_used_bytes(), queue.get_limit_bytes());
  ASSERT_FALSE(queue.is_exceeded());
  while (try_step()) {
  }
  EXPECT_TRUE(std::ranges::all_of(clients, &ScriptedClient::is_finished));
  EXPECT_LE(idle_count, kClientCount / 4);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SessionProgress, testing::Range<uint64_t>(0, 20));

}  // namespace
}  // namespace fstore
