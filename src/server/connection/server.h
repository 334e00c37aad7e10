#pragma once

#include <memory>
#include <span>
#include <vector>

#include "runtime/base/event_loop.h"
#include "runtime/base/task_group.h"
#include "server/auth/node_security.h"
#include "server/connection/connection_group.h"
#include "server/connection/tls_acceptor.h"

namespace fstore {

struct ServerOptions {
  SessionOptions session;
  size_t max_connection_count = 65536;
  Duration busy_poll_time = kDefaultBusyPollTime;  // Of the reader loops. Zero disables polling.
  NodeSecurity* security = nullptr;                // Outlives the server. Null for neither users nor TLS.
};

// Accepts connections on the control loop and distributes them over the reader loops. It is constructed before the
// loops run and destroyed after they have stopped; the node and the loops outlive it.
class Server final : private EventLoop::Watcher {
 public:
  Server(NodeApi& node, FileDescriptor listener, EventLoop& control_loop, std::span<EventLoop> reader_loops,
         const ServerOptions& options);
  ~Server() override;

  // On the control loop. Stops accepting, and completes once every connection has got its replies, or at `deadline`.
  Task<> drain(TimePoint deadline);

  SessionContext& get_context() { return context_; }

 private:
  void handle_events(uint32_t events) override;
  // Returns false if no further connection can be accepted now.
  bool accept_connection();
  void assign_connection(Socket socket);
  void reject_connection(Socket socket);
  Task<> pause_accepting();
  Task<> enforce_memory_limit();
  [[nodiscard]] size_t get_connection_count() const;

  FileDescriptor listener_;
  EventLoop& control_loop_;
  const size_t max_connection_count_;
  const NodeSecurity* security_;
  SessionContext context_;
  std::vector<std::unique_ptr<ConnectionGroup>> groups_;
  std::vector<std::unique_ptr<TlsAcceptor>> tls_acceptors_;  // One per group, or none.
  size_t next_group_index_ = 0;
  TimePoint last_warning_time_ = kDistantPast;
  TaskGroup tasks_;
};

}  // namespace fstore
