#include "server/process/monitoring_server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <openssl/crypto.h>

#include <cerrno>
#include <fstream>

#include "runtime/base/address.h"

namespace fstore {
namespace {

// Twice the longest default interval of the common load balancers' health checks.
constexpr Duration kMaxProbeInterval = 60s;
constexpr size_t kMaxHttpConnectionCount = 256;
constexpr size_t kMinTokenBytes = 16;
constexpr std::string_view kBearerScheme = "bearer ";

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

bool is_read_method(const HttpRequestHead& request) { return request.method == "GET" || request.method == "HEAD"; }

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

HttpResponse make_text_response(int status, std::string_view line) {
  return {status, {{"content-type", "text/plain; charset=utf-8"}}, fmt::format("{}\n", line)};
}

MonitoringServer::MonitoringServer(MetricsListener listener, Executor& executor, Endpoints& endpoints)
    : executor_(executor), endpoints_(endpoints), token_(std::move(listener.token)) {
  if (!listener.socket.is_open()) return;
  http_server_.emplace(
      std::move(listener.socket),
      HttpServerOptions{
          .thread_name = "metrics", .max_connection_count = kMaxHttpConnectionCount, .evicts_connections = true},
      [this](const HttpRequestHead& request, auto& connection) { return serve_request(request, connection); });
}

bool MonitoringServer::is_watched() const { return ready_reply_time_.load() > BootClock::now() - kMaxProbeInterval; }

void MonitoringServer::stop() {
  if (http_server_) http_server_->stop();
}

Task<> MonitoringServer::serve_request(const HttpRequestHead& request, HttpServerConnection& connection) {
  Promise<HttpResponse> promise;
  if (is_read_method(request) && request.path == "/metrics" && (token_.empty() || has_bearer_token(request, token_))) {
    const MutexLock lock(mutex_);
    scrapes_.push_back(promise);
    if (scrapes_.size() == 1) executor_.post([this] { answer_scrapes(); });
  } else {
    executor_.post([this, request, promise]() mutable { promise.set_value(answer_request(request)); });
  }
  co_await connection.send_response(co_await promise.get_future());
}

HttpResponse MonitoringServer::answer_request(const HttpRequestHead& request) {
  if (!is_read_method(request)) {
    HttpResponse response = make_text_response(405, "only GET and HEAD are allowed");
    response.headers["allow"] = "GET, HEAD";
    return response;
  }
  if (request.path == "/metrics") {
    HttpResponse response = make_text_response(401, "the bearer token is missing or wrong");
    response.headers["www-authenticate"] = "Bearer";
    return response;
  }
  if (request.path == "/healthz") return endpoints_.answer_health();
  if (request.path != "/readyz") return make_text_response(404, "the paths are /metrics, /healthz and /readyz");
  HttpResponse response = endpoints_.answer_readiness(request.query);
  if (response.status == 200) ready_reply_time_ = BootClock::now();
  return response;
}

void MonitoringServer::answer_scrapes() {
  MutexLock lock(mutex_);
  std::vector<Promise<HttpResponse>> scrapes = std::exchange(scrapes_, {});
  lock.unlock();
  const HttpResponse response{
      200, {{"content-type", std::string(kPrometheusContentType)}}, format_metrics(endpoints_.collect_metrics())};
  for (Promise<HttpResponse>& scrape : scrapes) scrape.set_value(response);
}

}  // namespace fstore
