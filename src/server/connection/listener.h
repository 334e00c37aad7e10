#pragma once

#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "runtime/base/event_loop.h"
#include "runtime/base/task_group.h"
#include "server/auth/node_security.h"
#include "server/connection/tls_acceptor.h"

namespace fstore {

// The descriptors that RLIMIT_NOFILE leaves for clients, beside those that the process needs to make progress.
size_t count_available_descriptors();

// Accepts connections, performs their TLS handshakes, and distributes them round-robin over the threads that serve
// them.
class Listener final : private EventLoop::Watcher {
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
  };

  // It is constructed and destroyed on `loop`, or while that is not running.
  Listener(FileDescriptor socket, EventLoop& loop, Options options);
  ~Listener() override;
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;

  // On the loop. After a first burst, it then accepts one connection per `interval`, and the others wait in the kernel.
  void set_accept_interval(Duration interval) { accept_interval_ = interval; }

 private:
  void handle_events(uint32_t events) override;
  // Returns false if no further connection can be accepted now.
  bool accept_connection();
  void assign_connection(Socket socket);
  void reject_connection(Socket socket);
  Task<> pause_accepting(Duration duration);
  [[nodiscard]] size_t get_connection_count() const;

  FileDescriptor socket_;
  EventLoop& loop_;
  Options options_;
  AnonymousConnections own_anonymous_connections_;
  std::vector<std::unique_ptr<TlsAcceptor>> tls_acceptors_;  // One per thread, or none.
  size_t next_thread_index_ = 0;
  Duration accept_interval_{};
  TimePoint next_accept_time_ = kDistantPast;
  TimePoint last_warning_time_ = kDistantPast;
  std::jthread descriptor_table_thread_;
  TaskGroup tasks_;
};

}  // namespace fstore
