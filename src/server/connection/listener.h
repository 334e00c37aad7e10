#pragma once

#include <functional>
#include <memory>
#include <span>
#include <thread>
#include <vector>

#include "runtime/base/event_loop.h"
#include "server/auth/node_security.h"
#include "server/connection/tls_acceptor.h"

namespace fstore {

// The descriptors that RLIMIT_NOFILE leaves for clients, beside those that the process needs to make progress.
size_t count_available_descriptors();

inline constexpr std::string_view kConnectionLimitReply = "-ERR max number of clients reached\r\n";

// Accepts connections, performs their TLS handshakes, and distributes them round-robin over the threads that serve
// them. Of several accepting loops, the first that is free takes each connection.
class Listener {
 public:
  struct Options {
    size_t thread_count = 1;
    size_t max_connection_count = 0;
    const NodeSecurity* security = nullptr;  // Null for no TLS.
    Duration handshake_timeout{};
    std::atomic<uint64_t>& rejected_connection_count;
    std::atomic<uint64_t>& failed_handshake_count;
    // Returns the number of the open connections that add_connection() has got.
    std::function<size_t()> count_connections;
    // Called on any thread.
    std::function<void(size_t thread_index, Socket)> add_connection;
    // Of the sessions. If it is null, only TLS handshakes give way to new connections.
    AnonymousConnections* anonymous_connections = nullptr;
    // Replaces add_connection() for a few connections above `max_connection_count`, which may be those of nodes,
    // routers or tools. If it is null, they are rejected.
    std::function<void(size_t thread_index, Socket)> add_reserved_connection;
  };

  // It is constructed and destroyed while `loops` are not running, or on the only one.
  Listener(FileDescriptor socket, std::span<EventLoop> loops, Options options);
  Listener(FileDescriptor socket, EventLoop& loop, Options options)
      : Listener(std::move(socket), {&loop, 1}, std::move(options)) {}
  ~Listener();
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;

  // Thread-safe, like the next. After a first burst, it then accepts one connection per `interval`, and the others wait
  // in the kernel.
  void set_accept_interval(Duration interval) { accept_interval_ = interval; }
  // The kernel refuses connections from now on, and resets those that it has queued.
  void stop_listening();

 private:
  class Acceptor;

  void admit_connection(Socket socket, TimePoint now);
  void assign_connection(Socket socket, const std::function<void(size_t, Socket)>& add_connection);
  void reject_connection(Socket socket);
  [[nodiscard]] size_t get_connection_count() const;

  FileDescriptor socket_;
  Options options_;
  AnonymousConnections own_anonymous_connections_;
  std::vector<std::unique_ptr<TlsAcceptor>> tls_acceptors_;  // One per thread, or none.
  std::atomic<size_t> next_thread_index_ = 0;
  std::atomic<size_t> admitting_count_ = 0;  // The connections that are accepted, and not yet counted elsewhere.
  std::atomic<Duration> accept_interval_{};
  std::atomic<TimePoint> next_accept_time_ = kDistantPast;
  std::atomic<TimePoint> last_warning_time_ = kDistantPast;
  std::jthread descriptor_table_thread_;
  std::vector<std::unique_ptr<Acceptor>> acceptors_;
};

}  // namespace fstore
