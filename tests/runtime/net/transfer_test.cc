#include "runtime/net/transfer.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>

#include <array>
#include <thread>

#include "runtime/base/address.h"
#include "runtime/net/socket.h"

namespace fstore {
namespace {

void wait_until_readable(int descriptor) {
  pollfd request{descriptor, POLLIN, 0};
  ASSERT_EQ(poll(&request, 1, 60'000), 1);
}

TEST(Transfer, ReportsHowLongBytesWaitedInTheSocket) {
  const FileDescriptor listener = listen_on_address("127.0.0.1:0").value();
  enable_arrival_times(listener.get());
  sockaddr_in bound{};
  socklen_t length = sizeof bound;
  ASSERT_EQ(getsockname(listener.get(), reinterpret_cast<sockaddr*>(&bound), &length), 0);
  Socket client(start_connecting(resolve_address(fmt::format("127.0.0.1:{}", ntohs(bound.sin_port))).value()).value());
  wait_until_readable(listener.get());
  Socket server(FileDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)));

  // The kernel enables its timestamps asynchronously, so the first bytes may have none.
  Transfer transfer;
  for (int attempt = 0; attempt < 1000 && transfer.socket_delay == Duration::zero(); ++attempt) {
    const TimePoint send_time = BootClock::now();
    ASSERT_EQ(client.send_bytes("x").byte_count, 1);
    wait_until_readable(server.get_descriptor());
    std::this_thread::sleep_for(20ms);
    std::array<char, 16> buffer{};
    transfer = server.receive_bytes(buffer);
    EXPECT_LE(transfer.socket_delay, BootClock::now() - send_time);
  }
  EXPECT_GE(transfer.socket_delay, 20ms);
}

}  // namespace
}  // namespace fstore
