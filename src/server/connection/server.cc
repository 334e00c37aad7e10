#include "server/connection/server.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <cerrno>

namespace fstore {
namespace {

constexpr int kMaxAcceptsPerEvent = 64;
constexpr Duration kAcceptRetryDelay = 50ms;
constexpr Duration kWarningInterval = 10s;
constexpr Duration kMemoryCheckInterval = 20ms;
constexpr Duration kDrainCheckInterval = 2ms;

// Clients must leave descriptors for the store client and for replication, or the node could not make progress.
size_t limit_connection_count(size_t requested_count) {
  constexpr size_t kReservedDescriptorCount = 4096;
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return requested_count;
  const size_t available_count = limit.rlim_cur - std::min<size_t>(limit.rlim_cur / 2, kReservedDescriptorCount);
  if (available_count < requested_count) {
    spdlog::info("RLIMIT_NOFILE is {}, so at most {} clients are accepted", limit.rlim_cur, available_count);
  }
  return std::min(requested_count, available_count);
}

// Accepted sockets inherit these options, so that the session of a vanished client ends after about 90 s.
void enable_keepalive(const FileDescriptor& listener) {
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(listener.get(), level, name, &value, sizeof value);
  };
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 3);
}

SessionOptions get_session_options(const ServerOptions& options) {
  SessionOptions session = options.session;
  if (options.security != nullptr) session.authenticator = options.security->get_authenticator();
  return session;
}

}  // namespace

Server::Server(NodeApi& node, FileDescriptor listener, EventLoop& control_loop, std::span<EventLoop> reader_loops,
               const ServerOptions& options)
    : listener_(std::move(listener)),
      control_loop_(control_loop),
      max_connection_count_(limit_connection_count(options.max_connection_count)),
      security_(options.security),
      context_(node, get_session_options(options)) {
  for (EventLoop& loop : reader_loops) {
    loop.post([&loop, poll_time = options.busy_poll_time] {
      set_current_thread_slice(kReaderSliceDuration);
      if (poll_time > Duration::zero()) loop.enable_busy_polling(poll_time);
    });
    groups_.push_back(std::make_unique<ConnectionGroup>(context_, loop, control_loop));
    if (security_ == nullptr || !security_->get_tls_context()) continue;
    tls_acceptors_.push_back(std::make_unique<TlsAcceptor>(options.session.auth_timeout, reader_loops.size(),
                                                           context_.failed_handshake_count));
  }
  enable_keepalive(listener_);
  enable_arrival_times(listener_.get());
  control_loop_.watch(listener_.get(), EPOLLIN, *this);
  const Executor::Scope scope(control_loop_);
  tasks_.spawn(enforce_memory_limit());
}

Server::~Server() {
  if (listener_.is_open()) control_loop_.unwatch(listener_.get());
}

Task<> Server::drain(TimePoint deadline) {
  tasks_.cancel_all();
  control_loop_.unwatch(listener_.get());
  listener_ = FileDescriptor();
  tls_acceptors_.clear();
  for (const auto& group : groups_) group->drain_connections();
  while (get_connection_count() > 0 && get_current_time() < deadline) co_await sleep_for(kDrainCheckInterval);
}

void Server::handle_events(uint32_t /*events*/) {
  for (int count = 0; count < kMaxAcceptsPerEvent; ++count) {
    if (!accept_connection()) return;
  }
}

bool Server::accept_connection() {
  FileDescriptor descriptor(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!descriptor.is_open()) {
    const int error_number = errno;
    if (error_number != EMFILE && error_number != ENFILE && error_number != ENOBUFS && error_number != ENOMEM) {
      return error_number != EAGAIN;  // Other errors concern one pending connection only.
    }
    if (const TimePoint now = control_loop_.get_time(); now - last_warning_time_ >= kWarningInterval) {
      last_warning_time_ = now;
      spdlog::warn("cannot accept connections: {}", describe_errno(error_number));
    }
    tasks_.spawn(pause_accepting());
    return false;
  }
  if (get_connection_count() >= max_connection_count_) {
    reject_connection(Socket(std::move(descriptor)));
  } else {
    assign_connection(Socket(std::move(descriptor)));
  }
  return true;
}

void Server::assign_connection(Socket socket) {
  const size_t index = next_group_index_++ % groups_.size();
  ConnectionGroup& group = *groups_[index];
  if (tls_acceptors_.empty()) return group.add_connection(std::move(socket));
  tls_acceptors_[index]->add_socket(std::move(socket), *security_->get_tls_context(),
                                    [&group](Socket established) { group.add_connection(std::move(established)); });
}

void Server::reject_connection(Socket socket) {
  ++context_.rejected_connection_count;
  if (tls_acceptors_.empty()) socket.send_bytes("-ERR max number of clients reached\r\n");
}

// The listener stays readable while accept() fails, so the loop would spin.
Task<> Server::pause_accepting() {
  control_loop_.unwatch(listener_.get());
  co_await sleep_for(kAcceptRetryDelay);
  control_loop_.watch(listener_.get(), EPOLLIN, *this);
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
  for (const auto& acceptor : tls_acceptors_) count += acceptor->get_socket_count();
  return count;
}

}  // namespace fstore
