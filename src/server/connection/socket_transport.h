#pragma once

#include "runtime/base/event_loop.h"
#include "runtime/net/transport.h"
#include "server/auth/node_security.h"

namespace fstore {

// Connects to other nodes over TCP. Used from `control_loop`, which must outlive it, as must `security`.
class SocketTransport final : public Transport {
 public:
  explicit SocketTransport(EventLoop& control_loop, const NodeSecurity* security = nullptr);

  Task<Result<std::unique_ptr<Channel>>> connect(std::string address, TimePoint deadline) override;

 private:
  EventLoop& control_loop_;
  const NodeSecurity* security_;
  EventLoop resolver_loop_;  // A host name lookup blocks its thread.
};

}  // namespace fstore
