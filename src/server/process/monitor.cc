#include "server/process/monitor.h"

#include <pthread.h>

namespace fstore {
namespace {

constexpr Duration kSampleInterval = 100ms;
// The control thread never waits for I/O, so this much silence means that it is deadlocked.
constexpr Duration kControlTimeout = 30s;
// Several refreshes have failed to help by then, but a restart may bring other credentials.
constexpr Duration kRejectionTimeout = 10s;

}  // namespace

Monitor::Monitor(ServerState& context, std::span<EventLoop> reader_loops, EventLoop& warm_loop,
                 const NodeOptions& node_options, MetricsListener listener)
    : context_(context),
      events_(context.info, node_options.primary.checkpoint.interval),
      flight_sampler_(context.info.flight_recorder, reader_loops, warm_loop),
      server_(std::move(listener), loop_, *this) {
  context.info.executor = &loop_;
  context.info.advertised_address = node_options.advertise_address;
  context.info.zone = node_options.membership.zone;
  context.info.memory_limit_bytes = node_options.memory_cache_bytes;
  for (EventLoop& reader_loop : reader_loops) {
    reader_loop.post([this, &reader_loop] {
      clockid_t clock = 0;
      FSTORE_CHECK(pthread_getcpuclockid(pthread_self(), &clock) == 0);
      loop_.post([this, clock, &reader_loop] { context_.info.reader_threads.push_back({clock, &reader_loop}); });
    });
  }
  loop_.post([this] { tasks_.spawn(sample_node()); });
  loop_.start_thread("monitor");
}

void Monitor::mark_draining() {
  loop_.post([this] { context_.info.is_draining = true; });
}

void Monitor::stop() {
  server_.stop();
  loop_.stop();
}

Task<> Monitor::sample_node() {
  for (std::optional<Future<std::vector<SubscriberInfo>>> subscribers;; co_await sleep_for(kSampleInterval)) {
    if (!subscribers) {
      Promise<std::vector<SubscriberInfo>> promise;
      subscribers = promise.get_future();
      context_.node.get_control_executor().post(
          [&node = context_.node, promise]() mutable { promise.set_value(node.list_subscribers()); });
    }
    co_await subscribers->wait_until_ready(loop_.get_time() + kSampleInterval);
    const NodeCondition condition = get_node_condition(context_);
    events_.observe_condition(condition);
    flight_sampler_.observe_condition(condition);
    context_.primary_watch.observe_status(condition.status);
    if (!subscribers->is_ready()) continue;
    control_reply_time_ = loop_.get_time();
    if (condition.status.is_primary) events_.observe_followers(subscribers->take_value(), control_reply_time_);
    subscribers.reset();
  }
}

std::vector<Metric> Monitor::collect_metrics() {
  std::vector<Metric> metrics;
  for (InfoSection& section : collect_info(context_)) std::ranges::move(section.metrics, std::back_inserter(metrics));
  return metrics;
}

HttpResponse Monitor::answer_health() {
  if (context_.node.get_status().store_traffic.rejection_duration >= kRejectionTimeout) {
    return make_text_response(503, "the store rejects the credentials");
  }
  const Duration silence = loop_.get_time() - control_reply_time_;
  if (silence < kControlTimeout) return make_text_response(200, "ok");
  return make_text_response(503,
                            fmt::format("the control thread has not answered for {} ms", to_milliseconds(silence)));
}

// Staleness counts only on request. A store outage makes all nodes stale at once, and a load balancer that removed
// them would stop the cached reads that they still serve.
HttpResponse Monitor::answer_readiness(const HttpFields& query) {
  std::optional<bool> expects_primary;
  std::optional<uint64_t> max_staleness_ms;
  uint64_t min_warm_percent = 100;
  bool expects_warm = false;
  int drain_status = 503;
  for (const auto& [name, value] : query) {
    if (name == "role" && (value == "primary" || value == "follower")) {
      expects_primary = value == "primary";
    } else if (name == "max_staleness_ms" && parse_decimal(value)) {
      max_staleness_ms = parse_decimal(value);
    } else if (name == "min_warm_percent" && parse_decimal(value).value_or(UINT64_MAX) <= 100) {
      min_warm_percent = parse_decimal(value).value_or(0);
    } else if (name == "warm" && value == "1") {
      expects_warm = true;
    } else if (name == "drain_status" && value == "404") {
      drain_status = 404;
    } else {
      return make_text_response(400,
                                "the parameters are role=primary|follower, warm=1, min_warm_percent=0..100, "
                                "drain_status=404 and max_staleness_ms=INTEGER");
    }
  }
  const NodeCondition condition = get_node_condition(context_);
  const bool is_primary = condition.status.is_primary;
  if (condition.is_draining) return make_text_response(drain_status, "draining");
  if (condition.status.is_cache_only) {
    return expects_warm && condition.status.is_warm ? make_text_response(200, "ready")
                                                    : make_text_response(503, "cache only");
  }
  if (!condition.is_serving) return make_text_response(503, "recovering");
  if (expects_primary && expects_primary != is_primary) {
    return make_text_response(503, is_primary ? "primary" : "follower");
  }
  if (expects_primary == true && condition.status.may_be_replaced) {
    return make_text_response(503, "possibly replaced");
  }
  // No other node can take the writes while the primary is prewarming.
  if (expects_warm ? !condition.status.is_warm
                   : condition.get_warm_percent() < min_warm_percent && !expects_primary.value_or(false)) {
    return make_text_response(503, "prewarming");
  }
  if (max_staleness_ms && std::cmp_greater(to_milliseconds(condition.staleness), *max_staleness_ms)) {
    return make_text_response(503, "stale");
  }
  return make_text_response(200, "ready");
}

}  // namespace fstore
