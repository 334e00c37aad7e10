#include "server/process/monitor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <openssl/crypto.h>
#include <pthread.h>

#include <cerrno>
#include <fstream>

#include "runtime/base/address.h"

namespace fstore {
namespace {

constexpr Duration kSampleInterval = 100ms;
// The control thread never waits for I/O, so this much silence means that it is deadlocked.
constexpr Duration kControlTimeout = 30s;
// Twice the longest default interval of the common load balancers' health checks.
constexpr Duration kMaxProbeInterval = 60s;
constexpr size_t kMaxHttpConnectionCount = 256;
constexpr size_t kMinTokenBytes = 16;
constexpr std::string_view kBearerScheme = "bearer ";

HttpResponse make_text_response(int status, std::string_view line) {
  return {status, {{"content-type", "text/plain; charset=utf-8"}}, fmt::format("{}\n", line)};
}

Result<std::string> read_token(const std::string& path) {
  std::ifstream file(path);
  if (!file) return make_error(ErrorCode::kInvalidArgument, "--metrics-token-file {}: {}", path, describe_errno(errno));
  std::string token;
  std::getline(file, token);
  absl::StripAsciiWhitespace(&token);
  if (token.size() >= kMinTokenBytes) return token;
  return make_error(ErrorCode::kInvalidArgument, "--metrics-token-file {}: the first line has fewer than {} characters",
                    path, kMinTokenBytes);
}

bool has_bearer_token(const HttpRequestHead& request, std::string_view token) {
  const std::string_view header = get_field(request.headers, "authorization");
  return header.size() == kBearerScheme.size() + token.size() &&
         absl::StartsWithIgnoreCase(std::string(header), std::string(kBearerScheme)) &&
         CRYPTO_memcmp(&header[kBearerScheme.size()], token.data(), token.size()) == 0;
}

}  // namespace

Result<MetricsListener> open_metrics_listener(const MonitorOptions& options, bool allow_anonymous) {
  if (options.listen_address.empty()) return MetricsListener();
  Result<std::string> token = options.token_path.empty() ? std::string() : read_token(options.token_path);
  FSTORE_RETURN_IF_ERROR(token);
  const Result<SocketAddress> address = resolve_address(options.listen_address);
  if (address && !address->is_loopback() && token->empty() && !allow_anonymous) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--metrics-listen {} is not a loopback address, and anyone who reaches it could read the "
                      "metrics; pass --metrics-token-file, or --allow-anonymous to accept that",
                      options.listen_address);
  }
  Result<FileDescriptor> socket = address.and_then([&](auto&&) { return listen_on_address(options.listen_address); });
  if (!socket) return make_error(socket.error().code, "--metrics-listen: {}", socket.error().message);
  return MetricsListener{std::move(*socket), std::move(*token)};
}

Monitor::Monitor(ServerState& context, std::span<EventLoop> reader_loops, const NodeOptions& node_options,
                 MetricsListener listener)
    : context_(context),
      token_(std::move(listener.token)),
      events_(context.info, node_options.primary.checkpoint.interval) {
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
  if (!listener.socket.is_open()) return;
  http_server_.emplace(
      std::move(listener.socket),
      HttpServerOptions{.thread_name = "metrics", .max_connection_count = kMaxHttpConnectionCount},
      [this](const HttpRequestHead& request, auto& connection) { return serve_request(request, connection); });
}

void Monitor::mark_draining() {
  loop_.post([this] { context_.info.is_draining = true; });
}

bool Monitor::is_watched() const { return ready_reply_time_.load() > BootClock::now() - kMaxProbeInterval; }

void Monitor::stop() {
  if (http_server_) http_server_->stop();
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
    events_.observe_condition(condition, loop_.get_time());
    if (!subscribers->is_ready()) continue;
    control_reply_time_ = loop_.get_time();
    if (condition.status.is_primary) events_.observe_followers(subscribers->take_value(), control_reply_time_);
    subscribers.reset();
  }
}

Task<> Monitor::serve_request(const HttpRequestHead& request, HttpServerConnection& connection) {
  Promise<HttpResponse> promise;
  loop_.post([this, request, promise]() mutable { promise.set_value(answer_request(request)); });
  co_await connection.send_response(co_await promise.get_future());
}

HttpResponse Monitor::answer_request(const HttpRequestHead& request) {
  if (request.method != "GET" && request.method != "HEAD") {
    HttpResponse response = make_text_response(405, "only GET and HEAD are allowed");
    response.headers["allow"] = "GET, HEAD";
    return response;
  }
  if (request.path == "/metrics") return answer_metrics(request);
  if (request.path == "/healthz") return answer_health();
  if (request.path == "/readyz") return answer_readiness(request.query);
  return make_text_response(404, "the paths are /metrics, /healthz and /readyz");
}

HttpResponse Monitor::answer_metrics(const HttpRequestHead& request) {
  if (!token_.empty() && !has_bearer_token(request, token_)) {
    HttpResponse response = make_text_response(401, "the bearer token is missing or wrong");
    response.headers["www-authenticate"] = "Bearer";
    return response;
  }
  std::vector<Metric> metrics;
  for (InfoSection& section : collect_info(context_)) std::ranges::move(section.metrics, std::back_inserter(metrics));
  return {200, {{"content-type", std::string(kPrometheusContentType)}}, format_metrics(metrics)};
}

HttpResponse Monitor::answer_health() const {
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
  bool expects_warm = false;
  for (const auto& [name, value] : query) {
    if (name == "role" && (value == "primary" || value == "follower")) {
      expects_primary = value == "primary";
    } else if (name == "max_staleness_ms" && parse_decimal(value)) {
      max_staleness_ms = parse_decimal(value);
    } else if (name == "warm" && value == "1") {
      expects_warm = true;
    } else {
      return make_text_response(400, "the parameters are role=primary|follower, warm=1 and max_staleness_ms=INTEGER");
    }
  }
  const NodeCondition condition = get_node_condition(context_);
  const bool is_primary = condition.status.is_primary;
  if (condition.is_draining) return make_text_response(503, "draining");
  if (condition.status.is_cache_only) {
    return expects_warm && condition.status.is_warm ? make_text_response(200, "ready")
                                                    : make_text_response(503, "cache only");
  }
  if (!condition.is_serving) return make_text_response(503, "recovering");
  if (expects_primary && expects_primary != is_primary) {
    return make_text_response(503, is_primary ? "primary" : "follower");
  }
  // No other node can take the writes while the primary is prewarming.
  if (expects_warm ? !condition.status.is_warm : !condition.is_ready() && !expects_primary.value_or(false)) {
    return make_text_response(503, "prewarming");
  }
  if (max_staleness_ms && std::cmp_greater(to_milliseconds(condition.staleness), *max_staleness_ms)) {
    return make_text_response(503, "stale");
  }
  ready_reply_time_ = BootClock::now();
  return make_text_response(200, "ready");
}

}  // namespace fstore
