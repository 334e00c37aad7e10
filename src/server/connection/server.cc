#include "server/connection/server.h"

namespace fstore {
namespace {

constexpr Duration kMemoryCheckInterval = 20ms;
constexpr Duration kDrainCheckInterval = 2ms;

SessionOptions get_session_options(const ServerOptions& options) {
  SessionOptions session = options.session;
  if (options.security != nullptr) session.authenticator = options.security->get_authenticator();
  return session;
}

}  // namespace

Server::Server(NodeApi& node, FileDescriptor listener, EventLoop& control_loop, std::span<EventLoop> reader_loops,
               const ServerOptions& options)
    : context_(node, get_session_options(options)) {
  for (EventLoop& loop : reader_loops) {
    loop.post([&loop, poll_time = options.busy_poll_time] {
      set_current_thread_slice(kReaderSliceDuration);
      if (poll_time > Duration::zero()) loop.enable_busy_polling(poll_time);
    });
    groups_.push_back(std::make_unique<ConnectionGroup>(context_, loop, control_loop));
  }
  enable_arrival_times(listener.get());
  listener_.emplace(
      std::move(listener), control_loop,
      Listener::Options{reader_loops.size(), options.max_connection_count, options.security,
                        options.session.auth_timeout, context_.rejected_connection_count,
                        context_.failed_handshake_count, [this] { return get_connection_count(); },
                        [this](size_t index, Socket socket) { groups_[index]->add_connection(std::move(socket)); }});
  const Executor::Scope scope(control_loop);
  tasks_.spawn(enforce_memory_limit());
}

Task<> Server::drain(TimePoint deadline) {
  tasks_.cancel_all();
  listener_.reset();
  for (const auto& group : groups_) group->drain_connections();
  while (get_connection_count() > 0 && get_current_time() < deadline) co_await sleep_for(kDrainCheckInterval);
}

// Runs on the control loop, so that reader loops need no timer.
Task<> Server::enforce_memory_limit() {
  while (true) {
    co_await sleep_for(kMemoryCheckInterval);
    if (!context_.node.get_client_memory().is_under_pressure()) continue;
    for (const auto& group : groups_) group->reclaim_memory();
  }
}

size_t Server::get_connection_count() const {
  size_t count = 0;
  for (const auto& group : groups_) count += group->get_connection_count();
  return count;
}

}  // namespace fstore
