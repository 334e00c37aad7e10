#include "runtime/http/client.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "runtime/net/connect.h"

namespace fstore {
namespace {

// Below the idle timeouts of common load balancers and NAT gateways.
constexpr Duration kMaxIdleTime = 55s;
constexpr size_t kReceiveBufferSize = 256 * kKiB;

std::string format_head(const HttpRequestHead& head, const SharedBytes& body) {
  constexpr size_t kTypicalHeadSize = 768;
  std::string text;
  text.reserve(kTypicalHeadSize);
  text.append(head.method).append(" ").append(encode_path(head.path));
  if (!head.query.empty()) text.append("?").append(encode_query(head.query));
  text.append(" HTTP/1.1\r\n");
  for (const auto& [name, value] : head.headers) text.append(name).append(": ").append(value).append("\r\n");
  if (body) fmt::format_to(std::back_inserter(text), "content-length: {}\r\n", body->size());
  text.append("\r\n");
  return text;
}

bool has_line_break(const HttpFields::value_type& header) {
  return header.second.find('\r') != std::string::npos || header.second.find('\n') != std::string::npos;
}

}  // namespace

HttpClient::HttpClient(EventLoop& loop, HttpClientOptions options)
    : loop_(loop), options_(std::move(options)), receive_buffer_(kReceiveBufferSize) {}

void HttpClient::expire_idle_connections(TimePoint time) {
  while (!idle_connections_.empty() && idle_connections_.front().idle_time < time) idle_connections_.pop_front();
}

HttpClient::Connection HttpClient::take_idle_connection() {
  expire_idle_connections(loop_.get_time() - kMaxIdleTime);
  // The newest first, so that the pool shrinks when the load does.
  while (!idle_connections_.empty()) {
    Connection connection = std::move(idle_connections_.back().connection);
    idle_connections_.pop_back();
    if (connection->is_open()) return connection;
  }
  return nullptr;
}

Task<Result<HttpClient::Connection>> HttpClient::open_connection() {
  const Result<HostResolver::Addresses> resolved = co_await options_.resolver->get_addresses();
  FSTORE_CO_RETURN_IF_ERROR(resolved);
  const std::vector<SocketAddress>& addresses = **resolved;
  // Connections are spread over the addresses of the preferred family.
  const auto preferred_end = std::ranges::find_if(addresses, [&](const SocketAddress& address) {
    return address.storage.ss_family != addresses.front().storage.ss_family;
  });
  const size_t first_index = opened_connection_count_++ % static_cast<size_t>(preferred_end - addresses.begin());
  Result<FileDescriptor> descriptor = co_await connect_to_any_address(loop_, addresses, first_index);
  FSTORE_CO_RETURN_IF_ERROR(descriptor);
  Socket socket(std::move(*descriptor));
  if (options_.tls) socket.enable_tls(*options_.tls, addresses.front().host);
  co_return std::make_unique<HttpClientConnection>(loop_, std::move(socket), receive_buffer_);
}

void HttpClient::release_connection(Connection connection) {
  if (connection->is_open()) idle_connections_.push_back({std::move(connection), loop_.get_time()});
}

HttpTransfer::HttpTransfer(HttpClient& client, const HttpRequestHead& head, SharedBytes body, size_t max_response_size,
                           Signal& finished, bool may_repeat)
    : head_(format_head(head, body)), body_(std::move(body)), exchange_{.max_response_size = max_response_size} {
  if (const auto header = std::ranges::find_if(head.headers, has_line_break); header != head.headers.end()) {
    exchange_.response = make_error(ErrorCode::kInvalidArgument, "the header {} contains a line break", header->first);
    finished.notify_all();
    return;
  }
  task_.spawn(run_transfer(client, finished, may_repeat));
}

Result<HttpResponse> HttpTransfer::take_response() {
  FSTORE_CHECK(is_finished() && exchange_.response);
  return std::move(*exchange_.response);
}

Task<> HttpTransfer::run_transfer(HttpClient& client, Signal& finished, bool may_repeat) {
  if (HttpClient::Connection connection = may_repeat ? client.take_idle_connection() : nullptr) {
    co_await run_exchange(client, std::move(connection));
  }
  // The server can close an idle connection while a request is in transit.
  if (exchange_.received_size == 0) {
    Result<HttpClient::Connection> connection = co_await client.open_connection();
    if (connection) {
      co_await run_exchange(client, std::move(*connection));
    } else {
      exchange_.response = tl::unexpected(connection.error());
    }
  }
  finished.notify_all();
}

Task<> HttpTransfer::run_exchange(HttpClient& client, HttpClient::Connection connection) {
  exchange_ = {.unsent_head = head_,
               .unsent_body = body_ ? std::string_view(*body_) : std::string_view(),
               .max_response_size = exchange_.max_response_size,
               .finished = &exchange_finished_,
               .transferred_size = exchange_.transferred_size};
  connection->start_exchange(exchange_);
  while (!exchange_.response) co_await exchange_finished_.wait();
  client.release_connection(std::move(connection));
}

}  // namespace fstore
