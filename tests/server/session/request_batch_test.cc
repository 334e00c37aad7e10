#include "server/session/request_batch.h"

#include <absl/strings/str_split.h>

#include "runtime/client/resp.h"
#include "server/session/session_fixture.h"

namespace fstore {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::StartsWith;

using RequestBatchTest = SessionTest;

// Only requests in array form are batched.
std::string encode_requests(const std::vector<std::string>& commands) {
  std::string bytes;
  for (const std::string& command : commands) {
    const std::vector<std::string> arguments = absl::StrSplit(command, ' ');
    client::append_array_header(bytes, arguments.size());
    for (const std::string& argument : arguments) client::append_argument(bytes, argument);
  }
  return bytes;
}

TEST_F(RequestBatchTest, RepliesEqualThoseOfUnbatchedRequests) {
  create_cold_rows(2000);
  put_row("k0001", "new");
  const std::vector<std::string> others = {"ROW.GET u a",         "ROW.GET t",          "ROW.GET t a LIMIT 1",
                                           "row.get t b AFTER 1", "ROW.MGET 2 t a t b", "ROW.GET t absent",
                                           "ROW.GET t k0001",     "ROW.SCAN t LIMIT 1", "PING"};
  std::mt19937_64 random(1);  // NOLINT(cert-msc51-cpp)
  std::vector<std::string> commands(1000);
  for (std::string& command : commands) {
    command = random() % 8 == 0 ? others[random() % others.size()] : fmt::format("ROW.GET t k{:04}", random() % 2000);
  }
  const std::string bytes = encode_requests(commands);
  for (size_t offset = 0; offset < bytes.size();) {
    const std::string_view fragment = std::string_view(bytes).substr(offset, 1 + random() % 2000);
    send_bytes(fragment);
    database.pages.scheduler.run_for(100ms);
    offset += fragment.size();
  }
  const Replies batched_replies = run_for(10s);
  ASSERT_EQ(batched_replies.size(), commands.size());
  EXPECT_THAT(execute_commands(commands), ElementsAreArray(batched_replies));
}

TEST_F(RequestBatchTest, BatchedRequestsPassEveryCheck) {
  send_bytes(encode_requests({"ROW.GET t a", "ROW.GET t a AFTER 9 WAIT 0", "ROW.GET t a AFTER 2", "ROW.GET t a"}));
  put_row("a", "new");
  EXPECT_THAT(take_replies(), ElementsAre("[1 0 1]", StartsWith("-BEHIND"), "[2 0 new]", "[2 0 new]"));
}

TEST_F(RequestBatchTest, IgnoresRowsOfAnotherSnapshot) {
  const std::string bytes = encode_requests({"ROW.GET t a", "ROW.GET t b"});
  {
    const ReadSection section(worker->reads.reader);
    RequestBatch batch(worker->reads);
    const Session::Reception reception = session->start_receive(bytes, get_time(), &batch);
    ASSERT_EQ(batch.get_request_count(), 2);
    batch.look_up_rows(database.follower.get_readable_snapshot());
    put_row("a", "new");
    session->finish_receive(reception);
  }
  EXPECT_THAT(take_replies(), ElementsAre("[2 0 new]", "[2 0 2]"));
}

}  // namespace
}  // namespace fstore
