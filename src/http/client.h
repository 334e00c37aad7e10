#pragma once

#include <curl/curl.h>

#include <array>
#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/event_loop.h"
#include "base/result.h"
#include "base/signal.h"
#include "http/message.h"

namespace fstore {

struct HttpClientOptions {
  std::string origin;          // http(s)://HOST[:PORT]
  std::string ca_bundle_path;  // Empty selects the system's bundle.
  size_t buffer_size = 64 * kKiB;
  // Idle connections are closed beyond this total. libcurl scans them for each transfer, so a few hundred is the limit.
  size_t max_pooled_connection_count = 16;
};

// Keep-alive HTTP/1.1 connections to one origin, driven by libcurl on an event loop. Used on that loop only, and
// destroyed after its transfers. It follows no redirect and uses no proxy.
class HttpClient {
 public:
  HttpClient(EventLoop& loop, HttpClientOptions options);
  ~HttpClient();

  // Later transfers close, instead of reusing, the connections that have been idle since before `time`. libcurl counts
  // whole seconds, so this starts up to 2 s after `time`, and includes those that became idle up to 1 s after it.
  void expire_idle_connections(TimePoint time);

 private:
  friend class HttpTransfer;
  class Pool;

  HttpClientOptions options_;
  std::unique_ptr<Pool> pool_;
};

// One request in flight, with no timeout of its own. Destroying it early closes its connection.
class HttpTransfer {
 public:
  // Notifies `finished` when the transfer ends. `body` may be null. A response body over `max_response_size` fails it.
  HttpTransfer(HttpClient& client, const HttpRequestHead& head, SharedBytes body, size_t max_response_size,
               Signal& finished);
  ~HttpTransfer();
  HttpTransfer(const HttpTransfer&) = delete;
  HttpTransfer& operator=(const HttpTransfer&) = delete;

  [[nodiscard]] bool is_finished() const { return status_.has_value(); }
  // Body bytes sent and received so far.
  [[nodiscard]] uint64_t get_transferred_size() const;
  // Requires is_finished(). The error is kUnavailable if another attempt could succeed.
  Result<HttpResponse> take_response();

 private:
  friend class HttpClient::Pool;

  static size_t append_response_body(char* data, size_t item_size, size_t item_count, void* context);
  void finish(CURLcode code);

  HttpClient::Pool& pool_;
  CURL* handle_;
  curl_slist* headers_ = nullptr;
  SharedBytes request_body_;
  size_t max_response_size_;
  Signal& finished_;
  HttpResponse response_;
  std::optional<Status> status_;
  std::array<char, CURL_ERROR_SIZE> error_text_{};
};

}  // namespace fstore
