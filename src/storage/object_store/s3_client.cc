#include "storage/object_store/s3_client.h"

#include <algorithm>
#include <array>
#include <deque>

#include "storage/object_store/request_runner.h"
#include "storage/object_store/s3_endpoint.h"
#include "storage/object_store/s3_response.h"

namespace fstore {
namespace {

constexpr size_t kMaxObjectSize = kGiB;
constexpr size_t kMaxErrorBodySize = 64 * kKiB;
constexpr size_t kMaxListingSize = 16 * kMiB;
constexpr size_t kMaxHedgedRangeSize = 256 * kKiB;

struct PriorityLimits {
  const char* thread_name;
  size_t thread_count;
  size_t connection_divisor;
  // Divides the connections further while downloads are slow. Readers are limited by their StoreLimiter.
  size_t congestion_divisor;
  int timeout_factor;
};

// Indexed by Priority. One thread completes about 20,000 small requests a second.
constexpr std::array<PriorityLimits, 3> kPriorityLimits = {{
    {.thread_name = "s3-control",
     .thread_count = 1,
     .connection_divisor = 8,
     .congestion_divisor = 1,
     .timeout_factor = 1},
    {.thread_name = "s3-read",
     .thread_count = 4,
     .connection_divisor = 1,
     .congestion_divisor = 1,
     .timeout_factor = 1},
    {.thread_name = "s3-background",
     .thread_count = 2,
     .connection_divisor = 16,
     .congestion_divisor = 32,
     .timeout_factor = 3},
}};

RequestRunnerOptions make_runner_options(const S3Options& options, const S3Endpoint& endpoint,
                                         const HttpClientOptions& http, Priority priority) {
  const PriorityLimits& limits = kPriorityLimits[static_cast<size_t>(priority)];
  const auto get_connection_count = [&](size_t divisor) {
    return std::max<size_t>(options.max_connection_count / limits.connection_divisor / limits.thread_count / divisor,
                            1);
  };
  RequestRunnerOptions result{.thread_name = limits.thread_name,
                              .origin = endpoint.url.get_origin(),
                              .http = http,
                              .authorizer = {endpoint.credentials, endpoint.url.region, endpoint.url.is_amazon},
                              .retries_refusals = options.retries_refusals,
                              .concurrency = {.min_count = get_connection_count(limits.congestion_divisor),
                                              .initial_count = get_connection_count(1),
                                              .max_count = get_connection_count(1)},
                              .is_limited_by_downloads = priority == Priority::kBackground,
                              .max_queue_length = std::max<size_t>(options.max_queue_length / limits.thread_count, 1),
                              .stall_timeout = options.stall_timeout * limits.timeout_factor,
                              .request_timeout = options.request_timeout * limits.timeout_factor,
                              .max_request_timeout = options.max_request_timeout};
  return result;
}

// Each priority has its own threads and connections, so it never waits for another one.
class S3Client final : public ObjectStore {
 public:
  S3Client(const S3Options& options, const S3Endpoint& endpoint, const HttpClientOptions& http)
      : url_(endpoint.url), credentials_(endpoint.credentials), use_hedging_(options.use_hedging) {
    const auto has_seen_bucket = std::make_shared<std::atomic<bool>>();
    const auto store_clock = std::make_shared<StoreClockEstimator>();
    const auto make_shared_options = [&](Priority priority) {
      RequestRunnerOptions runner_options = make_runner_options(options, endpoint, http, priority);
      runner_options.has_seen_bucket = has_seen_bucket;
      runner_options.read_failures = read_failures_;
      runner_options.store_clock = store_clock;
      return runner_options;
    };
    for (size_t priority = 0; priority < kPriorityLimits.size(); ++priority) {
      while (runners_[priority].size() < kPriorityLimits[priority].thread_count) {
        runners_[priority].emplace_back(make_shared_options(static_cast<Priority>(priority)));
      }
    }
    RequestRunnerOptions deletion_options = make_shared_options(Priority::kBackground);
    deletion_options.thread_name = "s3-delete";
    runners_.back().emplace_back(std::move(deletion_options));
  }

