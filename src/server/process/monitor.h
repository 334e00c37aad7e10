#pragma once

#include <span>

#include "cluster/node/node.h"
#include "server/process/event_reporter.h"
#include "server/process/flight_sampler.h"
#include "server/process/monitoring_server.h"

namespace fstore {

// The thread that answers INFO, samples the node for the EventReporter and the FlightRecorder, and backs /metrics,
// /healthz and /readyz. It is constructed before the node's loops run, and destroyed after they have stopped.
class Monitor final : private MonitoringServer::Endpoints {
 public:
  Monitor(ServerState& context, std::span<EventLoop> reader_loops, EventLoop& warm_loop,
          const NodeOptions& node_options, MetricsListener listener);
  ~Monitor() override { stop(); }

  // Thread-safe. /readyz fails from now on.
  void mark_draining();
  // Thread-safe.
  [[nodiscard]] bool is_watched() const { return server_.is_watched(); }
  // Joins the threads. Called before anything that the node refers to is destroyed.
  void stop();

 private:
  Task<> sample_node();
  // These run on the monitor's loop.
  std::vector<Metric> collect_metrics() override;
  HttpResponse answer_health() override;
  HttpResponse answer_readiness(const HttpFields& query) override;

  EventLoop loop_;
  ServerState& context_;
  EventReporter events_;
  FlightSampler flight_sampler_;
  TimePoint control_reply_time_ = loop_.get_time();  // When the control thread last answered.
  MonitoringServer server_;
  TaskGroup tasks_;
};

}  // namespace fstore
