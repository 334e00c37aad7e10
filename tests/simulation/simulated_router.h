#pragma once

#include "router/session/router.h"
#include "simulation/cluster.h"

namespace fstore::simulation {

// A machine that runs one production Router at a time. Its seeds are other names of the cluster's nodes, which never
// reach a copy of the database; the addresses that it discovers can.
class SimulatedRouter {
 public:
  SimulatedRouter(Cluster& cluster, std::string address, router::RouterOptions options = {});
  ~SimulatedRouter();

  // These two do nothing if it is already in that state.
  void start();
  void crash();
  // If the router is not running, the connection is closed from the start.
  std::shared_ptr<ClientConnection> connect_client();

  [[nodiscard]] const std::string& get_address() const { return address_; }
  [[nodiscard]] bool is_running() const { return process_ != nullptr; }
  // These two require that it is running.
  [[nodiscard]] VirtualExecutor& get_executor() const;
  [[nodiscard]] const router::RouterContext& get_context() const;

 private:
  struct Process;

  Cluster& cluster_;
  std::string address_;
  router::RouterOptions options_;
  std::unique_ptr<router::StreamTransport> transport_;
  std::unique_ptr<Process> process_;
};

}  // namespace fstore::simulation
