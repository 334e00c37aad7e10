#include "runtime/http/server_connection.h"

#include <sys/epoll.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/status.hpp>
#include <boost/beast/http/string_body.hpp>
#include <cerrno>
#include <limits>

#include "runtime/base/bytes.h"

namespace fstore {
namespace {

namespace beast = boost::beast;

// Longer than HttpClient reuses an idle connection.
constexpr Duration kIdleTimeout = 120s;
constexpr Duration kDrainTimeout = 2s;
constexpr uint32_t kMaxHeadSize = 16 * kKiB;
constexpr size_t kMaxReceiveSize = 256 * kKiB;
// A fast peer never makes a socket block, so the other connections of the loop run after this many bytes.
constexpr size_t kBytesPerYield = 256 * kKiB;

}  // namespace

struct HttpServerConnection::Parser {
  using RequestParser = beast::http::request_parser<beast::http::string_body>;
  beast::flat_buffer input;
  std::unique_ptr<RequestParser> request;
};

HttpServerConnection::HttpServerConnection(EventLoop& loop, FileDescriptor socket)
    : loop_(loop), socket_(std::move(socket)), parser_(std::make_unique<Parser>()) {
  loop_.watch(socket_.get(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, *this);
}

HttpServerConnection::~HttpServerConnection() { close_socket(); }

Task<Result<HttpRequestHead>> HttpServerConnection::read_head() {
  parser_->request = std::make_unique<Parser::RequestParser>();
  parser_->request->header_limit(kMaxHeadSize);
  parser_->request->body_limit(std::numeric_limits<uint64_t>::max());
  if (parser_->input.capacity() > 2 * size_t{kMaxHeadSize}) parser_->input.shrink_to_fit();
  FSTORE_CO_RETURN_IF_ERROR(co_await parse_input(/*is_head_only=*/true));

  const auto& message = parser_->request->get();
  const std::string_view target = message.target();
  if (!target.starts_with('/')) {
    co_return make_error(ErrorCode::kInvalidArgument, "malformed HTTP request: the target must start with '/'");
  }
  const std::string_view path = target.substr(0, target.find('?'));
  HttpRequestHead head{.method = message.method_string(), .path = decode_path(path)};
  if (path.size() < target.size()) head.query = decode_query(target.substr(path.size() + 1));
  for (const auto& field : message) {
    std::string& value = head.headers[boost::to_lower_copy(std::string(field.name_string()))];
    value.append(value.empty() ? "" : ",").append(field.value());
  }
  co_return head;
}

Task<Result<std::string>> HttpServerConnection::read_body(size_t max_size) {
  auto& request = *parser_->request;
  if (request.is_done()) co_return std::string();
  if (const uint64_t size = request.content_length().value_or(0); size > max_size) {
    co_return make_error(ErrorCode::kInvalidArgument, "body of {} bytes exceeds the limit of {}", size, max_size);
  }
  request.body_limit(max_size);
  if (beast::iequals(request.get()[beast::http::field::expect], "100-continue")) {
    co_await send_bytes("HTTP/1.1 100 Continue\r\n\r\n", /*has_more=*/false);
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await parse_input(/*is_head_only=*/false));
  co_return std::move(request.get().body());
}

Task<> HttpServerConnection::send_response(HttpResponse response) {
  const size_t content_length = response.body.size();
  return start_response(std::move(response), content_length);
}

Task<> HttpServerConnection::start_response(HttpResponse response, uint64_t content_length) {
  if (response.status != 204) response.headers["content-length"] = std::to_string(content_length);
  response.headers["connection"] = is_reusable() ? "keep-alive" : "close";
  const std::string_view reason = beast::http::obsolete_reason(static_cast<beast::http::status>(response.status));
  std::string text = fmt::format("HTTP/1.1 {} {}\r\n", response.status, reason);
  for (const auto& [name, value] : response.headers) text.append(name).append(": ").append(value).append("\r\n");
  text += "\r\n";
  const bool has_body = parser_->request->get().method() != beast::http::verb::head;
  if (has_body) text += response.body;
  co_await send_bytes(text, has_body && response.body.size() < content_length);
}

Task<> HttpServerConnection::send_bytes(std::string_view bytes, bool has_more) {
  while (is_open() && !bytes.empty()) {
    const ssize_t result = send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | (has_more ? MSG_MORE : 0));
    bytes.remove_prefix(co_await complete_io(result, kNoDeadline));
  }
}

Task<> HttpServerConnection::send_file(int descriptor, uint64_t offset, uint64_t length) {
  auto file_offset = static_cast<off_t>(offset);
  while (is_open() && length > 0) {
    length -= co_await complete_io(sendfile(socket_.get(), descriptor, &file_offset, length), kNoDeadline);
  }
}

bool HttpServerConnection::is_reusable() const {
  return is_open() && parser_->request->is_done() && parser_->request->keep_alive();
}

void HttpServerConnection::close_socket() {
  if (!is_open()) return;
  loop_.unwatch(socket_.get());
  socket_ = FileDescriptor();
}

void HttpServerConnection::shut_down_socket() {
  if (is_open()) shutdown(socket_.get(), SHUT_RDWR);
}

void HttpServerConnection::reset_socket() {
  const linger immediate{.l_onoff = 1, .l_linger = 0};
  if (is_open()) setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &immediate, sizeof immediate);
  close_socket();
}