  Future<Result<StoredObject>> get_object(GetRequest request) override {
    S3Request get = make_request("GET", get_full_key(request.key));
    get.max_response_size = std::clamp(request.max_byte_count, kMaxErrorBodySize, kMaxObjectSize);
    get.is_hedgeable = use_hedging_ && request.priority != Priority::kBackground;
    if (request.range) {
      const auto [offset, length] = *request.range;
      if (length == 0 || length > kMaxObjectSize || offset + length < offset) {
        return make_ready_future<Result<StoredObject>>(make_error(
            ErrorCode::kInvalidArgument, "GET {}: invalid range of {} bytes at {}", request.key, length, offset));
      }
      get.head.headers["range"] = fmt::format("bytes={}-{}", offset, offset + length - 1);
      get.max_response_size = std::max(length, kMaxErrorBodySize);
      get.is_hedgeable = get.is_hedgeable && length <= kMaxHedgedRangeSize;
    }
    const auto parse_response = [range = request.range,
                                 allows_short_range = request.allows_short_range](HttpResponse response) {
      return parse_get_response(std::move(response), range, allows_short_range);
    };
    RequestRunner& runner = select_runner(request.priority);
    get.tracked_get = std::move(request);
    return runner.submit_request<StoredObject>(std::move(get), parse_response);
  }

  Future<Result<std::string>> put_object(PutRequest request) override {
    // A server or proxy could ignore a header with an empty value, and with it the condition.
    FSTORE_CHECK(request.body && request.if_match_etag != "");
    if (request.body->size() > kMaxObjectSize) {
      return make_ready_future<Result<std::string>>(
          make_error(ErrorCode::kInvalidArgument, "PUT {}: the object has {} bytes, and readers accept at most {}",
                     request.key, request.body->size(), kMaxObjectSize));
    }
    S3Request put = make_request("PUT", get_full_key(request.key));
    put.body = std::move(request.body);
    put.waits_for_reply = request.waits_for_reply || request.is_sent_once;
    put.is_sent_once = request.is_sent_once;
    put.head.headers["content-type"] = "application/octet-stream";
    put.head.headers.insert(url_.put_headers.begin(), url_.put_headers.end());
    if (request.if_absent) put.head.headers["if-none-match"] = "*";
    if (request.if_match_etag) put.head.headers["if-match"] = *request.if_match_etag;
    return select_runner(request.priority)
        .submit_request<std::string>(std::move(put),
                                     [has_if_match = request.if_match_etag.has_value()](const HttpResponse& response) {
                                       return parse_put_response(response, has_if_match);
                                     });
  }

  Future<Result<ObjectListing>> list_page(ListRequest request) override {
    S3Request list = make_request("GET", "");
    list.head.query = {{"list-type", "2"}, {"encoding-type", "url"}, {"prefix", url_.prefix + request.prefix}};
    if (request.continuation_token) {
      list.head.query["continuation-token"] = *request.continuation_token;
    } else if (request.start_after >= request.prefix) {
      // An earlier key excludes nothing, and makes SeaweedFS ignore the prefix and list the whole database.
      list.head.query["start-after"] = get_full_key(*request.start_after);
    }
    list.max_response_size = kMaxListingSize;
    list.may_reply_slowly = request.priority != Priority::kBackground || request.prefix.starts_with("log/");
    return select_runner(request.priority)
        .submit_request<ObjectListing>(std::move(list),
                                       [this, key_namespace = get_key_namespace()](const HttpResponse& response) {
                                         Result<ObjectListing> listing = parse_list_response(response, url_.prefix);
                                         if (listing) listing->select_namespace(key_namespace);
                                         return listing;
                                       });
  }

