#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "runtime/base/event_loop.h"
#include "runtime/base/task_group.h"
#include "runtime/http/server_connection.h"

namespace fstore {

// Sends one response on the connection, or closes it. Runs on any of the server's threads.
using HttpHandler = std::function<Task<>(const HttpRequestHead&, HttpServerConnection&)>;

struct HttpServerOptions {
  std::string thread_name = "http";
  size_t thread_count = 1;
  // Further connections wait in the listen backlog.
  size_t max_connection_count = 16384;
  // Instead, a further connection ends the oldest quarter. It needs a thread_count of 1.
  bool evicts_connections = false;
};

// An HTTP/1.1 server on its own event loops. It answers malformed requests with status 400.
class HttpServer final : private EventLoop::Watcher {
 public:
  // `listener` comes from listen_on_address().
  HttpServer(FileDescriptor listener, HttpServerOptions options, HttpHandler handler);
  ~HttpServer() override;

  [[nodiscard]] uint16_t get_port() const;
  // Joins the threads. Suspended handlers never resume, and are destroyed with the server.
  void stop();

 private:
  struct OpenConnection {
    HttpServerConnection* connection = nullptr;
    TimePoint accept_time;
  };
  struct Worker {
    EventLoop loop;
    std::list<OpenConnection> connections;  // Oldest first.
    Signal connection_closed;
    TaskGroup tasks;
  };

  void handle_events(uint32_t /*events*/) override { listener_ready_.notify_all(); }
  Task<> accept_connections();
  // Returns once a connection has ended, or after a short time.
  Task<> evict_oldest_connections(Worker& worker) const;
  Task<> serve_connection(Worker& worker, FileDescriptor socket);

  FileDescriptor listener_;
  HttpServerOptions options_;
  HttpHandler handler_;
  Signal listener_ready_;
  std::atomic<size_t> connection_count_ = 0;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace fstore
