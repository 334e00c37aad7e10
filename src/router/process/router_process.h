#pragma once

#include "router/process/node_connector.h"
#include "router/session/router.h"
#include "server/connection/listener.h"
#include "server/process/monitoring_server.h"

namespace fstore::router {

struct RouterProcessOptions {
  RouterOptions router;  // Its limits are those of the process.
  size_t thread_count = 1;
  size_t max_client_count = 65536;
  Duration busy_poll_time{};
};

// The threads and sockets of `fstore router`. Each thread runs its own Router, and they share the ProcessState.
class RouterProcess final : private MonitoringServer::Endpoints {
 public:
  RouterProcess(const RouterProcessOptions& options, const NodeSecurity& security, FileDescriptor listener,
                MetricsListener metrics_listener);
  ~RouterProcess() override;
  RouterProcess(const RouterProcess&) = delete;
  RouterProcess& operator=(const RouterProcess&) = delete;

  // Fails /readyz, serves for `period`, stops listening, and completes once every client has its replies. The default
  // period is that of a follower.
  Future<Status> drain(std::optional<Duration> period);

 private:
  // These run on the first router's loop.
  std::vector<Metric> collect_metrics() override;
  HttpResponse answer_health() override;
  HttpResponse answer_readiness(const HttpFields& query) override;

  void add_client(size_t thread_index, Socket socket);
  Task<> drain_clients(Duration period, Promise<Status> finished);
  // Calls `action` on each router, and waits until all clients are closed or `timeout` has passed.
  Task<> wait_for_clients(void (Router::*action)(), Duration timeout);

  ProcessState state_;
  EventLoop control_loop_;
  std::vector<EventLoop> loops_;
  NodeConnector connector_;
  std::deque<Router> routers_;
  std::optional<Listener> listener_;
  std::optional<MonitoringServer> monitoring_;
  TaskGroup control_tasks_;
};

}  // namespace fstore::router
