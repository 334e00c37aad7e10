#include "runtime/net/connect.h"

#include <poll.h>

#include <algorithm>
#include <list>

#include "runtime/base/signal.h"

namespace fstore {
namespace {

constexpr Duration kAttemptDelay = 100ms;
// The kernel repeats a lost SYN only after a second, for which a log PUT would block every write.
constexpr size_t kMaxRepeatedAttemptCount = 2;

class Attempt final : private EventLoop::Watcher {
 public:
  Attempt(EventLoop& loop, FileDescriptor descriptor, Signal& finished)
      : loop_(loop), descriptor_(std::move(descriptor)), finished_(finished) {
    loop_.watch(descriptor_.get(), EPOLLOUT | EPOLLET, *this);
  }
  ~Attempt() override {
    if (descriptor_.is_open()) loop_.unwatch(descriptor_.get());
  }
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;

  // Queries the kernel, because an event can belong to an earlier socket with the same descriptor.
  [[nodiscard]] bool is_finished() const {
    pollfd entry{.fd = descriptor_.get(), .events = POLLOUT};
    return poll(&entry, 1, 0) > 0;
  }

  // Requires is_finished().
  Result<FileDescriptor> take_result() {
    int error_number = 0;
    socklen_t size = sizeof error_number;
    getsockopt(descriptor_.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    if (error_number != 0)
      return make_error(ErrorCode::kUnavailable, "cannot connect: {}", describe_errno(error_number));
    loop_.unwatch(descriptor_.get());
    return std::move(descriptor_);
  }

 private:
  void handle_events(uint32_t /*events*/) override { finished_.notify_all(); }

  EventLoop& loop_;
  FileDescriptor descriptor_;
  Signal& finished_;
};

}  // namespace

Task<Result<FileDescriptor>> connect_to_any_address(EventLoop& loop, std::span<const SocketAddress> addresses,
                                                    size_t first_index) {
  Signal finished;
  std::list<Attempt> attempts;
  Result<FileDescriptor> result = make_error(ErrorCode::kUnavailable, "cannot connect: the host has no address");
  TimePoint start_time = kDistantPast;  // Of the next attempt.
  for (size_t count = 0; count < addresses.size() || !attempts.empty();) {
    const bool can_start = count < addresses.size() + kMaxRepeatedAttemptCount;
    if (const auto attempt = std::ranges::find_if(attempts, &Attempt::is_finished); attempt != attempts.end()) {
      result = attempt->take_result();
      if (result) break;
      attempts.erase(attempt);
      start_time = kDistantPast;
    } else if (can_start && loop.get_time() >= start_time) {
      result = start_connecting(addresses[(first_index + count++) % addresses.size()]);
      if (!result) continue;
      attempts.emplace_back(loop, std::move(*result), finished);
      start_time = loop.get_time() + kAttemptDelay;
    } else {
      co_await finished.wait(can_start ? start_time : kNoDeadline);
    }
  }
  co_return result;
}

}  // namespace fstore
