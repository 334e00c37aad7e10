#include "runtime/http/client_connection.h"

#include <algorithm>
#include <array>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <utility>

#include "runtime/base/bytes.h"

namespace fstore {
namespace {

namespace beast = boost::beast;

constexpr uint32_t kMaxHeadSize = 64 * kKiB;

iovec to_buffer(std::string_view bytes) { return {const_cast<char*>(bytes.begin()), bytes.size()}; }

std::string to_lower_case(std::string_view name) {
  std::string result(name);
  std::ranges::transform(result, result.begin(), beast::detail::ascii_tolower);
  return result;
}

}  // namespace

struct HttpClientConnection::Parser {
  std::optional<beast::http::response_parser<beast::http::string_body>> response;
  std::string unparsed_input;  // An incomplete head or chunk header.
};

HttpClientConnection::HttpClientConnection(EventLoop& loop, Socket socket, std::span<char> receive_buffer)
    : loop_(loop), socket_(std::move(socket)), receive_buffer_(receive_buffer), parser_(std::make_unique<Parser>()) {
  watch_events(EPOLLIN);
}

HttpClientConnection::~HttpClientConnection() { close_socket(); }

void HttpClientConnection::start_exchange(Exchange& exchange) {
  FSTORE_CHECK(is_open() && exchange_ == nullptr);
  exchange_ = &exchange;
  start_parser();
  send_request();
}

void HttpClientConnection::handle_events(uint32_t events) {
  // A server may answer before it has read the body.
  if ((events & ~uint32_t{EPOLLOUT}) != 0) receive_response();
  if (exchange_ != nullptr) send_request();
}

void HttpClientConnection::send_request() {
  Exchange& exchange = *exchange_;
  while (!exchange.unsent_head.empty() || !exchange.unsent_body.empty()) {
    std::array buffers{to_buffer(exchange.unsent_head), to_buffer(exchange.unsent_body)};
    const Transfer transfer = socket_->send_buffers(std::span(buffers).subspan(exchange.unsent_head.empty() ? 1 : 0));
    if (transfer.is_failed()) {
      Error error = socket_->get_error(transfer);
      receive_response();  // The server may have closed the connection after a refusal.
      if (exchange_ != nullptr) finish_exchange(tl::unexpected(std::move(error)), /*keeps_connection=*/false);
      return;
    }
    if (transfer.byte_count == 0) {
      return watch_events(socket_->is_handshake_waiting_for_input() ? EPOLLIN : EPOLLIN | EPOLLOUT);
    }
    const size_t head_size = std::min(transfer.byte_count, exchange.unsent_head.size());
    exchange.unsent_head.remove_prefix(head_size);
    exchange.unsent_body.remove_prefix(transfer.byte_count - head_size);
    exchange.transferred_size += transfer.byte_count - head_size;
  }
  watch_events(EPOLLIN);
}

void HttpClientConnection::receive_response() {
  const Transfer transfer = socket_->receive_bytes(receive_buffer_);
  if (transfer.byte_count == 0 && !transfer.is_failed() && !transfer.is_end_of_stream) return;
  if (exchange_ == nullptr) return close_socket();
  if (transfer.byte_count > 0) return parse_input({receive_buffer_.data(), transfer.byte_count});
  if (transfer.is_failed()) {
    return finish_exchange(tl::unexpected(socket_->get_error(transfer)), /*keeps_connection=*/false);
  }
  if (parser_->response->is_header_done() && parser_->response->need_eof()) {
    return complete_exchange(/*has_further_input=*/true);
  }
  finish_exchange(make_error(ErrorCode::kUnavailable, "the server closed the connection {} its response",
                             exchange_->received_size > 0 ? "during" : "before"),
                  /*keeps_connection=*/false);
}

void HttpClientConnection::parse_input(std::string_view input) {
  if (exchange_->received_size == 0) exchange_->first_byte_time = loop_.get_time();
  exchange_->received_size += input.size();
  if (!parser_->unparsed_input.empty()) input = parser_->unparsed_input.append(input);
  beast::error_code error;
  while (!input.empty() && !error) {
    auto& response = *parser_->response;
    const size_t previous_size = response.get().body().size();
    input.remove_prefix(response.put(boost::asio::const_buffer(input.data(), input.size()), error));
    exchange_->transferred_size += response.get().body().size() - previous_size;
    if (error || !response.is_done()) continue;
    if (response.get().result_int() >= 200) return complete_exchange(!input.empty());
    start_parser();  // The response was an interim one.
  }
  if (error == beast::http::error::body_limit) {
    return finish_exchange(
        make_error(ErrorCode::kInvalidArgument, "HTTP {} with a body over the expected maximum of {} bytes",
                   parser_->response->get().result_int(), exchange_->max_response_size),
        /*keeps_connection=*/false);
  }
  // Beast does not limit the length of a chunk header.
  if ((error && error != beast::http::error::need_more) || input.size() > kMaxHeadSize) {
    return finish_exchange(make_error(ErrorCode::kUnavailable, "malformed HTTP response: {}", error.message()),
                           /*keeps_connection=*/false);
  }
  parser_->unparsed_input = std::string(input);
}

void HttpClientConnection::start_parser() {
  parser_->response.emplace();
  parser_->response->header_limit(kMaxHeadSize);
  parser_->response->body_limit(exchange_->max_response_size);
}

void HttpClientConnection::complete_exchange(bool has_further_input) {
  auto& message = parser_->response->get();
  HttpResponse response{.status = static_cast<int>(message.result_int()), .body = std::move(message.body())};
  for (const auto& field : message) response.headers[to_lower_case(field.name_string())] = field.value();
  const bool is_request_sent = exchange_->unsent_head.empty() && exchange_->unsent_body.empty();
  finish_exchange(std::move(response), is_request_sent && !has_further_input && parser_->response->keep_alive());
}

void HttpClientConnection::finish_exchange(Result<HttpResponse> response, bool keeps_connection) {
  if (!keeps_connection) close_socket();
  parser_->response.reset();
  parser_->unparsed_input.clear();
  Exchange& exchange = *std::exchange(exchange_, nullptr);
  exchange.response = std::move(response);
  exchange.finished->notify_all();
}

void HttpClientConnection::watch_events(uint32_t events) {
  if (std::exchange(watched_events_, events) != events) loop_.watch(socket_->get_descriptor(), events, *this);
}

void HttpClientConnection::close_socket() {
  if (socket_) loop_.unwatch(socket_->get_descriptor());
  socket_.reset();
}

}  // namespace fstore
