#include "runtime/base/event_loop.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>
#include <functional>

#include "runtime/base/address.h"

namespace fstore {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

struct CallbackWatcher final : EventLoop::Watcher {
  std::function<void()> callback;
  void handle_events(uint32_t /*events*/) override { callback(); }
};

TEST(EventLoop, RunsEachThreadsCallbacksInOrder) {
  static constexpr int kCallbackCount = 5000;
  EventLoop loop;
  loop.start_thread("test");
  std::array<int, 4> next_values{};
  std::vector<std::jthread> producers;
  producers.reserve(next_values.size());
  for (int& next_value : next_values) {
    producers.emplace_back([&loop, &next_value] {
      for (int value = 0; value < kCallbackCount; ++value)
        loop.post([&next_value, value] { EXPECT_EQ(next_value++, value); });
    });
  }
  producers.clear();
  std::atomic<bool> is_drained = false;
  loop.post([&] { is_drained = true; });
  while (!is_drained) std::this_thread::yield();
  loop.stop();
  EXPECT_THAT(next_values, Each(kCallbackCount));
}

TEST(EventLoop, SkipsATimerCancelledByAnotherWithTheSameDeadline) {
  EventLoop loop;
  std::vector<int> fired;
  const TimePoint time = loop.get_time() + 2ms;
  TimerId second;
  loop.start_timer(time, [&] {
    fired.push_back(1);
    loop.cancel_timer(second);
  });
  second = loop.start_timer(time, [&] { fired.push_back(2); });
  loop.start_timer(time, [&] {
    fired.push_back(3);
    loop.stop();
  });
  loop.run();
  EXPECT_THAT(fired, ElementsAre(1, 3));
}

TEST(EventLoop, UnwatchSuppressesEventsAlreadyCollected) {
  EventLoop loop;
  const std::array descriptors{FileDescriptor(eventfd(1, 0)), FileDescriptor(eventfd(1, 0))};
  int call_count = 0;
  CallbackWatcher watcher;
  watcher.callback = [&] {
    ++call_count;
    for (const FileDescriptor& descriptor : descriptors) loop.unwatch(descriptor.get());
    loop.stop();
  };
  for (const FileDescriptor& descriptor : descriptors) loop.watch(descriptor.get(), EPOLLIN, watcher);
  loop.run();
  EXPECT_EQ(call_count, 1);
}

TEST(EventLoop, RunsWhatAPollerPostsWithoutAnEvent) {
  struct StoppingPoller final : EventLoop::Poller {
    EventLoop loop;
    int call_count = 0;
    bool poll() override {
      loop.post([this, count = ++call_count] {
        if (count == 6) loop.stop();  // Each iteration calls it twice.
      });
      return true;
    }
  } poller;
  poller.loop.add_poller(poller);
  poller.loop.run();
  EXPECT_EQ(poller.call_count, 6);
}

TEST(EventLoop, DestructionReleasesPendingCallbacks) {
  const auto resource = std::make_shared<int>(0);
  {
    EventLoop loop;
    loop.post([resource] { ++*resource; });
    loop.start_timer(kNoDeadline, [resource] { ++*resource; });
  }
  EXPECT_EQ(resource.use_count(), 1);
  EXPECT_EQ(*resource, 0);
}

TEST(Address, ClassifiesLoopbackAndWildcard) {
  EXPECT_TRUE(resolve_address("127.0.0.2:1")->is_loopback());
  EXPECT_TRUE(resolve_address("[::1]:1")->is_loopback());
  EXPECT_FALSE(resolve_address("127.0.0.1:1")->is_wildcard());
  EXPECT_TRUE(resolve_address("0.0.0.0:1")->is_wildcard());
  EXPECT_FALSE(resolve_address("[::]:1")->is_loopback());
}

TEST(Address, RejectsAMissingOrInvalidPart) {
  for (const char* address : {"", "127.0.0.1", "127.0.0.1:", ":80", "127.0.0.1:65536", "127.0.0.1:80x"}) {
    EXPECT_TRUE(has_error_code(resolve_address(address), ErrorCode::kInvalidArgument)) << address;
  }
}

TEST(Address, ListeningOnAPortInUseNamesTheAddressAndCause) {
  const FileDescriptor listener = listen_on_address("127.0.0.1:0").value();
  sockaddr_in bound{};
  socklen_t length = sizeof bound;
  ASSERT_EQ(getsockname(listener.get(), reinterpret_cast<sockaddr*>(&bound), &length), 0);
  const std::string address = fmt::format("127.0.0.1:{}", ntohs(bound.sin_port));
  const auto second = listen_on_address(address);
  ASSERT_FALSE(second);
  EXPECT_THAT(second.error().message, HasSubstr(address + ": Address already in use"));
}

}  // namespace
}  // namespace fstore
