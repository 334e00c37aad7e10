#include "http/client.h"

#include <sys/epoll.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <unordered_map>
#include <utility>
#include <vector>

#if defined(__has_feature)
#if __has_feature(thread_sanitizer)
// After the unreported close described at prepare_new_socket(), libcurl asks to unwatch a descriptor that another
// thread may have reopened. That fails without effect, since the descriptor is not in this loop's epoll set.
extern "C" const char* __tsan_default_suppressions() { return "race:fstore::HttpClient::Pool::update_socket"; }
#endif
#endif

namespace fstore {
namespace {

constexpr Duration kMaxIdleTime = 118s;  // libcurl's default.

ErrorCode classify_curl_error(CURLcode code) {
  switch (code) {
    case CURLE_PEER_FAILED_VERIFICATION:
      return ErrorCode::kPermissionDenied;
    case CURLE_SSL_CACERT_BADFILE:
    case CURLE_UNSUPPORTED_PROTOCOL:
    case CURLE_URL_MALFORMAT:
      return ErrorCode::kInvalidArgument;
    default:
      return ErrorCode::kUnavailable;
  }
}

}  // namespace

// One multi handle with its connections and reusable easy handles.
class HttpClient::Pool {
 public:
  Pool(EventLoop& loop, const HttpClientOptions& options) : loop_(loop), options_(options), multi_(curl_multi_init()) {
    FSTORE_CHECK(multi_ != nullptr);
    curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, static_cast<long>(options.max_pooled_connection_count));
    curl_multi_setopt(multi_, CURLMOPT_SOCKETFUNCTION, &Pool::update_socket);
    curl_multi_setopt(multi_, CURLMOPT_SOCKETDATA, this);
    curl_multi_setopt(multi_, CURLMOPT_TIMERFUNCTION, &Pool::update_timer);
    curl_multi_setopt(multi_, CURLMOPT_TIMERDATA, this);
  }

  ~Pool() {
    FSTORE_CHECK(transfer_count_ == 0);
    for (CURL* handle : idle_handles_) curl_easy_cleanup(handle);
    curl_multi_cleanup(multi_);
    loop_.cancel_timer(timer_);
  }

  CURL* acquire_handle() {
    ++transfer_count_;
    if (idle_handles_.empty()) return create_handle();
    CURL* handle = idle_handles_.back();
    idle_handles_.pop_back();
    return handle;
  }

  void start_transfer(CURL* handle) {
    curl_easy_setopt(handle, CURLOPT_MAXAGE_CONN, static_cast<long>(get_max_idle_time() / 1s));
    FSTORE_CHECK(curl_multi_add_handle(multi_, handle) == CURLM_OK);
  }

  void expire_idle_connections(TimePoint time) { expiry_time_ = std::max(expiry_time_.value_or(time), time); }

  void release_handle(CURL* handle) {
    curl_multi_remove_handle(multi_, handle);
    idle_handles_.push_back(handle);
    --transfer_count_;
  }

 private:
  struct SocketWatcher final : EventLoop::Watcher {
    SocketWatcher(Pool& owner, int socket) : pool(owner), descriptor(socket) {}
    void handle_events(uint32_t events) override {
      const bool is_readable = (events & (EPOLLIN | EPOLLHUP | EPOLLERR)) != 0;
      const bool is_writable = (events & EPOLLOUT) != 0;
      pool.advance_transfers(descriptor, (is_readable ? CURL_CSELECT_IN : 0) | (is_writable ? CURL_CSELECT_OUT : 0));
    }
    Pool& pool;
    int descriptor;
    std::optional<uint32_t> watched_events;
  };

  static int update_socket(CURL* /*handle*/, int descriptor, int action, void* context, void* /*socket_context*/) {
    Pool& pool = *static_cast<Pool*>(context);
    if (action == CURL_POLL_REMOVE) {
      pool.unwatch_socket(descriptor);
    } else {
      pool.watch_socket(
          descriptor, ((action & CURL_POLL_IN) != 0 ? EPOLLIN : 0U) | ((action & CURL_POLL_OUT) != 0 ? EPOLLOUT : 0U));
    }
    return 0;
  }

