#include "server/connection/listener.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <cerrno>

#include "runtime/base/task_group.h"

namespace fstore {
namespace {

// A flood of connections must not delay the other clients of an accepting loop.
constexpr int kMaxAcceptsPerEvent = 8;
// The pool of one client.
constexpr int kMaxBurstCount = 256;
constexpr size_t kReservedConnectionCount = 64;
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

// Accepts on one loop.
class Listener::Acceptor final : private EventLoop::Watcher {
 public:
  Acceptor(Listener& listener, EventLoop& loop) : listener_(listener), loop_(loop) { watch_socket(); }
  ~Acceptor() override { loop_.unwatch(descriptor_); }

 private:
  // A connection wakes only one of the loops that sleep.
  void watch_socket() { loop_.watch(descriptor_, EPOLLIN | EPOLLEXCLUSIVE, *this); }

  // The loops share the rate limit without a lock, so concurrent ones can slightly exceed it.
  void handle_events(uint32_t /*events*/) override {
    const TimePoint now = loop_.get_time();
    const Duration interval = listener_.accept_interval_;
    for (int count = 0; count < kMaxAcceptsPerEvent; ++count) {
      const TimePoint accept_time = std::max(listener_.next_accept_time_.load(), now - kMaxBurstCount * interval);
      if (accept_time > now && interval > 0s) return tasks_.spawn(pause_accepting(accept_time - now));
      if (!accept_connection(now)) return;
      listener_.next_accept_time_ = std::max(listener_.next_accept_time_.load(), accept_time) + interval;
    }
  }

  // Returns false if no further connection can be accepted now.
  bool accept_connection(TimePoint now) {
    FileDescriptor descriptor(accept4(descriptor_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (descriptor.is_open()) {
      listener_.admit_connection(Socket(std::move(descriptor)), now);
      return true;
    }
    const int error_number = errno;
    if (error_number == EINVAL) {  // After stop_listening().
      loop_.unwatch(descriptor_);
      return false;
    }
    if (error_number != EMFILE && error_number != ENFILE && error_number != ENOBUFS && error_number != ENOMEM) {
      return error_number != EAGAIN;  // Other errors concern one pending connection only.
    }
    if (now - listener_.last_warning_time_.load() >= kWarningInterval) {
      listener_.last_warning_time_ = now;
      spdlog::warn("cannot accept connections: {}", describe_errno(error_number));
    }
    tasks_.spawn(pause_accepting(kAcceptRetryDelay));
    return false;
  }

  // The socket stays readable meanwhile, so the loop would spin.
  Task<> pause_accepting(Duration duration) {
    loop_.unwatch(descriptor_);
    co_await sleep_for(duration);
    watch_socket();
  }

  Listener& listener_;
  EventLoop& loop_;
  const int descriptor_ = listener_.socket_.get();
  TaskGroup tasks_;
};

Listener::Listener(FileDescriptor socket, std::span<EventLoop> loops, Options options)
    : socket_(std::move(socket)), options_(std::move(options)) {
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
  for (EventLoop& loop : loops) acceptors_.push_back(std::make_unique<Acceptor>(*this, loop));
}

Listener::~Listener() = default;

void Listener::stop_listening() { shutdown(socket_.get(), SHUT_RDWR); }

void Listener::admit_connection(Socket socket, TimePoint now) {
  const size_t admitting_count = admitting_count_++;
  const size_t count = admitting_count + get_connection_count();
  const bool has_reserve = count < options_.max_connection_count + kReservedConnectionCount;
  if (count < options_.max_connection_count || options_.anonymous_connections->try_evict_oldest(now)) {
    assign_connection(std::move(socket), options_.add_connection);
  } else if (has_reserve && options_.add_reserved_connection) {
    assign_connection(std::move(socket), options_.add_reserved_connection);
  } else {
    reject_connection(std::move(socket));
  }
  --admitting_count_;
}

void Listener::assign_connection(Socket socket, const std::function<void(size_t, Socket)>& add_connection) {
  const size_t index = next_thread_index_++ % options_.thread_count;
  if (tls_acceptors_.empty()) return add_connection(index, std::move(socket));
  tls_acceptors_[index]->add_socket(
      std::move(socket), *options_.security->get_tls_context(),
      [&add_connection, index](Socket established) { add_connection(index, std::move(established)); });
}

void Listener::reject_connection(Socket socket) {
  ++options_.rejected_connection_count;
  if (tls_acceptors_.empty()) socket.send_bytes(kConnectionLimitReply);
}

size_t Listener::get_connection_count() const {
  size_t count = options_.count_connections();
  for (const auto& acceptor : tls_acceptors_) count += acceptor->get_socket_count();
  return count;
}

}  // namespace fstore
