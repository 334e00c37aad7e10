#include "runtime/net/connect.h"

#include <poll.h>

#include <algorithm>
#include <cerrno>
#include <list>

#include "runtime/base/signal.h"
#include "runtime/base/task_runner.h"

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

  // Requires is_finished(). Returns the socket, or an error number.
  tl::expected<FileDescriptor, int> take_result() {
    int error_number = 0;
    socklen_t size = sizeof error_number;
    getsockopt(descriptor_.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    if (error_number != 0) return tl::unexpected(error_number);
    loop_.unwatch(descriptor_.get());
    return std::move(descriptor_);
  }

 private:
  void handle_events(uint32_t /*events*/) override { finished_.notify_all(); }

  EventLoop& loop_;
  FileDescriptor descriptor_;
  Signal& finished_;
};

Task<Result<FileDescriptor>> connect_on_current_loop(std::span<const SocketAddress> addresses, TimePoint deadline,
                                                     ErrorCode refusal_code) {
  co_return co_await connect_to_any_address(dynamic_cast<EventLoop&>(Executor::get_current()), addresses, 0, deadline,
                                            refusal_code);
}

Task<Result<FileDescriptor>> connect_within(std::span<const SocketAddress> addresses, Duration timeout) {
  co_return co_await connect_on_current_loop(addresses, get_current_time() + timeout, ErrorCode::kUnavailable);
}

}  // namespace

Task<Result<FileDescriptor>> connect_to_any_address(EventLoop& loop, std::span<const SocketAddress> addresses,
                                                    size_t first_index, TimePoint deadline, ErrorCode refusal_code) {
  Signal finished;
  std::list<Attempt> attempts;
  Error start_error{ErrorCode::kUnavailable, "cannot connect: the host has no address"};
  int error_number = 0;                 // Of an attempt that has started. Any other replaces ECONNREFUSED.
  TimePoint start_time = kDistantPast;  // Of the next attempt.
  for (size_t count = 0; count < addresses.size() || !attempts.empty();) {
    const bool can_start = count < addresses.size() + kMaxRepeatedAttemptCount;
    if (const auto attempt = std::ranges::find_if(attempts, &Attempt::is_finished); attempt != attempts.end()) {
      tl::expected<FileDescriptor, int> result = attempt->take_result();
      if (result) co_return std::move(*result);
      if (error_number == 0 || error_number == ECONNREFUSED) error_number = result.error();
      attempts.erase(attempt);
      start_time = kDistantPast;
    } else if (loop.get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "timeout while connecting");
    } else if (can_start && loop.get_time() >= start_time) {
      Result<FileDescriptor> descriptor = start_connecting(addresses[(first_index + count++) % addresses.size()]);
      if (!descriptor) {
        start_error = descriptor.error();
        continue;
      }
      attempts.emplace_back(loop, std::move(*descriptor), finished);
      start_time = loop.get_time() + kAttemptDelay;
    } else {
      co_await finished.wait(std::min(deadline, can_start ? start_time : kNoDeadline));
    }
  }
  if (error_number == 0) co_return tl::unexpected(start_error);
  co_return make_error(error_number == ECONNREFUSED ? refusal_code : ErrorCode::kUnavailable, "cannot connect: {}",
                       describe_errno(error_number));
}

Result<SocketAddress> resolve_reachable_address(std::string_view address, Duration timeout) {
  const Result<std::vector<SocketAddress>> addresses = resolve_all_addresses(address);
  FSTORE_RETURN_IF_ERROR(addresses);
  SocketAddress result = addresses->front();
  if (addresses->size() == 1) return result;
  const Result<FileDescriptor> descriptor = TaskRunner("connect").run_task(connect_within(*addresses, timeout));
  FSTORE_RETURN_IF_ERROR(descriptor);
  result.length = sizeof result.storage;
  if (getpeername(descriptor->get(), reinterpret_cast<sockaddr*>(&result.storage), &result.length) == 0) return result;
  return make_error(ErrorCode::kUnavailable, "cannot connect: {}", describe_errno(errno));
}

Task<Result<TcpConnection>> TcpConnector::connect(std::string address, TimePoint deadline, ErrorCode refusal_code) {
  const HostResolver resolver = get_resolver(address);
  const Result<HostResolver::Addresses> addresses = co_await resolver.get_addresses(deadline);
  if (!addresses) co_return make_error(ErrorCode::kUnavailable, "{}", addresses.error().message);
  Result<FileDescriptor> descriptor = co_await connect_on_current_loop(**addresses, deadline, refusal_code);
  FSTORE_CO_RETURN_IF_ERROR(descriptor);
  co_return TcpConnection{std::move(*descriptor), (*addresses)->front().host};
}

HostResolver TcpConnector::get_resolver(const std::string& address) {
  const MutexLock lock(mutex_);
  return resolvers_.try_emplace(address, address).first->second;
}

}  // namespace fstore
