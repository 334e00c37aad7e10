#pragma once

#include <map>
#include <span>

#include "runtime/base/address.h"
#include "runtime/base/event_loop.h"
#include "runtime/base/task.h"
#include "runtime/net/host_resolver.h"

namespace fstore {

// Returns a socket that is connected to one of `addresses`. Attempts start at `first_index` and wrap around; the next
// one starts when an attempt fails or after 100 ms (RFC 8305). While attempts are unanswered, two more follow the last
// address. The error is a refusal, with `refusal_code`, only if every address that this host can use has refused.
Task<Result<FileDescriptor>> connect_to_any_address(EventLoop& loop, std::span<const SocketAddress> addresses,
                                                    size_t first_index, TimePoint deadline = kNoDeadline,
                                                    ErrorCode refusal_code = ErrorCode::kUnavailable);

// Blocks. If the name has several addresses, it returns one that has just accepted a connection.
Result<SocketAddress> resolve_reachable_address(std::string_view address, Duration timeout);

struct TcpConnection {
  FileDescriptor descriptor;
  std::string host;  // As in SocketAddress.
};

// Connects to nodes by HOST:PORT, with one resolver for each. Used from any EventLoop.
class TcpConnector {
 public:
  // See connect_to_any_address() for `refusal_code`.
  Task<Result<TcpConnection>> connect(std::string address, TimePoint deadline,
                                      ErrorCode refusal_code = ErrorCode::kUnavailable);

 private:
  HostResolver get_resolver(const std::string& address);

  Mutex mutex_;
  std::map<std::string, HostResolver> resolvers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
