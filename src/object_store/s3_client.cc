#include "object_store/s3_client.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "object_store/request_runner.h"
#include "object_store/s3_response.h"
#include "object_store/s3_url.h"

namespace fstore {
namespace {

constexpr size_t kMaxObjectSize = kGiB;
constexpr size_t kMaxErrorBodySize = 64 * kKiB;
constexpr size_t kMaxListingSize = 16 * kMiB;
constexpr size_t kMaxHedgedRangeSize = 256 * kKiB;

RequestRunnerOptions make_runner_options(const S3Options& options, const S3Url& url, Priority priority) {
  RequestRunnerOptions result{.thread_name = "s3-read",
                              .http = {.origin = url.get_origin(), .ca_bundle_path = options.ca_bundle_path},
                              .signs_payload = !url.uses_tls,  // TLS already protects the body.
                              .max_connection_count = options.max_connection_count,
                              .max_queue_length = options.max_queue_length,
                              .stall_timeout = options.stall_timeout,
                              .request_timeout = options.request_timeout};
  if (options.credentials) result.signer.emplace(*options.credentials, options.region);
  if (priority == Priority::kControl) {
    result.thread_name = "s3-control";
    result.max_connection_count /= 4;
  } else if (priority == Priority::kBackground) {
    result.thread_name = "s3-background";
    result.max_connection_count /= 8;
    result.http.buffer_size = 256 * kKiB;
    result.stall_timeout *= 3;
    result.request_timeout *= 3;
  }
  result.max_connection_count = std::max<size_t>(result.max_connection_count, 1);
  return result;
}

// Each priority has its own thread and connections, so it never waits for another one.
class S3Client final : public ObjectStore {
 public:
  S3Client(const S3Options& options, S3Url url)
      : url_(std::move(url)),
        use_hedging_(options.use_hedging),
        control_(make_runner_options(options, url_, Priority::kControl)),
        read_(make_runner_options(options, url_, Priority::kRead)),
        background_(make_runner_options(options, url_, Priority::kBackground)) {}

  Future<Result<StoredObject>> get_object(GetRequest request) override {
    S3Request get = make_request("GET", url_.prefix + request.key);
    get.max_response_size = kMaxObjectSize;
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
    return get_runner(request.priority)
        .submit_request<StoredObject>(std::move(get), [range = request.range](HttpResponse response) {
          return parse_get_response(std::move(response), range);
        });
  }

  Future<Result<std::string>> put_object(PutRequest request) override {
    // libcurl would drop a header with an empty value, and with it the condition.
    FSTORE_CHECK(request.body && request.if_match_etag != "");
    S3Request put = make_request("PUT", url_.prefix + request.key);
    put.body = std::move(request.body);
    put.head.headers["content-type"] = "application/octet-stream";
    if (request.if_absent) put.head.headers["if-none-match"] = "*";
    if (request.if_match_etag) put.head.headers["if-match"] = *request.if_match_etag;
    return get_runner(request.priority)
        .submit_request<std::string>(std::move(put),
                                     [has_if_match = request.if_match_etag.has_value()](const HttpResponse& response) {
                                       return parse_put_response(response, has_if_match);
                                     });
  }

  Future<Result<ObjectListing>> list_objects(std::string prefix,
                                             std::optional<std::string> continuation_token) override {
    S3Request list = make_request("GET", "");
    list.head.query = {{"list-type", "2"}, {"encoding-type", "url"}, {"prefix", url_.prefix + prefix}};
    if (continuation_token) list.head.query["continuation-token"] = *continuation_token;
    list.max_response_size = kMaxListingSize;
    return background_.submit_request<ObjectListing>(
        std::move(list), [this](const HttpResponse& response) { return parse_list_response(response, url_.prefix); });
  }

  Future<Status> delete_object(std::string key) override {
    FSTORE_CHECK(!key.empty());  // It would address the bucket.
    return background_.submit_request<void>(make_request("DELETE", url_.prefix + key), parse_delete_response);
  }

  [[nodiscard]] StoreTraffic get_traffic() const override {
    StoreTraffic traffic;
    for (const RequestRunner* runner : {&control_, &read_, &background_}) runner->add_traffic_to(traffic);
    return traffic;
  }

 private:
  [[nodiscard]] S3Request make_request(std::string method, std::string_view full_key) const {
    return {.head = {.method = std::move(method),
                     .path = fmt::format("/{}/{}", url_.bucket, full_key),
                     .headers = {{"host", url_.host}}},
            .max_response_size = kMaxErrorBodySize};
  }

  RequestRunner& get_runner(Priority priority) {
    if (priority == Priority::kControl) return control_;
    return priority == Priority::kRead ? read_ : background_;
  }

  S3Url url_;
  bool use_hedging_;
  RequestRunner control_;
  RequestRunner read_;
  RequestRunner background_;
};

Status apply_environment(S3Options& options) {
  if (!options.credentials) {
    const auto credentials = read_credentials_from_environment("AWS_");
    FSTORE_RETURN_IF_ERROR(credentials);
    options.credentials = *credentials;
  }
  if (options.region.empty()) options.region = get_environment_variable("AWS_REGION");
  if (options.region.empty()) options.region = get_environment_variable("AWS_DEFAULT_REGION");
  if (options.ca_bundle_path.empty()) options.ca_bundle_path = get_environment_variable("AWS_CA_BUNDLE");
  return {};
}

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_s3_store(S3Options options) {
  auto url = parse_s3_url(options.url);
  FSTORE_RETURN_IF_ERROR(url);
  if (options.use_environment) FSTORE_RETURN_IF_ERROR(apply_environment(options));
  if (options.region.empty()) options.region = "us-east-1";
  if (url->uses_tls && !options.ca_bundle_path.empty() && access(options.ca_bundle_path.c_str(), R_OK) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot read the CA bundle '{}' (AWS_CA_BUNDLE): {}",
                      options.ca_bundle_path, describe_errno(errno));
  }
  return std::make_unique<S3Client>(options, std::move(*url));
}

}  // namespace fstore
