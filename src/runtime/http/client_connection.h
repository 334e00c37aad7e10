#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "runtime/base/event_loop.h"
#include "runtime/base/result.h"
#include "runtime/base/signal.h"
#include "runtime/http/message.h"
#include "runtime/net/socket.h"

namespace fstore {

// The client's side of one HTTP/1.1 connection, parsed by Boost.Beast. It carries one request at a time, and has no
// timeouts. After any failure it is closed.
class HttpClientConnection final : private EventLoop::Watcher {
 public:
  // One request and its outcome. It and its views outlive the exchange, unless the connection is destroyed first.
  struct Exchange {
    std::string_view unsent_head;
    std::string_view unsent_body;
    size_t max_response_size = 0;
    Signal* finished = nullptr;  // Notified when `response` is set.

    uint64_t transferred_size = 0;  // Body bytes, in both directions.
    uint64_t received_size = 0;     // All bytes of the response.
    TimePoint first_byte_time;      // Valid if there are any.
    // The error is kUnavailable if another attempt could succeed.
    std::optional<Result<HttpResponse>> response;
  };

  // `socket` is connected. `receive_buffer` has at least 32 KiB, and may be shared by the connections of `loop`.
  HttpClientConnection(EventLoop& loop, Socket socket, std::span<char> receive_buffer);
  ~HttpClientConnection() override;

  // Requires is_open(), and that the previous exchange has finished.
  void start_exchange(Exchange& exchange);
  [[nodiscard]] bool is_open() const { return socket_.has_value(); }

 private:
  struct Parser;

  void handle_events(uint32_t events) override;
  void send_request();
  void receive_response();
  void parse_input(std::string_view input);
  void start_parser();
  void complete_exchange(bool has_further_input);
  void finish_exchange(Result<HttpResponse> response, bool keeps_connection);
  void watch_events(uint32_t events);
  void close_socket();

  EventLoop& loop_;
  std::optional<Socket> socket_;
  std::span<char> receive_buffer_;
  uint32_t watched_events_ = 0;
  Exchange* exchange_ = nullptr;
  std::unique_ptr<Parser> parser_;
};

}  // namespace fstore
