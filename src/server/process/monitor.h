#pragma once

#include <atomic>
#include <optional>
#include <span>
#include <string>

#include "cluster/node/node.h"
#include "runtime/http/server.h"
#include "server/process/event_reporter.h"

namespace fstore {

struct MonitorOptions {
  std::string listen_address;  // Of the HTTP endpoints; none if empty.
  std::string token_path;      // If not empty, /metrics requires the file's content as a bearer token.
};

// A listening socket for the HTTP endpoints, or none.
struct MetricsListener {
  FileDescriptor socket;
  std::string token;
};

// Refuses an address beyond loopback unless there is a token or `allow_anonymous` is set.
Result<MetricsListener> open_metrics_listener(const MonitorOptions& options, bool allow_anonymous);

// The thread that answers INFO, samples the node for the EventReporter, and backs /metrics, /healthz and /readyz.
// It is constructed before the node's loops run, and destroyed after they have stopped.
class Monitor {
 public:
  Monitor(ServerState& context, std::span<EventLoop> reader_loops, const NodeOptions& node_options,
          MetricsListener listener);
  ~Monitor() { stop(); }

  // Thread-safe. /readyz fails from now on.
  void mark_draining();
  // Thread-safe. True if /readyz has succeeded recently, so that a load balancer may be sending clients here.
  [[nodiscard]] bool is_watched() const;
  // Joins the threads. Called before anything that the node refers to is destroyed.
  void stop();

 private:
  Task<> sample_node();
  // On the HTTP thread.
  Task<> serve_request(const HttpRequestHead& request, HttpServerConnection& connection);
  // These run on the monitor's loop.
  HttpResponse answer_request(const HttpRequestHead& request);
  HttpResponse answer_metrics(const HttpRequestHead& request);
  [[nodiscard]] HttpResponse answer_health() const;
  HttpResponse answer_readiness(const HttpFields& query);

  EventLoop loop_;
  ServerState& context_;
  const std::string token_;
  EventReporter events_;
  TimePoint control_reply_time_ = loop_.get_time();  // When the control thread last answered.
  std::atomic<TimePoint> ready_reply_time_ = kDistantPast;
  std::optional<HttpServer> http_server_;
  TaskGroup tasks_;
};

}  // namespace fstore
