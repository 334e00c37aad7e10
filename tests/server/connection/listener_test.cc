#include "server/connection/listener.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include "runtime/base/address.h"

namespace fstore {
namespace {

TEST(Listener, AcceptsABurstAndThenOneConnectionPerInterval) {
  constexpr size_t kPacedCount = 20;
  constexpr size_t kClientCount = 257 + kPacedCount;
  constexpr Duration kInterval = 10ms;
  FileDescriptor socket = listen_on_address("127.0.0.1:0").value();
  sockaddr_in bound{};
  socklen_t length = sizeof bound;
  ASSERT_EQ(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&bound), &length), 0);
  const SocketAddress address = resolve_address(fmt::format("127.0.0.1:{}", ntohs(bound.sin_port))).value();
  std::vector<FileDescriptor> clients;
  while (clients.size() < kClientCount) clients.push_back(start_connecting(address).value());

  EventLoop loop;
  std::atomic<uint64_t> failure_count = 0;
  size_t accepted_count = 0;
  Listener listener(std::move(socket), loop,
                    {1, kClientCount, nullptr, 0s, failure_count, failure_count, [&] { return accepted_count; },
                     [&](size_t /*thread_index*/, Socket /*socket*/) {
                       if (++accepted_count == kClientCount) loop.stop();
                     }});
  listener.set_accept_interval(kInterval);
  const TimePoint start_time = loop.get_time();
  loop.start_timer(start_time + 60s, [&] { loop.stop(); });
  loop.run();
  EXPECT_EQ(accepted_count, kClientCount);
  EXPECT_EQ(failure_count, 0);
  EXPECT_GE(loop.get_time() - start_time, int{kPacedCount} * kInterval);
}

}  // namespace
}  // namespace fstore
