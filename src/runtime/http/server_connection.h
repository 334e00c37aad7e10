#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/base/event_loop.h"
#include "runtime/base/file_descriptor.h"
#include "runtime/base/result.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/http/message.h"

namespace fstore {

// The server's side of one HTTP/1.1 connection, parsed by Boost.Beast. After an I/O error or a timeout it is closed,
// and sending does nothing.
class HttpServerConnection final : private EventLoop::Watcher {
 public:
  HttpServerConnection(EventLoop& loop, FileDescriptor socket);
  ~HttpServerConnection() override;

  // Errors: kInvalidArgument for malformed HTTP, kUnavailable if the connection ended.
  Task<Result<HttpRequestHead>> read_head();
  // Also fails with kInvalidArgument if the body exceeds `max_size`. Responding without it ends the connection.
  Task<Result<std::string>> read_body(size_t max_size);

  Task<> send_response(HttpResponse response);
  // Announces `content_length` bytes and sends `response.body` as the first of them. HEAD requests get no body.
  Task<> start_response(HttpResponse response, uint64_t content_length);
  Task<> send_bytes(std::string_view bytes, bool has_more);
  Task<> send_file(int descriptor, uint64_t offset, uint64_t length);

  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  [[nodiscard]] bool is_reusable() const;
  [[nodiscard]] bool has_peer_closed() const { return has_peer_closed_; }
  void close_socket();
  // Makes the current operation, which may be suspended, and all later ones fail.
  void shut_down_socket();
  // Closes with a TCP reset.
  void reset_socket();
  // Discards input for a bounded time first, since closing with unread input would destroy the response in transit.
  Task<> close_gracefully();

 private:
  struct Parser;

  void handle_events(uint32_t events) override;
  Task<Status> parse_input(bool is_head_only);
  Task<> receive_input(TimePoint deadline);
  // Follows a system call that returned `result`: waits if it would block, and closes the socket if it failed.
  Task<size_t> complete_io(ssize_t result, TimePoint deadline);

  EventLoop& loop_;
  FileDescriptor socket_;
  Signal socket_ready_;
  std::unique_ptr<Parser> parser_;
  bool has_peer_closed_ = false;
  size_t bytes_since_yield_ = 0;
};

}  // namespace fstore
