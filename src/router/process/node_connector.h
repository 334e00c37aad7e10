#pragma once

#include "router/nodes/stream.h"
#include "runtime/base/task_group.h"
#include "runtime/net/connect.h"
#include "server/auth/node_security.h"

namespace fstore::router {

// Opens sockets to nodes. TLS handshakes take milliseconds, so they run on its own thread.
class NodeConnector final : public StreamTransport {
 public:
  explicit NodeConnector(const NodeSecurity& security);
  ~NodeConnector() override { stop(); }
  NodeConnector(const NodeConnector&) = delete;
  NodeConnector& operator=(const NodeConnector&) = delete;

  // Called on any EventLoop.
  Task<Result<std::unique_ptr<Stream>>> connect(std::string address, TimePoint deadline) override;
  [[nodiscard]] std::string get_login_command() const override;
  // No result is delivered afterwards.
  void stop();

 private:
  Task<> deliver_socket(std::string address, TimePoint deadline, Promise<Result<Socket>> promise);
  Task<Result<Socket>> open_socket(const std::string& address, TimePoint deadline);

  const NodeSecurity& security_;
  EventLoop connect_loop_;
  TcpConnector tcp_connector_;
  TaskGroup tasks_;
};

}  // namespace fstore::router
