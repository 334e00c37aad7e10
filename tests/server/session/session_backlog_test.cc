// When a session whose reads wait for a disk receives further requests.
#include "server/session/session_fixture.h"
#include "support/fake_disk_source.h"

namespace fstore {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class SessionBacklog : public SessionTest {
 public:
  SessionBacklog() {
    create_cold_rows(5000);
    for (const auto& [pack, usage] : database.get_catalog().packs) {
      disk.packs[pack] = *database.pages.bucket.get_object({get_pack_key(pack)})->body;
    }
    disk.latency = 1ms;
    node.fetcher = &fetcher;
    open_session();
  }
  ~SessionBacklog() override {
    session.reset();
    worker.reset();
  }

  // Sends `commands` one by one. Before the last, other sessions do `other_work_bytes` of work in the same round.
  void send_separately(const std::vector<std::string>& commands, size_t other_work_bytes) {
    for (const std::string& command : commands) {
      worker->start_round();
      if (&command == &commands.back()) worker->reads.turns.record_work(other_work_bytes);
      EXPECT_TRUE(session->can_receive());
      EXPECT_THAT(execute_commands({command}), IsEmpty());
    }
  }

  const std::vector<std::string> cold_gets = {"ROW.GET t k0001", "ROW.GET t k2000", "ROW.GET t k4000"};
  FakeDiskSource disk;
  PageFetcher fetcher{
      database.pages.executor, database.pages.executor, database.pages.store, database.pages.cache, {&disk}};
};

TEST_F(SessionBacklog, BusyThreadReceivesAgainAfterItsReplies) {
  send_separately(cold_gets, kTurnBytes);
  EXPECT_FALSE(session->can_receive());
  EXPECT_THAT(run_for(20ms), SizeIs(3));
  EXPECT_TRUE(session->can_receive());
}

TEST_F(SessionBacklog, IdleThreadKeepsReceiving) {
  send_separately(cold_gets, 0);
  EXPECT_TRUE(session->can_receive());
}

TEST_F(SessionBacklog, WaitForTheStoreDoesNotPauseTheInput) {
  disk.packs.clear();
  send_separately(cold_gets, kTurnBytes);
  EXPECT_TRUE(session->can_receive());
}

TEST_F(SessionBacklog, WaitForAPositionEndsThePause) {
  send_separately({"ROW.GET t k0001", "ROW.GET t a AFTER 100", "ROW.GET t k4000"}, kTurnBytes);
  EXPECT_FALSE(session->can_receive());
  EXPECT_THAT(run_for(20ms), SizeIs(1));
  EXPECT_TRUE(session->can_receive());
}

TEST_F(SessionBacklog, RequestsAreNotParsedAheadOnceSpeculativeMemoryIsUsedUp) {
  MemoryReservation other_memory(worker->reads.memory);
  ASSERT_TRUE(other_memory.try_grow(worker->reads.memory->get_queue().get_limit_bytes() / 2));
  EXPECT_THAT(execute_commands({cold_gets[0]}), IsEmpty());
  const size_t earlier_bytes = node.client_memory->get_used_bytes();
  EXPECT_THAT(execute_commands(std::vector<std::string>(100, "ROW.GET t a")), IsEmpty());
  EXPECT_LT(node.client_memory->get_used_bytes() - earlier_bytes, 4 * kKiB);  // Only the input.
  EXPECT_THAT(run_for(20ms), SizeIs(101));
}

}  // namespace
}  // namespace fstore
