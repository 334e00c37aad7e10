#pragma once

#include "runtime/net/connect.h"
#include "runtime/net/transport.h"
#include "server/auth/node_security.h"

namespace fstore {

// Connects to other nodes over TCP. Used from any EventLoop. `security` must outlive it.
class SocketTransport final : public Transport {
 public:
  explicit SocketTransport(const NodeSecurity* security = nullptr) : security_(security) {}

  Task<Result<std::unique_ptr<Channel>>> connect(std::string address, ChannelKind kind, TimePoint deadline) override;

 private:
  const NodeSecurity* security_;
  TcpConnector tcp_connector_;
};

}  // namespace fstore