  Future<Status> submit_deletion(DeleteRequest request) override {
    FSTORE_CHECK(!request.key.empty() && request.version_id != "");  // They would address the bucket, or the object.
    S3Request deletion = make_request("DELETE", get_full_key(request.key));
    if (request.version_id) deletion.head.query["versionId"] = *request.version_id;
    deletion.expiry_time = std::min(request.expiry_time.value_or(kNoDeadline), BootClock::now() + kDeletionLifetime);
    return runners_.back().front().submit_request<void>(std::move(deletion), parse_delete_response);
  }

  Future<Result<bool>> is_bucket_versioned() override {
    S3Request get = make_request("GET", "");
    get.head.query = {{"versioning", ""}};
    return select_runner(Priority::kBackground).submit_request<bool>(std::move(get), parse_versioning_response);
  }

  Future<Result<VersionListing>> list_noncurrent_versions(const std::string& prefix,
                                                          const std::optional<NoncurrentVersion>& marker) override {
    S3Request list = make_request("GET", "");
    list.head.query = {{"versions", ""}, {"encoding-type", "url"}, {"prefix", url_.prefix + prefix}};
    if (marker) list.head.query["key-marker"] = marker->stored_key;
    if (marker && !marker->version_id.empty()) list.head.query["version-id-marker"] = marker->version_id;
    list.max_response_size = kMaxListingSize;
    list.may_reply_slowly = true;
    return select_runner(Priority::kBackground)
        .submit_request<VersionListing>(std::move(list), [this](const HttpResponse& response) {
          return parse_version_list_response(response, url_.prefix);
        });
  }

  [[nodiscard]] StoreTraffic get_traffic() const override {
    StoreTraffic traffic{.rejection_duration = credentials_->get_rejection_duration()};
    for (const auto& runners : runners_) {
      for (const RequestRunner& runner : runners) runner.add_traffic_to(traffic);
    }
    return traffic;
  }

  [[nodiscard]] uint64_t get_throttled_count() const override {
    uint64_t count = 0;
    for (const auto& runners : runners_) {
      for (const RequestRunner& runner : runners) count += runner.get_throttled_count();
    }
    return count;
  }

  [[nodiscard]] std::vector<ReadFailure> list_read_failures() const override { return read_failures_->list_failures(); }

  [[nodiscard]] std::string get_location() const override { return url_.bucket + "/" + url_.prefix; }
  [[nodiscard]] std::string get_endpoint() const override { return url_.address; }

 private:
  [[nodiscard]] std::string get_full_key(const std::string& key) const {
    return url_.prefix + get_key_namespace().qualify_key(key);
  }

  [[nodiscard]] S3Request make_request(std::string method, std::string_view full_key) const {
    return {.head = {.method = std::move(method), .path = url_.get_path(full_key), .headers = {{"host", url_.host}}},
            .max_response_size = kMaxErrorBodySize};
  }

  RequestRunner& select_runner(Priority priority) {
    return *std::ranges::min_element(runners_[static_cast<size_t>(priority)], {}, &RequestRunner::get_load);
  }

  S3Url url_;
  std::shared_ptr<CredentialSource> credentials_;
  bool use_hedging_;
  std::shared_ptr<ReadFailureTracker> read_failures_ = std::make_shared<ReadFailureTracker>();
  // By priority. The last is for deletions, which would expire in a queue behind large transfers.
  std::array<std::deque<RequestRunner>, kPriorityLimits.size() + 1> runners_;
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_s3_store(const S3Options& options) {
  const Result<S3Endpoint> endpoint = resolve_s3_endpoint(options);
  FSTORE_RETURN_IF_ERROR(endpoint);
  HttpClientOptions http{.resolver = std::make_shared<HostResolver>(endpoint->url.address)};
  if (endpoint->url.uses_tls) {
    Result<TlsContext> tls = TlsContext::create_for_client(endpoint->ca_bundle_path, "AWS_CA_BUNDLE");
    FSTORE_RETURN_IF_ERROR(tls);
    http.tls = std::move(*tls);
  }
  return std::make_unique<S3Client>(options, *endpoint, http);
}

}  // namespace fstore
