#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "runtime/http/server.h"
#include "runtime/metrics/metric.h"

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

HttpResponse make_text_response(int status, std::string_view line);

// Serves /metrics, /healthz and /readyz of a node or a router on its own thread.
class MonitoringServer {
 public:
  class Endpoints {
   public:
    virtual ~Endpoints() = default;
    virtual std::vector<Metric> collect_metrics() = 0;
    virtual HttpResponse answer_health() = 0;
    virtual HttpResponse answer_readiness(const HttpFields& query) = 0;
  };

  // `endpoints` is called on `executor`. Without a socket in `listener`, it serves nothing.
  MonitoringServer(MetricsListener listener, Executor& executor, Endpoints& endpoints);

  // Thread-safe. True if /readyz has succeeded recently, so that a load balancer may be sending clients here.
  [[nodiscard]] bool is_watched() const;
  // Joins the thread.
  void stop();

 private:
  Task<> serve_request(const HttpRequestHead& request, HttpServerConnection& connection);
  // Except a valid request for the metrics.
  HttpResponse answer_request(const HttpRequestHead& request);
  // On `executor_`. All requests that have arrived since the last call share one collection.
  void answer_scrapes();

  Executor& executor_;
  Endpoints& endpoints_;
  const std::string token_;
  std::atomic<TimePoint> ready_reply_time_ = kDistantPast;
  Mutex mutex_;
  std::vector<Promise<HttpResponse>> scrapes_ ABSL_GUARDED_BY(mutex_);
  std::optional<HttpServer> http_server_;
};

}  // namespace fstore
