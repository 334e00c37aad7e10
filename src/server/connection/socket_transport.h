#pragma once

#include "runtime/base/event_loop.h"
#include "runtime/net/transport.h"
#include "server/auth/node_security.h"

namespace fstore {

// Connects to other nodes over TCP. Used from any EventLoop. `security` must outlive it.
class SocketTransport final : public Transport {
 public:
  explicit SocketTransport(const NodeSecurity* security = nullptr);

  Task<Result<std::unique_ptr<Channel>>> connect(std::string address, ChannelKind kind, TimePoint deadline) override;

 private:
  const NodeSecurity* security_;
  EventLoop resolver_loop_;  // A host name lookup blocks its thread.
};

}  // namespace fstore