  void watch_socket(int descriptor, uint32_t events) {
    SocketWatcher& watcher = watchers_.try_emplace(descriptor, *this, descriptor).first->second;
    watcher.watched_events = events;
    loop_.watch(descriptor, events, watcher);
  }

  std::optional<uint32_t> unwatch_socket(int descriptor) {
    loop_.unwatch(descriptor);
    const auto entry = watchers_.find(descriptor);
    return entry != watchers_.end() ? std::exchange(entry->second.watched_events, std::nullopt) : std::nullopt;
  }

  // libcurl can close a socket before it reports CURL_POLL_REMOVE, and by then the descriptor may have been reused.
  static int close_socket(void* pool, int descriptor) {
    static_cast<Pool*>(pool)->unwatch_socket(descriptor);
    return close(descriptor);
  }

  // libcurl 7.88 closes a connecting socket without calling close_socket() (curl #11439). If its attempt at the next
  // address gets the same descriptor, it assumes that the descriptor is still watched, but epoll has dropped it.
  static int prepare_new_socket(void* context, int descriptor, curlsocktype /*purpose*/) {
    Pool& pool = *static_cast<Pool*>(context);
    if (const auto events = pool.unwatch_socket(descriptor)) pool.watch_socket(descriptor, *events);
    return CURL_SOCKOPT_OK;
  }

  static int update_timer(CURLM* /*multi*/, long timeout_ms, void* context) {
    Pool& pool = *static_cast<Pool*>(context);
    pool.loop_.cancel_timer(pool.timer_);
    if (timeout_ms >= 0) {
      pool.timer_ = pool.loop_.start_timer(pool.loop_.get_time() + timeout_ms * 1ms,
                                           [&pool] { pool.advance_transfers(CURL_SOCKET_TIMEOUT, 0); });
    }
    return 0;
  }

  void advance_transfers(int descriptor, int events) {
    int count = 0;
    curl_multi_socket_action(multi_, descriptor, events, &count);
    while (const CURLMsg* message = curl_multi_info_read(multi_, &count)) {
      void* transfer = nullptr;
      curl_easy_getinfo(message->easy_handle, CURLINFO_PRIVATE, &transfer);
      static_cast<HttpTransfer*>(transfer)->finish(message->data.result);
    }
  }

  // libcurl closes a connection once its idle time, rounded down to seconds, exceeds the limit. 0 can mean no limit.
  [[nodiscard]] Duration get_max_idle_time() const {
    return expiry_time_ ? std::clamp<Duration>(loop_.get_time() - *expiry_time_ - 1s, 1s, kMaxIdleTime) : kMaxIdleTime;
  }

  [[nodiscard]] CURL* create_handle() {
    CURL* handle = curl_easy_init();
    FSTORE_CHECK(handle != nullptr);
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle, CURLOPT_CLOSESOCKETFUNCTION, &Pool::close_socket);
    curl_easy_setopt(handle, CURLOPT_CLOSESOCKETDATA, this);
    curl_easy_setopt(handle, CURLOPT_SOCKOPTFUNCTION, &Pool::prepare_new_socket);
    curl_easy_setopt(handle, CURLOPT_SOCKOPTDATA, this);
    curl_easy_setopt(handle, CURLOPT_PROXY, "");
    curl_easy_setopt(handle, CURLOPT_PATH_AS_IS, 1L);
    curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, static_cast<long>(options_.buffer_size));
    curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, static_cast<long>(options_.buffer_size));
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, &HttpTransfer::append_response_body);
    // Without a certificate directory, only the bundle is trusted and libcurl parses it once per multi handle.
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
    if (!options_.ca_bundle_path.empty()) curl_easy_setopt(handle, CURLOPT_CAINFO, options_.ca_bundle_path.c_str());
    return handle;
  }

  EventLoop& loop_;
  const HttpClientOptions& options_;
  CURLM* multi_;
  std::vector<CURL*> idle_handles_;
  size_t transfer_count_ = 0;
  TimerId timer_;
  std::optional<TimePoint> expiry_time_;
  // Keyed by descriptor and never erased, since libcurl removes a socket while its watcher is running.
  std::unordered_map<int, SocketWatcher> watchers_;
};

