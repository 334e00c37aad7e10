#pragma once

#include <map>

#include "router/nodes/stream.h"
#include "runtime/base/task_group.h"
#include "runtime/http/host_resolver.h"
#include "server/auth/node_security.h"

namespace fstore::router {

// Opens sockets to nodes. Lookups and TLS handshakes take milliseconds, so they run on its own threads.
class NodeConnector final : public StreamTransport {
 public:
  explicit NodeConnector(const NodeSecurity& security);
  ~NodeConnector() override { stop(); }
  NodeConnector(const NodeConnector&) = delete;
  NodeConnector& operator=(const NodeConnector&) = delete;

  // Called on any EventLoop.
  Task<Result<std::unique_ptr<Stream>>> connect(std::string address, TimePoint deadline) override;
  [[nodiscard]] std::string get_login_command() const override;
  // Joins the threads.
  void stop();

 private:
  // A lookup blocks its thread, so each address has its own.
  struct Resolver {
    std::shared_ptr<HostResolver> resolver;
    TimePoint use_time;
  };

  std::shared_ptr<HostResolver> get_resolver(const std::string& address);
  Task<> deliver_socket(std::string address, TimePoint deadline, Promise<Result<Socket>> promise);
  Task<Result<Socket>> open_socket(const std::string& address, TimePoint deadline);

  const NodeSecurity& security_;
  EventLoop connect_loop_;
  std::map<std::string, Resolver> resolvers_;  // By address. Used on connect_loop_.
  TaskGroup tasks_;
};

}  // namespace fstore::router
