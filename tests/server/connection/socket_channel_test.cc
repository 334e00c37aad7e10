#include "server/connection/socket_channel.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <boost/endian/conversion.hpp>
#include <future>
#include <thread>

namespace fstore {
namespace {

// The channel leaves its large sends to a second thread. The test's thread is the peer.
class OffloadedSendTest : public testing::Test {
 protected:
  OffloadedSendTest() {
    std::array<int, 2> descriptors{};
    FSTORE_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) == 0);
    peer_ = FileDescriptor(descriptors[1]);
    FSTORE_CHECK(fcntl(descriptors[0], F_SETFL, O_NONBLOCK) == 0);
    loop_.start_thread("channel");
    run_on_loop([&] {
      SocketChannel::set_send_executor(send_loop_);
      channel_.emplace(loop_, Socket(FileDescriptor(descriptors[0])), kMiB);
    });
  }

  void TearDown() override {
    run_on_loop([&] { channel_.reset(); });
    loop_.stop();
    send_loop_.stop();
  }

  void run_on_loop(absl::FunctionRef<void()> function) {
    std::promise<void> finished;
    loop_.post([&] {
      function();
      finished.set_value();
    });
    finished.get_future().wait();
  }

  void send_message(const std::string& message) {
    run_on_loop([&] { channel_->send_message(share_bytes(message)); });
  }

  size_t get_unsent_bytes() {
    size_t byte_count = 0;
    run_on_loop([&] { byte_count = channel_->get_unsent_bytes(); });
    return byte_count;
  }

  // Returns nothing at the end of the stream.
  std::optional<std::string> receive_message() {
    std::array<unsigned char, sizeof(uint32_t)> header{};
    if (recv(peer_.get(), header.data(), header.size(), MSG_WAITALL) != std::ssize(header)) return std::nullopt;
    std::string message(boost::endian::load_little_u32(header.data()), '\0');
    if (recv(peer_.get(), message.data(), message.size(), MSG_WAITALL) != std::ssize(message)) return std::nullopt;
    return message;
  }

  EventLoop loop_;
  EventLoop send_loop_;
  FileDescriptor peer_;
  std::optional<SocketChannel> channel_;
};

TEST_F(OffloadedSendTest, OnlyLargeSendsNeedTheOtherThread) {
  const std::string large_message(40 * kKiB, 'l');
  send_message("first");
  EXPECT_EQ(receive_message(), "first");
  send_message(large_message);
  send_message("last");
  EXPECT_GT(get_unsent_bytes(), large_message.size());
  send_loop_.start_thread("send");
  EXPECT_EQ(receive_message(), large_message);
  EXPECT_EQ(receive_message(), "last");
}

TEST_F(OffloadedSendTest, MessagesKeepTheirOrderThroughAFullSocket) {
  constexpr size_t kMessageCount = 2000;
  const auto make_message = [](size_t index) {
    return std::to_string(index) + std::string(index % 3 == 0 ? index * 997 % (300 * kKiB) : index % 50, 'm');
  };
  send_loop_.start_thread("send");
  std::future<void> sender = std::async(std::launch::async, [&] {
    for (size_t index = 0; index < kMessageCount; ++index) send_message(make_message(index));
  });
  for (size_t index = 0; index < kMessageCount; ++index) ASSERT_EQ(receive_message(), make_message(index)) << index;
  sender.get();
}

TEST_F(OffloadedSendTest, SendOutlastsItsChannelAndThenClosesTheSocket) {
  const std::string message(40 * kKiB, 'm');
  send_message(message);
  run_on_loop([&] { channel_.reset(); });
  send_loop_.start_thread("send");
  EXPECT_EQ(receive_message(), message);
  EXPECT_EQ(receive_message(), std::nullopt);
}

TEST_F(OffloadedSendTest, FailedSendDiscardsTheQueue) {
  peer_ = FileDescriptor();
  send_message(std::string(40 * kKiB, 'm'));
  send_message("later");
  send_loop_.start_thread("send");
  while (get_unsent_bytes() > 0) std::this_thread::yield();
  send_message("discarded");
  EXPECT_EQ(get_unsent_bytes(), 0);
}

}  // namespace
}  // namespace fstore
