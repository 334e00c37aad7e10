#include "storage/object_store/s3_url.h"

#include <curl/curl.h>

#include <algorithm>
#include <cctype>
#include <memory>
#include <regex>

namespace fstore {
namespace {

constexpr size_t kMaxUrlSize = 4096;

using UrlParts = std::unique_ptr<CURLU, decltype(&curl_url_cleanup)>;

std::string get_url_part(CURLU* url, CURLUPart part, unsigned flags = 0) {
  char* text = nullptr;
  if (curl_url_get(url, part, &text, flags) != CURLUE_OK) return {};
  const std::unique_ptr<char, decltype(&curl_free)> owner(text, curl_free);
  return text;
}

tl::unexpected<Error> reject_url(std::string_view cause) {
  return make_error(ErrorCode::kInvalidArgument, "{}", cause);
}

// The messages quote nothing, since a presigned URL has secrets in its query.
Status parse_query(std::string_view query, S3Url& result) {
  for (const auto& [name, value] : decode_query(query)) {
    if (name == "region") {
      result.region = value;
    } else if (name == "encryption") {
      if (value != "AES256" && value != "aws:kms" && value != "aws:kms:dsse") {
        return reject_url("encryption is not AES256, aws:kms or aws:kms:dsse");
      }
      result.put_headers["x-amz-server-side-encryption"] = value;
    } else if (name == "kms-key") {
      if (!std::regex_match(value, std::regex("[A-Za-z0-9:/_-]+")))
        return reject_url("kms-key is no key id, alias or ARN");
      if (result.put_headers.try_emplace("x-amz-server-side-encryption", "aws:kms").first->second == "AES256") {
        return reject_url("encryption=AES256 takes no kms-key");
      }
      result.put_headers["x-amz-server-side-encryption-aws-kms-key-id"] = value;
    } else {
      return reject_url("its query has a parameter other than region, encryption and kms-key");
    }
  }
  return {};
}

// `path` is BUCKET[/PREFIX].
Result<std::string> expand_s3_url(std::string_view path, std::string_view endpoint, const std::string& region) {
  const std::string_view bucket = path.substr(0, path.find('/'));
  if (!is_valid_bucket_name(bucket)) return reject_url("the bucket name is invalid");
  const std::string prefix = encode_path(path.substr(bucket.size()));
  if (endpoint.ends_with('/')) endpoint.remove_suffix(1);
  if (!endpoint.empty()) return fmt::format("{}/{}{}", endpoint, bucket, prefix);
  const std::string host =
      fmt::format("s3{}{}.amazonaws.com{}", region.empty() ? "" : ".", region, region.starts_with("cn-") ? ".cn" : "");
  // Amazon's certificates cover only one further label.
  return std::regex_match(bucket.begin(), bucket.end(), std::regex("[a-z0-9-]+"))
             ? fmt::format("https://{}.{}{}", bucket, host, prefix)
             : fmt::format("https://{}/{}{}", host, bucket, prefix);
}

void parse_amazon_host(const std::string& host, S3Url& result) {
  // Other hosts below amazonaws.com, such as load balancers, belong to Amazon's customers.
  result.is_amazon = std::regex_search(
      host, std::regex(R"((^|\.)s3[\w-]*(\.dualstack)?(\.[a-z]+(-[a-z]+)+-\d+)?(\.vpce)?\.amazonaws\.com(\.cn)?$)"));
  const std::regex pattern(
      R"((?:(.+)\.)?s3(?:-fips)?(?:\.dualstack)?(?:[.-]([a-z]+(?:-[a-z]+)+-\d+))?\.amazonaws\.com(?:\.cn)?)");
  std::smatch match;
  if (!std::regex_match(host, match, pattern)) return;
  result.is_virtual_hosted = match[1].matched;
  result.bucket = match[1];
  if (result.region.empty()) result.region = match[2];
}

Status parse_http_url(const std::string& url, S3Url& result) {
  const UrlParts parts(curl_url(), curl_url_cleanup);
  const CURLUcode code = curl_url_set(parts.get(), CURLUPART_URL, url.c_str(), 0);
  if (code != CURLUE_OK) return reject_url(curl_url_strerror(code));
  const std::string scheme = get_url_part(parts.get(), CURLUPART_SCHEME);
  if (scheme != "http" && scheme != "https") return reject_url("the scheme is not s3, http or https");

  result.uses_tls = scheme == "https";
  result.host = get_url_part(parts.get(), CURLUPART_HOST);
  parse_amazon_host(result.host, result);
  result.address = result.host + ':' + get_url_part(parts.get(), CURLUPART_PORT, CURLU_DEFAULT_PORT);
  const std::string port = get_url_part(parts.get(), CURLUPART_PORT, CURLU_NO_DEFAULT_PORT);
  if (!port.empty()) result.host += ':' + port;

  std::string path = get_url_part(parts.get(), CURLUPART_PATH, CURLU_URLDECODE);
  if (result.is_virtual_hosted) path.insert(0, '/' + result.bucket);
  if (!path.ends_with('/')) path += '/';
  if (path == "/") return reject_url("the bucket is missing");
  if (path.find("//") != std::string::npos) return reject_url("the path has an empty segment");
  const size_t bucket_end = path.find('/', 1);
  result.bucket = path.substr(1, bucket_end - 1);
  result.prefix = path.substr(bucket_end + 1);
  if (!is_valid_bucket_name(result.bucket)) return reject_url("the bucket name is invalid");
  if (result.is_amazon && (result.bucket.ends_with("--x-s3") || result.host.find("--x-s3.") != std::string::npos)) {
    return reject_url("the directory buckets of S3 Express One Zone are not supported");
  }
  return {};
}

Result<S3Url> parse_url_parts(const std::string& location, std::string_view query, const S3Defaults& defaults) {
  if (location.size() + query.size() > kMaxUrlSize) return reject_url("it exceeds 4096 bytes");
  S3Url result;
  FSTORE_RETURN_IF_ERROR(parse_query(query, result));
  const std::string region = result.region.empty() ? defaults.region : result.region;
  if (!region.empty() && !is_valid_bucket_name(region)) return reject_url("the name of its region is invalid");
  const Result<std::string> http_url = location.starts_with(kS3Scheme)
                                           ? expand_s3_url(location.substr(kS3Scheme.size()), defaults.endpoint, region)
                                           : location;
  FSTORE_RETURN_IF_ERROR(http_url);
  FSTORE_RETURN_IF_ERROR(parse_http_url(*http_url, result));
  return result;
}

}  // namespace

std::string S3Url::get_path(std::string_view key) const {
  return is_virtual_hosted ? fmt::format("/{}", key) : fmt::format("/{}/{}", bucket, key);
}

bool is_loopback_url(const std::string& url) {
  const UrlParts parts(curl_url(), curl_url_cleanup);
  if (curl_url_set(parts.get(), CURLUPART_URL, url.c_str(), 0) != CURLUE_OK) return false;
  const std::string host = get_url_part(parts.get(), CURLUPART_HOST);
  return host == "localhost" || host == "127.0.0.1" || host == "[::1]";
}

bool is_valid_bucket_name(std::string_view name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
  };
  return !name.empty() && name.size() <= 63 && std::isalnum(static_cast<unsigned char>(name.front())) != 0 &&
         std::ranges::all_of(name, is_allowed);
}

Result<S3Url> parse_s3_url(const std::string& url, const S3Defaults& defaults) {
  if (url.find('@') != std::string::npos) {  // The message omits the URL, which may hold a password.
    return make_error(ErrorCode::kInvalidArgument,
                      "the store URL must not contain '@'; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead");
  }
  const std::string location = url.substr(0, url.find_first_of("?#"));
  const std::string query = url.substr(std::min(url.size(), location.size() + 1));
  return parse_url_parts(location, query, defaults).map_error([&](const Error& error) {
    return Error{error.code,
                 fmt::format("store URL '{}' is not http(s)://HOST[:PORT]/BUCKET[/PREFIX] or s3://BUCKET[/PREFIX]: {}",
                             location, error.message)};
  });
}

}  // namespace fstore
