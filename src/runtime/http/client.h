#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/base/event_loop.h"
#include "runtime/base/task_group.h"
#include "runtime/http/client_connection.h"
#include "runtime/net/host_resolver.h"
#include "runtime/net/tls_context.h"

namespace fstore {

struct HttpClientOptions {
  std::shared_ptr<HostResolver> resolver;
  std::optional<TlsContext> tls;
};

// Keep-alive HTTP/1.1 connections to one origin. Used on one event loop only, and destroyed after its transfers. It
// follows no redirect and uses no proxy.
class HttpClient {
 public:
  HttpClient(EventLoop& loop, HttpClientOptions options);

  // Closes the connections that have been idle since before `time`.
  void expire_idle_connections(TimePoint time);

 private:
  friend class HttpTransfer;
  using Connection = std::unique_ptr<HttpClientConnection>;
  struct IdleConnection {
    Connection connection;
    TimePoint idle_time;  // When it became idle.
  };

  // Returns null if there is none.
  Connection take_idle_connection();
  Task<Result<Connection>> open_connection();
  void release_connection(Connection connection);

  EventLoop& loop_;
  HttpClientOptions options_;
  std::vector<char> receive_buffer_;
  size_t opened_connection_count_ = 0;
  std::deque<IdleConnection> idle_connections_;  // Oldest first.
};

// One request in flight, with no timeout of its own. Destroying it early closes its connection. A request whose reused
// connection ends without any response is repeated once, on a new connection.
class HttpTransfer {
 public:
  // Notifies `finished` when the transfer ends, which may be at once. `head` has the host header. `body` may be null. A
  // response body over `max_response_size` fails the transfer. Without `may_repeat`, it uses a new connection.
  HttpTransfer(HttpClient& client, const HttpRequestHead& head, SharedBytes body, size_t max_response_size,
               Signal& finished, bool may_repeat = true);

  [[nodiscard]] bool is_finished() const { return task_.get_task_count() == 0; }
  // Body bytes sent and received so far.
  [[nodiscard]] uint64_t get_transferred_size() const { return exchange_.transferred_size; }
  // The bytes of the response so far, and the time since the first of them.
  [[nodiscard]] uint64_t get_received_size() const { return exchange_.received_size; }
  [[nodiscard]] Duration get_receiving_duration(TimePoint now) const {
    return exchange_.received_size > 0 ? now - exchange_.first_byte_time : Duration::zero();
  }
  // Requires is_finished(). The error is kUnavailable if another attempt could succeed.
  Result<HttpResponse> take_response();

 private:
  Task<> run_transfer(HttpClient& client, Signal& finished, bool may_repeat);
  Task<> run_exchange(HttpClient& client, HttpClient::Connection connection);

  std::string head_;
  SharedBytes body_;
  Signal exchange_finished_;
  HttpClientConnection::Exchange exchange_;
  TaskGroup task_;
};

}  // namespace fstore
