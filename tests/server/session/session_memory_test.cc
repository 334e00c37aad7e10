#include "runtime/client/resp.h"
#include "server/session/session_fixture.h"

namespace fstore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using testing::StartsWith;

class SessionMemory : public SessionTest {
 public:
  static constexpr size_t kLimitBytes = 16 * kMiB;

  SessionMemory() {
    node.client_memory.emplace(kLimitBytes);
    open_session();
  }

  // As another client's request.
  void exceed_limit_as(std::string_view tenant, size_t byte_count = kLimitBytes) {
    ASSERT_TRUE(
        other_request_.emplace(worker->reads.memory).try_grow(byte_count, MemoryOwner{0, get_tenant_id(tenant)}));
  }
  // As two other clients' requests, which then make every large reservation of the tenant `t` wait.
  void exceed_limit() {
    release_memory();
    const size_t share_bytes = worker->reads.memory->get_queue().get_limit_bytes() / 4 * 3;
    ASSERT_TRUE(share_.emplace(worker->reads.memory).try_grow(share_bytes, MemoryOwner{99, get_tenant_id("t")}));
    exceed_limit_as("t", kLimitBytes - share_bytes);
  }
  void release_memory() {
    share_.reset();
    other_request_.reset();
  }
  [[nodiscard]] size_t get_used_bytes() const { return node.client_memory->get_used_bytes(); }

  // As a connection does. Returns the bytes that the session does not receive now.
  std::string_view send_while_receiving(std::string_view bytes) {
    for (; !bytes.empty() && session->can_receive(); bytes.remove_prefix(std::min(bytes.size(), kReceiveBytes))) {
      send_bytes(bytes.substr(0, kReceiveBytes));
    }
    return bytes;
  }

  static std::string encode_put(std::string_view value) {
    std::string bytes;
    client::append_command(bytes, {"ROW.PUT", "t", "k", value});
    return bytes;
  }

  const std::string large_value = std::string(kMiB, 'v');

 private:
  std::optional<MemoryReservation> share_;
  std::optional<MemoryReservation> other_request_;
};

TEST_F(SessionMemory, LargeReadsWaitAndSmallOnesDoNot) {
  put_row("b", large_value);
  create_cold_rows(200);
  exceed_limit();
  execute_commands({"ROW.GET t k0100"});
  EXPECT_THAT(run_for(1s), ElementsAre("[3 1 v100]"));
  // Their pages are missing at first, and cached later.
  const std::vector<std::pair<std::string, std::string>> reads = {
      {"ROW.GET t b", large_value},
      {"ROW.MGET 3 t a t b t c", "[1 " + large_value + " 3]"},
      {"ROW.SCAN t LIMIT 3", "[a 1 b " + large_value + " c 3]"},
      {"ROW.SCAN t TO d REV LIMIT 2", "[c 3 b " + large_value + "]"}};
  for (const auto& [command, result] : reads) {
    exceed_limit();
    execute_commands({command, "PING"});
    EXPECT_THAT(run_for(10s), IsEmpty()) << command;
    release_memory();
    EXPECT_TRUE(run_for(1s) == Replies({"[3 1 " + result + "]", "PONG"})) << command;
    EXPECT_EQ(get_used_bytes(), 0);
  }
}

TEST_F(SessionMemory, PipelinedReadsAreRefusedAfterOneTimeout) {
  put_row("big", large_value);
  exceed_limit();
  execute_commands({"ROW.GET t big", "ROW.GET t big", "ROW.GET t a"});
  EXPECT_THAT(run_for(kMemoryTimeout),
              ElementsAre(StartsWith("-UNAVAILABLE "), StartsWith("-UNAVAILABLE "), "[2 0 1]"));
}

TEST_F(SessionMemory, AllWaitsOfAReadShareOneTimeout) {
  put_row("b", large_value);
  put_row("c", large_value);
  MemoryReservation other(worker->reads.memory);
  const MemoryOwner owner{100, get_tenant_id("t")};
  ASSERT_TRUE(other.try_grow(4 * kMiB, owner));
  exceed_limit_as("flood");
  execute_commands({"ROW.MGET 2 t b t c"});
  EXPECT_THAT(run_for(kMemoryTimeout / 2), IsEmpty());
  other.set_byte_count(3 * kMiB);  // One value fits.
  EXPECT_THAT(run_for(kMemoryTimeout / 2 - 1ms), IsEmpty());
  EXPECT_GT(get_used_bytes(), kLimitBytes + 4 * kMiB);
  EXPECT_THAT(run_for(1ms), ElementsAre(StartsWith("-UNAVAILABLE ")));
}

TEST_F(SessionMemory, WaitingScanReleasesItsBeginning) {
  std::string rows;
  for (int index = 0; index < 1000; ++index) {
    put_row(fmt::format("k{:04}", index), std::string(1000, 'v'));
    rows += fmt::format(" k{:04} {}", index, std::string(1000, 'v'));
  }
  exceed_limit();
  execute_commands({"ROW.SCAN t FROM k LIMIT 1000"});
  EXPECT_THAT(run_for(1s), IsEmpty());
  EXPECT_LT(get_used_bytes(), kLimitBytes + 16 * kKiB);
  release_memory();
  EXPECT_TRUE(run_for(1s) == Replies({"[1001 0 [" + rows.substr(1) + "]]"}));
  EXPECT_EQ(get_used_bytes(), 0);
}

