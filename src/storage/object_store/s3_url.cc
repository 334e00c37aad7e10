#include "storage/object_store/s3_url.h"

#include <curl/curl.h>

#include <algorithm>
#include <cctype>
#include <memory>

namespace fstore {
namespace {

std::string get_url_part(CURLU* url, CURLUPart part, unsigned flags = 0) {
  char* text = nullptr;
  if (curl_url_get(url, part, &text, flags) != CURLUE_OK) return {};
  const std::unique_ptr<char, decltype(&curl_free)> owner(text, curl_free);
  return text;
}

}  // namespace

bool is_valid_bucket_name(std::string_view name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
  };
  return !name.empty() && name.size() <= 63 && std::isalnum(static_cast<unsigned char>(name.front())) != 0 &&
         std::ranges::all_of(name, is_allowed);
}

Result<S3Url> parse_s3_url(const std::string& url) {
  if (url.find('@') != std::string::npos) {  // The message omits the URL, which may hold a password.
    return make_error(ErrorCode::kInvalidArgument,
                      "the store URL must not contain '@'; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead");
  }
  const size_t query_offset = url.find_first_of("?#");
  const auto reject = [&](std::string_view cause) {
    return make_error(ErrorCode::kInvalidArgument, "store URL '{}' is not http(s)://HOST[:PORT]/BUCKET[/PREFIX]: {}",
                      url.substr(0, query_offset), cause);
  };
  if (query_offset != std::string::npos) return reject("it has a query or fragment");

  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parts(curl_url(), curl_url_cleanup);
  const CURLUcode code = curl_url_set(parts.get(), CURLUPART_URL, url.c_str(), 0);
  if (code != CURLUE_OK) return reject(curl_url_strerror(code));
  const std::string scheme = get_url_part(parts.get(), CURLUPART_SCHEME);
  if (scheme != "http" && scheme != "https") return reject("the scheme is neither http nor https");

  S3Url result{.uses_tls = scheme == "https", .host = get_url_part(parts.get(), CURLUPART_HOST)};
  result.address = result.host + ':' + get_url_part(parts.get(), CURLUPART_PORT, CURLU_DEFAULT_PORT);
  const std::string port = get_url_part(parts.get(), CURLUPART_PORT, CURLU_NO_DEFAULT_PORT);
  if (!port.empty()) result.host += ':' + port;

  std::string path = get_url_part(parts.get(), CURLUPART_PATH, CURLU_URLDECODE);
  if (!path.ends_with('/')) path += '/';
  if (path == "/") return reject("the bucket is missing");
  if (path.find("//") != std::string::npos) return reject("the path has an empty segment");
  const size_t bucket_end = path.find('/', 1);
  result.bucket = path.substr(1, bucket_end - 1);
  result.prefix = path.substr(bucket_end + 1);
  if (!is_valid_bucket_name(result.bucket)) return reject("the bucket name is invalid");
  return result;
}

}  // namespace fstore
