#pragma once

#include <memory>
#include <span>
#include <vector>

#include "runtime/base/event_loop.h"
#include "runtime/base/task_group.h"
#include "server/auth/node_security.h"
#include "server/connection/connection_balancer.h"
#include "server/connection/listener.h"

namespace fstore {

struct ServerOptions {
  SessionOptions session;
  size_t max_connection_count = 65536;
  Duration busy_poll_time = kDefaultBusyPollTime;  // Of the reader loops. Zero disables polling.
  NodeSecurity* security = nullptr;                // Outlives the server. Null for neither users nor TLS.
};

// Accepts connections on the reader loops, and distributes them over those. It is constructed before the
// loops run and destroyed after they have stopped; the node and the loops outlive it.
class Server {
 public:
  Server(NodeApi& node, FileDescriptor listener, EventLoop& control_loop, std::span<EventLoop> reader_loops,
         const ServerOptions& options);

  // On the control loop. Stops accepting, and completes once every connection has got its replies, or at `deadline`.
  // It continues until `value_deadline` while clients keep receiving the values of their writes.
  Task<> drain(TimePoint deadline, TimePoint value_deadline = kDistantPast);

  SessionContext& get_context() { return context_; }

 private:
  Task<> supervise_readers();

  SessionContext context_;
  ConnectionBalancer balancer_;
  std::optional<Listener> listener_;
  TaskGroup tasks_;
};

}  // namespace fstore
