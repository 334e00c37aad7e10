#pragma once

#include <array>

#include "runtime/base/event_loop.h"
#include "runtime/base/future.h"
#include "runtime/net/transport.h"
#include "server/auth/node_security.h"

namespace fstore {

// Connects to other nodes over TCP. Used from any EventLoop. `security` must outlive it.
class SocketTransport final : public Transport {
 public:
  explicit SocketTransport(const NodeSecurity* security = nullptr);

  Task<Result<std::unique_ptr<Channel>>> connect(std::string address, ChannelKind kind, TimePoint deadline) override;

 private:
  // A host name lookup blocks its thread, so the lookups of one address stay on one thread.
  struct Resolver {
    std::string address;
    std::atomic<size_t> lookup_count = 0;  // Those that are unfinished.
    EventLoop loop;
  };

  Future<Result<SocketAddress>> start_lookup(const std::string& address, TimePoint deadline);

  const NodeSecurity* security_;
  Mutex mutex_;
  std::array<Resolver, 4> resolvers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