TEST_F(SessionMemory, LargeInputStaysInTheSocketUntilItsTurn) {
  const std::string request = encode_put(large_value);
  exceed_limit();
  const std::string_view rest = send_while_receiving(request);
  EXPECT_GE(rest.size(), request.size() - kMaxSmallRequestBytes);
  release_memory();
  run_for(0s);
  EXPECT_THAT(send_while_receiving(rest), IsEmpty());
  ASSERT_THAT(node.writes, SizeIs(1));
  EXPECT_TRUE(node.writes[0].transaction.at(0).value == large_value);
}

TEST_F(SessionMemory, ClientWhoseInputWaitsForMemoryIsNotStalledUnlessAnotherTenantWaits) {
  put_row("b", large_value);
  send_bytes("ROW.GET t b\r\n");
  database.pages.scheduler.run_for(1s);
  ASSERT_THAT(session->get_output(), testing::Not(IsEmpty()));
  EXPECT_TRUE(session->is_waiting_for_client());
  MemoryReservation others(worker->reads.memory);
  ASSERT_TRUE(
      others.try_grow(worker->reads.memory->get_queue().get_limit_bytes() / 2, MemoryOwner{99, get_tenant_id("t")}));
  exceed_limit_as("t");
  const std::string request = encode_put(large_value);
  EXPECT_THAT(send_while_receiving(request), testing::Not(IsEmpty()));
  EXPECT_FALSE(session->is_waiting_for_client());

  const auto wait_for_memory = [](MemoryReservation memory) -> Task<> {
    co_await memory.wait_to_grow(kLimitBytes, {100, get_tenant_id("other")}, get_current_time(), kNoDeadline);
  };
  TaskGroup tasks;
  tasks.spawn(wait_for_memory(MemoryReservation(worker->reads.memory)));
  EXPECT_TRUE(session->is_waiting_for_client());
}

TEST_F(SessionMemory, LargeRequestsDoNotWaitForAnotherTenant) {
  put_row("b", large_value);
  exceed_limit_as("flood");
  send_bytes("ROW.GET t b\r\n");
  EXPECT_THAT(run_for(1s), SizeIs(1));
  EXPECT_THAT(send_while_receiving(encode_put(large_value.substr(kMiB / 2))), IsEmpty());
  EXPECT_THAT(node.writes, SizeIs(1));
}

TEST_F(SessionMemory, LargeRequestsDoNotWaitForAStalledClientOfTheirTenant) {
  put_row("b", large_value);
  exceed_limit_as("t");
  send_bytes("ROW.GET t b\r\n");
  EXPECT_THAT(run_for(1s), SizeIs(1));
  EXPECT_THAT(send_while_receiving(encode_put(large_value.substr(kMiB / 2))), IsEmpty());
  EXPECT_THAT(node.writes, SizeIs(1));
}

TEST_F(SessionMemory, InputThatGetsNoMemoryAbortsItsTransactionAndIsSkipped) {
  const std::string requests = "MULTI\r\n" + encode_put(large_value) + "EXEC\r\nPING\r\n";
  exceed_limit();
  const std::string_view rest = send_while_receiving(requests);
  EXPECT_THAT(run_for(kMemoryTimeout), ElementsAre("OK", StartsWith("-UNAVAILABLE ")));
  EXPECT_THAT(send_while_receiving(rest), IsEmpty());
  EXPECT_THAT(take_replies(), ElementsAre(StartsWith("-EXECABORT "), "PONG"));
  EXPECT_THAT(node.writes, IsEmpty());
}

TEST_F(SessionMemory, OneTransactionMayExceedTheLimit) {
  std::string requests = "MULTI\r\n";
  for (size_t count = 0; count < 2 * kLimitBytes / large_value.size(); ++count) requests += encode_put(large_value);
  EXPECT_THAT(send_while_receiving(requests + "EXEC\r\n"), IsEmpty());
  ASSERT_THAT(node.writes, SizeIs(1));
  EXPECT_GE(get_used_bytes(), 2 * kLimitBytes);
}

TEST_F(SessionMemory, WriteOfAClosedSessionIsCountedUntilItsResult) {
  send_while_receiving(encode_put(large_value));
  session->detach_writes();
  session.reset();
  EXPECT_GE(get_used_bytes(), large_value.size());
  node.writes.at(0).promise.set_value({.position = 2});
  database.pages.scheduler.run_for(0s);
  EXPECT_EQ(get_used_bytes(), 0);
}

TEST_F(SessionMemory, FetchOfAClosedSessionIsCountedUntilItEnds) {
  put_row("big", large_value);
  create_cold_rows(1);
  execute_commands({"ROW.GET t a"});
  run_for(1s);
  database.pages.store.add_fault_rule({.fault = StoreFault::kHoldResponse});
  execute_commands({"ROW.GET t big"});
  run_for(1s);
  session.reset();
  EXPECT_GE(get_used_bytes(), large_value.size());
  database.pages.store.release_held_requests();
  database.pages.scheduler.run_for(1s);
  EXPECT_EQ(get_used_bytes(), 0);
}

}  // namespace
}  // namespace fstore
