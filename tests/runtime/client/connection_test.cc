#include "runtime/client/connection.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

namespace fstore::client {
namespace {

struct ConnectionTest : testing::Test {
  ConnectionTest() {
    std::array<int, 2> sockets{};
    FSTORE_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
    sender.emplace(FileDescriptor(sockets[0]));
    receiver.emplace(FileDescriptor(sockets[1]));
  }

  Status receive_strings() {
    return receiver->receive_replies([&](Reply reply) { received.emplace_back(reply[0].text); });
  }

  std::optional<Connection> sender;
  std::optional<Connection> receiver;
  std::vector<std::string> received;
};

TEST_F(ConnectionTest, TransfersRepliesLargerThanTheSocketBuffer) {
  const std::vector<std::string> expected = {"first", std::string(3'000'000, 'x'), "last"};
  for (const std::string& text : expected) append_argument(sender->get_output(), text);
  while (received.size() < expected.size()) {
    ASSERT_TRUE(sender->flush_output());
    ASSERT_TRUE(receive_strings());
  }
  EXPECT_EQ(received, expected);
  EXPECT_EQ(sender->get_unsent_size(), 0);
}

TEST_F(ConnectionTest, ReportsAClosedPeer) {
  sender.reset();
  EXPECT_TRUE(has_error_code(receive_strings(), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace fstore::client
