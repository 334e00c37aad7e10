#include "storage/object_store/s3_endpoint.h"

#include <curl/curl.h>
#include <spdlog/spdlog.h>

namespace fstore {
namespace {

constexpr const char* kDefaultRegion = "us-east-1";
constexpr int64_t kRegionTimeoutMs = 5000;
constexpr int kMaxRegionAttemptCount = 3;

std::string get_first_variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (std::string value = get_environment_variable(name); !value.empty()) return value;
  }
  return {};
}

// S3 names the region in its reply to HeadBucket, even if that is a redirect or a refusal.
Result<std::string> fetch_bucket_region(const S3Url& url, const std::string& ca_bundle_path) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> request(curl_easy_init(), curl_easy_cleanup);
  curl_easy_setopt(request.get(), CURLOPT_URL, (url.get_origin() + url.get_path("")).c_str());
  curl_easy_setopt(request.get(), CURLOPT_NOBODY, 1L);
  curl_easy_setopt(request.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(request.get(), CURLOPT_PROXY, "");
  curl_easy_setopt(request.get(), CURLOPT_TIMEOUT_MS, kRegionTimeoutMs);
  if (!ca_bundle_path.empty()) curl_easy_setopt(request.get(), CURLOPT_CAINFO, ca_bundle_path.c_str());
  CURLcode code = curl_easy_perform(request.get());
  for (int count = 1; code != CURLE_OK && count < kMaxRegionAttemptCount; ++count)
    code = curl_easy_perform(request.get());
  if (code != CURLE_OK) {
    return make_error(ErrorCode::kUnavailable, "cannot ask {} for the region of bucket '{}': {}; set AWS_REGION",
                      url.get_origin(), url.bucket, curl_easy_strerror(code));
  }
  curl_header* header = nullptr;
  const bool has_region =
      curl_easy_header(request.get(), "x-amz-bucket-region", 0, CURLH_HEADER, -1, &header) == CURLHE_OK;
  return has_region ? header->value : kDefaultRegion;
}

Result<S3Url> resolve_url(const S3Options& options) {
  S3Defaults defaults{.region = options.region};
  if (options.use_environment) {
    defaults.endpoint = get_first_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
    if (defaults.region.empty()) defaults.region = get_first_variable({"AWS_REGION", "AWS_DEFAULT_REGION"});
  }
  Result<S3Url> url = parse_s3_url(options.url, defaults);
  if (url && options.url.starts_with(kS3Scheme) && url->region.empty() && defaults.region.empty()) {
    const Result<std::string> region = fetch_bucket_region(*url, options.ca_bundle_path);
    FSTORE_RETURN_IF_ERROR(region);
    defaults.region = *region;
    url = parse_s3_url(options.url, defaults);
  }
  if (url && url->region.empty()) url->region = defaults.region.empty() ? kDefaultRegion : defaults.region;
  return url;
}

Result<std::shared_ptr<CredentialSource>> open_credentials(const S3Options& options, bool is_amazon_store) {
  Result<std::optional<Credentials>> keys = options.credentials;
  if (!options.credentials && options.use_environment) keys = read_credentials_from_environment("AWS_");
  FSTORE_RETURN_IF_ERROR(keys);
  if (*keys) return std::make_shared<CredentialSource>(ExpiringCredentials{**keys}, nullptr);
  const std::optional<Environment> environment =
      options.use_environment ? select_chain_environment(read_environment(), is_amazon_store) : std::nullopt;
  if (!environment) return std::make_shared<CredentialSource>(std::nullopt, nullptr);

  const CredentialSource::Provider provider = std::bind_front(run_credential_chain, *environment);
  const Result<ExpiringCredentials> initial = provider({});
  if (initial) return std::make_shared<CredentialSource>(*initial, provider);
  if (is_amazon_store) return tl::unexpected(initial.error());
  // The variable that selected the provider may be meant for other programs.
  spdlog::warn("{}; requests are unsigned until there are some", initial.error().message);
  return std::make_shared<CredentialSource>(std::nullopt, provider);
}

}  // namespace

Result<S3Endpoint> resolve_s3_endpoint(S3Options options) {
  if (options.use_environment && options.ca_bundle_path.empty()) {
    options.ca_bundle_path = get_environment_variable("AWS_CA_BUNDLE");
  }
  Result<S3Url> url = resolve_url(options);
  FSTORE_RETURN_IF_ERROR(url);
  Result<std::shared_ptr<CredentialSource>> credentials = open_credentials(options, url->is_amazon);
  FSTORE_RETURN_IF_ERROR(credentials);
  return S3Endpoint{std::move(*url), std::move(options.ca_bundle_path), std::move(*credentials)};
}

}  // namespace fstore
