#include "router/process/router_process.h"

#include "router/process/socket_stream.h"
#include "router/session/router_info.h"
#include "server/process/node_process.h"

namespace fstore::router {
namespace {

// A draining router forwards the requests that it has received for this long, and refuses the remaining ones.
constexpr Duration kForwardingTimeout = 7s;
// For the writes in flight after that. Above the default of --write-timeout.
constexpr Duration kReplyFlushTimeout = 12s;
constexpr Duration kDrainCheckInterval = 2ms;

void report_turn_durations(EventLoop& loop, Router& router) {
  loop.observe_polls([&loop, &router, start_busy_time = loop.get_time()](TimePoint now) mutable {
    const TimePoint busy_time = now - loop.get_wait_time(now);
    router.set_turn_duration(busy_time - std::exchange(start_busy_time, busy_time));
  });
}

}  // namespace

RouterProcess::RouterProcess(const RouterProcessOptions& options, const NodeSecurity& security, FileDescriptor listener,
                             MetricsListener metrics_listener)
    : loops_(options.thread_count), connector_(security) {
  state_.diagnostic_executor = &control_loop_;
  const size_t max_client_count = std::min(options.max_client_count, count_available_descriptors() * 2 / 3);
  RouterOptions thread_options = options.router;
  thread_options.buffer_limit_bytes /= options.thread_count;
  // Only a router that polls is known to have its CPUs to itself.
  const CpuList cpus = options.busy_poll_time > 0s ? select_thread_cpus(options.thread_count) : CpuList();
  for (EventLoop& loop : loops_) {
    loop.enable_precise_timers();
    loop.post([&loop, cpus, index = routers_.size(), poll_time = options.busy_poll_time] {
      pin_current_thread(cpus, index);
      set_current_thread_slice(kReaderSliceDuration);
      if (poll_time > 0s) loop.enable_busy_polling(poll_time);
    });
    const Executor::Scope scope(loop);
    ++thread_options.routing.random_seed;
    thread_options.routing.is_first_thread = routers_.empty();
    report_turn_durations(loop, routers_.emplace_back(thread_options, state_, connector_));
  }
  listener_.emplace(std::move(listener), control_loop_,
                    Listener::Options{options.thread_count, max_client_count, &security, options.router.auth_timeout,
                                      state_.rejected_connection_count, state_.failed_handshake_count,
                                      [this] { return state_.client_count.load(); },
                                      [this](size_t index, Socket socket) { add_client(index, std::move(socket)); },
                                      &state_.clients.get_anonymous_connections()});
  monitoring_.emplace(std::move(metrics_listener), loops_.front(), static_cast<Endpoints&>(*this));
  for (size_t index = 0; index < loops_.size(); ++index) loops_[index].start_thread(fmt::format("router-{}", index));
  control_loop_.start_thread("control");
}

RouterProcess::~RouterProcess() {
  monitoring_->stop();
  control_loop_.stop();
  listener_.reset();
  for (EventLoop& loop : loops_) loop.stop();
  connector_.stop();
}

void RouterProcess::add_client(size_t thread_index, Socket socket) {
  ++state_.client_count;
  loops_[thread_index].post([this, thread_index, socket = std::move(socket)]() mutable {
    routers_[thread_index].add_client(
        std::make_unique<SocketStream>(loops_[thread_index], std::move(socket), kReceiveBytes));
  });
}

Future<Status> RouterProcess::drain(std::optional<Duration> period) {
  state_.is_draining = true;
  const Promise<Status> finished;
  control_loop_.post([this, finished, period = period.value_or(monitoring_->is_watched() ? kDefaultDrainPeriod : 0s)] {
    control_tasks_.spawn(drain_clients(period, finished));
  });
  return finished.get_future();
}

Task<> RouterProcess::drain_clients(Duration period, Promise<Status> finished) {
  co_await sleep_for(period);
  listener_.reset();
  co_await wait_for_clients(&Router::drain_clients, kForwardingTimeout);
  co_await wait_for_clients(&Router::stop_forwarding, kReplyFlushTimeout);
  finished.set_value({});
}

Task<> RouterProcess::wait_for_clients(void (Router::*action)(), Duration timeout) {
  for (size_t index = 0; index < loops_.size(); ++index) {
    loops_[index].post([this, index, action] { (routers_[index].*action)(); });
  }
  const TimePoint deadline = get_current_time() + timeout;
  while (state_.client_count > 0 && get_current_time() < deadline) co_await sleep_for(kDrainCheckInterval);
}

std::vector<Metric> RouterProcess::collect_metrics() { return describe_router(routers_.front().get_context()); }

HttpResponse RouterProcess::answer_health() { return make_text_response(200, "ok"); }

// A missing primary does not count: it affects all routers alike, and they still serve reads.
HttpResponse RouterProcess::answer_readiness(const HttpFields& query) {
  if (!query.empty()) return make_text_response(400, "a router takes no parameters");
  if (is_router_ready(routers_.front().get_context())) return make_text_response(200, "ready");
  return make_text_response(503, state_.is_draining ? "draining" : "no node serves reads");
}

}  // namespace fstore::router
