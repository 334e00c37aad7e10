#include "server/connection/listener.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <cerrno>

namespace fstore {
namespace {

constexpr int kMaxAcceptsPerEvent = 64;
// The pool of one client.
constexpr int kMaxBurstCount = 256;
constexpr Duration kAcceptRetryDelay = 50ms;
constexpr Duration kWarningInterval = 10s;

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

// Linux doubles a process's descriptor table when it is full, and blocks the caller for an RCU grace period of 20 to 40
// ms each time. That would delay the connections of every burst that is larger than those before it.
void expand_descriptor_table(int open_descriptor) {
  constexpr size_t kMaxDescriptorCount = 1 << 17;  // The table then takes 1 MiB.
  const size_t descriptor_count = std::min(count_available_descriptors(), kMaxDescriptorCount);
  const FileDescriptor copy(fcntl(open_descriptor, F_DUPFD_CLOEXEC, static_cast<int>(descriptor_count) - 1));
}

}  // namespace

size_t count_available_descriptors() {
  constexpr size_t kReservedDescriptorCount = 4096;
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return SIZE_MAX;
  return limit.rlim_cur - std::min<size_t>(limit.rlim_cur / 2, kReservedDescriptorCount);
}

Listener::Listener(FileDescriptor socket, EventLoop& loop, Options options)
    : socket_(std::move(socket)), loop_(loop), options_(std::move(options)) {
  if (const size_t available_count = count_available_descriptors(); available_count < options_.max_connection_count) {
    spdlog::info("RLIMIT_NOFILE allows at most {} clients", available_count);
    options_.max_connection_count = available_count;
  }
  if (options_.anonymous_connections == nullptr) options_.anonymous_connections = &own_anonymous_connections_;
  const bool uses_tls = options_.security != nullptr && options_.security->get_tls_context();
  while (uses_tls && tls_acceptors_.size() < options_.thread_count) {
    tls_acceptors_.push_back(std::make_unique<TlsAcceptor>(options_.handshake_timeout, options_.thread_count,
                                                           options_.failed_handshake_count,
                                                           *options_.anonymous_connections));
  }
  enable_keepalive(socket_);
  descriptor_table_thread_ = std::jthread(expand_descriptor_table, socket_.get());
  loop_.watch(socket_.get(), EPOLLIN, *this);
}

Listener::~Listener() { loop_.unwatch(socket_.get()); }

void Listener::handle_events(uint32_t /*events*/) {
  const TimePoint now = loop_.get_time();
  next_accept_time_ = std::max(next_accept_time_, now - kMaxBurstCount * accept_interval_);
  for (int count = 0; count < kMaxAcceptsPerEvent; ++count) {
    if (next_accept_time_ > now) return tasks_.spawn(pause_accepting(next_accept_time_ - now));
    if (!accept_connection()) return;
    next_accept_time_ += accept_interval_;
  }
}

bool Listener::accept_connection() {
  FileDescriptor descriptor(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!descriptor.is_open()) {
    const int error_number = errno;
    if (error_number != EMFILE && error_number != ENFILE && error_number != ENOBUFS && error_number != ENOMEM) {
      return error_number != EAGAIN;  // Other errors concern one pending connection only.
    }
    if (const TimePoint now = loop_.get_time(); now - last_warning_time_ >= kWarningInterval) {
      last_warning_time_ = now;
      spdlog::warn("cannot accept connections: {}", describe_errno(error_number));
    }
    tasks_.spawn(pause_accepting(kAcceptRetryDelay));
    return false;
  }
  if (get_connection_count() >= options_.max_connection_count &&
      !options_.anonymous_connections->try_evict_oldest(loop_.get_time())) {
    reject_connection(Socket(std::move(descriptor)));
  } else {
    assign_connection(Socket(std::move(descriptor)));
  }
  return true;
}

void Listener::assign_connection(Socket socket) {
  const size_t index = next_thread_index_++ % options_.thread_count;
  if (tls_acceptors_.empty()) return options_.add_connection(index, std::move(socket));
  tls_acceptors_[index]->add_socket(
      std::move(socket), *options_.security->get_tls_context(),
      [this, index](Socket established) { options_.add_connection(index, std::move(established)); });
}

void Listener::reject_connection(Socket socket) {
  ++options_.rejected_connection_count;
  if (tls_acceptors_.empty()) socket.send_bytes("-ERR max number of clients reached\r\n");
}

// The socket stays readable meanwhile, so the loop would spin.
Task<> Listener::pause_accepting(Duration duration) {
  loop_.unwatch(socket_.get());
  co_await sleep_for(duration);
  loop_.watch(socket_.get(), EPOLLIN, *this);
}

size_t Listener::get_connection_count() const {
  size_t count = options_.count_connections();
  for (const auto& acceptor : tls_acceptors_) count += acceptor->get_socket_count();
  return count;
}

}  // namespace fstore
