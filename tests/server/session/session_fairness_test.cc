#include "server/session/session_fixture.h"

namespace fstore {
namespace {

class SessionFairness : public SessionTest, public testing::WithParamInterface<std::string> {};

TEST_P(SessionFairness, PipelinesThatStartWithoutATableUseTheShareOfTheirTenant) {
  constexpr size_t kSessionCount = 200;
  std::string pipeline = GetParam();
  for (int count = 0; count < 10; ++count) pipeline += "*3\r\n$7\r\nROW.GET\r\n$1\r\nt\r\n$1\r\na\r\n";
  pipeline += "SNAPSHOT.END\r\n";
  std::deque<Session> sessions;
  while (sessions.size() < kSessionCount)
    sessions.emplace_back(*worker, [] {}).receive_bytes("ROW.GET t a AFTER 0\r\n");
  run_for(1ms);

  size_t unqueued_count = 0;  // In the last round.
  for (int round = 0; round < 12; ++round) {
    unqueued_count = 0;
    worker->start_round();
    for (Session& client : sessions) {
      while (!client.get_output().empty()) client.consume_output(client.get_output().size());
      client.receive_bytes(pipeline);
      if (!client.get_output().empty()) ++unqueued_count;
    }
    run_for(1ms);
    for (const Session& client : sessions) ASSERT_FALSE(client.get_output().empty());
  }
  EXPECT_LT(unqueued_count, kSessionCount / 4);
}

INSTANTIATE_TEST_SUITE_P(FirstRequests, SessionFairness,
                         testing::Values("*1\r\n$14\r\nSNAPSHOT.BEGIN\r\n", "*1\r\n$4\r\nPING\r\n", "ROW.GET t a\r\n"));

}  // namespace
}  // namespace fstore