HttpClient::HttpClient(EventLoop& loop, HttpClientOptions options) : options_(std::move(options)) {
  static const CURLcode kInitializationResult = curl_global_init(CURL_GLOBAL_DEFAULT);
  FSTORE_CHECK(kInitializationResult == CURLE_OK);
  pool_ = std::make_unique<Pool>(loop, options_);
}

HttpClient::~HttpClient() = default;

void HttpClient::expire_idle_connections(TimePoint time) { pool_->expire_idle_connections(time); }

HttpTransfer::HttpTransfer(HttpClient& client, const HttpRequestHead& head, SharedBytes body, size_t max_response_size,
                           Signal& finished)
    : pool_(*client.pool_),
      handle_(pool_.acquire_handle()),
      request_body_(std::move(body)),
      max_response_size_(max_response_size),
      finished_(finished) {
  for (const auto& [name, value] : head.headers) {
    headers_ = curl_slist_append(headers_, fmt::format("{}: {}", name, value).c_str());
  }
  if (request_body_) {
    headers_ = curl_slist_append(headers_, "Expect:");  // Saves the round trip of 100-continue.
    curl_easy_setopt(handle_, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request_body_->size()));
    curl_easy_setopt(handle_, CURLOPT_POSTFIELDS, request_body_->data());
  } else {
    curl_easy_setopt(handle_, CURLOPT_HTTPGET, 1L);
  }
  const std::string url = fmt::format("{}{}{}{}", client.options_.origin, encode_path(head.path),
                                      head.query.empty() ? "" : "?", encode_query(head.query));
  curl_easy_setopt(handle_, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle_, CURLOPT_CUSTOMREQUEST, head.method.c_str());
  curl_easy_setopt(handle_, CURLOPT_HTTPHEADER, headers_);
  curl_easy_setopt(handle_, CURLOPT_WRITEDATA, this);
  curl_easy_setopt(handle_, CURLOPT_PRIVATE, this);
  curl_easy_setopt(handle_, CURLOPT_ERRORBUFFER, error_text_.data());
  pool_.start_transfer(handle_);
}

HttpTransfer::~HttpTransfer() {
  curl_easy_setopt(handle_, CURLOPT_ERRORBUFFER, nullptr);
  pool_.release_handle(handle_);
  curl_slist_free_all(headers_);
}

uint64_t HttpTransfer::get_transferred_size() const {
  curl_off_t sent_size = 0;
  curl_easy_getinfo(handle_, CURLINFO_SIZE_UPLOAD_T, &sent_size);
  return static_cast<uint64_t>(sent_size) + response_.body.size();
}

Result<HttpResponse> HttpTransfer::take_response() {
  FSTORE_CHECK(is_finished());
  FSTORE_RETURN_IF_ERROR(*status_);
  return std::move(response_);
}

size_t HttpTransfer::append_response_body(char* data, size_t item_size, size_t item_count, void* context) {
  HttpTransfer& transfer = *static_cast<HttpTransfer*>(context);
  std::string& body = transfer.response_.body;
  const size_t size = item_size * item_count;
  if (size > transfer.max_response_size_ - body.size()) return CURL_WRITEFUNC_ERROR;
  if (body.empty()) {
    curl_off_t content_length = 0;
    curl_easy_getinfo(transfer.handle_, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &content_length);
    if (content_length > 0) body.reserve(std::min(static_cast<size_t>(content_length), transfer.max_response_size_));
  }
  body.append(data, size);
  return size;
}

void HttpTransfer::finish(CURLcode code) {
  long status = 0;
  curl_easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &status);
  response_.status = static_cast<int>(status);
  if (code == CURLE_OK) {
    curl_header* header = nullptr;
    while ((header = curl_easy_nextheader(handle_, CURLH_HEADER, -1, header)) != nullptr) {
      response_.headers[boost::to_lower_copy(std::string(header->name))] = header->value;
    }
    status_.emplace();
  } else if (code == CURLE_WRITE_ERROR) {
    status_ = make_error(ErrorCode::kUnsupported, "HTTP {} with a body over the expected maximum of {} bytes", status,
                         max_response_size_);
  } else {
    status_ = make_error(classify_curl_error(code), "{}",
                         error_text_[0] != '\0' ? error_text_.data() : curl_easy_strerror(code));
  }
  finished_.notify_all();
}

}  // namespace fstore
