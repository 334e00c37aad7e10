#include "server/connection/server.h"

namespace fstore {
namespace {

constexpr Duration kDrainCheckInterval = 2ms;
// Without users, any client can get an exemption from --max-clients.
constexpr size_t kMaxExemptCount = 1024;
constexpr Duration kValueStallTimeout = 5s;
// Opening and closing a connection takes about half of this, so a flood of them gets a third of the readers' spare
// time.
constexpr Duration kIdleTimePerAccept = 100us;
// A saturated node still accepts 2,500 connections per second.
constexpr double kMinIdleCpuCount = 0.25;

SessionOptions get_session_options(const ServerOptions& options) {
  SessionOptions session = options.session;
  if (options.security != nullptr) session.authenticator = options.security->get_authenticator();
  return session;
}

}  // namespace

Server::Server(NodeApi& node, FileDescriptor listener, EventLoop& control_loop, std::span<EventLoop> reader_loops,
               const ServerOptions& options)
    : context_(node, get_session_options(options)), balancer_(context_, reader_loops, control_loop) {
  for (EventLoop& loop : reader_loops) {
    loop.post([&loop, poll_time = options.busy_poll_time] {
      set_current_thread_slice(kReaderSliceDuration);
      if (poll_time > Duration::zero()) loop.enable_busy_polling(poll_time);
    });
  }
  listener_.emplace(
      std::move(listener), reader_loops,
      Listener::Options{
          reader_loops.size(), options.max_connection_count, options.security, options.session.auth_timeout,
          context_.rejected_connection_count, context_.failed_handshake_count,
          [this] {
            const size_t count = balancer_.get_connection_count();
            return count - std::min({context_.clients.get_exempt_count(), count, kMaxExemptCount});
          },
          [this](size_t index, Socket socket) { balancer_.add_accepted_connection(index, std::move(socket)); },
          &context_.clients.get_anonymous_connections(),
          [this](size_t index, Socket socket) {
            balancer_.add_connection(index, std::move(socket), /*is_reserved=*/true);
          }});
  const Executor::Scope scope(control_loop);
  tasks_.spawn(supervise_readers());
}

Task<> Server::drain(TimePoint deadline, TimePoint value_deadline) {
  tasks_.cancel_all();
  listener_->stop_listening();
  balancer_.drain_connections();
  const auto get_end_time = [&] {
    return std::max(deadline, std::min(context_.value_transfer_time.load() + kValueStallTimeout, value_deadline));
  };
  while (balancer_.get_connection_count() > 0 && get_current_time() < get_end_time())
    co_await sleep_for(kDrainCheckInterval);
}

// Runs on the control loop, so that reader loops need no timer.
Task<> Server::supervise_readers() {
  const Authenticator* authenticator = context_.options.authenticator;
  uint64_t users_generation = 0;
  while (true) {
    co_await sleep_for(kBalancingInterval);
    const double idle_cpu_count = balancer_.balance_load(get_current_time());
    listener_->set_accept_interval(
        std::chrono::duration_cast<Duration>(kIdleTimePerAccept / std::max(idle_cpu_count, kMinIdleCpuCount)));
    if (context_.node.get_client_memory().is_under_pressure()) balancer_.reclaim_memory();
    if (authenticator != nullptr && authenticator->get_generation() != users_generation) {
      users_generation = authenticator->get_generation();
      for (const auto& client : context_.clients.list_clients()) client->refresh_login();
    }
  }
}

}  // namespace fstore