Task<> HttpServerConnection::close_gracefully() {
  if (is_open()) shutdown(socket_.get(), SHUT_WR);
  const TimePoint deadline = loop_.get_time() + kDrainTimeout;
  while (is_open()) {
    parser_->input.clear();
    co_await receive_input(deadline);
  }
}

void HttpServerConnection::handle_events(uint32_t events) {
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) has_peer_closed_ = true;
  socket_ready_.notify_all();
}

Task<Status> HttpServerConnection::parse_input(bool is_head_only) {
  auto& request = *parser_->request;
  const TimePoint deadline = is_head_only ? loop_.get_time() + kIdleTimeout : kNoDeadline;
  while (is_head_only ? !request.is_header_done() : !request.is_done()) {
    beast::error_code error = beast::http::error::need_more;
    if (parser_->input.size() > 0) parser_->input.consume(request.put(parser_->input.data(), error));
    if (!error) continue;
    // Beast does not limit the length of a chunk header.
    if (error != beast::http::error::need_more || parser_->input.size() > kMaxHeadSize) {
      co_return make_error(ErrorCode::kInvalidArgument, "malformed HTTP request: {}", error.message());
    }
    if (!is_open()) co_return make_error(ErrorCode::kUnavailable, "the connection ended");
    co_await receive_input(deadline);
  }
  co_return Status();
}

Task<> HttpServerConnection::receive_input(TimePoint deadline) {
  const auto buffer = parser_->input.prepare(parser_->request->is_header_done() ? kMaxReceiveSize : kMaxHeadSize);
  parser_->input.commit(co_await complete_io(recv(socket_.get(), buffer.data(), buffer.size(), 0), deadline));
}

Task<size_t> HttpServerConnection::complete_io(ssize_t result, TimePoint deadline) {
  const bool would_block = result < 0 && errno == EAGAIN;
  const TimePoint now = loop_.get_time();
  deadline = std::min(deadline, now + kIdleTimeout);
  if (would_block) {
    co_await socket_ready_.wait(deadline);
    if (loop_.get_time() >= deadline) close_socket();
    co_return 0;
  }
  if (result <= 0 || now >= deadline) {
    close_socket();
    co_return 0;
  }
  bytes_since_yield_ += static_cast<size_t>(result);
  if (bytes_since_yield_ >= kBytesPerYield) {
    bytes_since_yield_ = 0;
    co_await yield_to_executor();
  }
  co_return static_cast<size_t>(result);
}

}  // namespace fstore
