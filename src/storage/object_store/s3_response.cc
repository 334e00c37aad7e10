#include "storage/object_store/s3_response.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <pugixml.hpp>

#include "storage/object_store/s3_url.h"

namespace fstore {
namespace {

constexpr size_t kMaxQuotedMessageSize = 200;
constexpr std::string_view kClockSkewCode = "RequestTimeTooSkewed";

struct S3Error {
  std::string s3_code;
  Error error;
};

ErrorCode classify_error(int status, std::string_view code) {
  // A bare 404 may come from a proxy or another kind of server, and proves nothing about the object.
  if (status == 404 && code == "NoSuchKey") return ErrorCode::kNotFound;
  // MinIO also sends this while its drive is unavailable.
  if (code == "NoSuchBucket") return ErrorCode::kUnavailable;
  if (code == kClockSkewCode) return ErrorCode::kUnavailable;  // The next attempt is signed with another clock.
  if (status == 416) return ErrorCode::kCorrupt;
  if (status == 501) return ErrorCode::kInvalidArgument;
  // The quota errors are those of Ceph and MinIO.
  if (status == 507 || code == "QuotaExceeded" || code == "XMinioAdminBucketQuotaExceeded") {
    return ErrorCode::kStoreFull;
  }
  if (status == 401 || status == 403 || code == "ExpiredToken" || code == "InvalidToken" ||
      code == "TokenRefreshRequired") {
    return ErrorCode::kPermissionDenied;
  }
  // MinIO answers the requests that its own shutdown cancels with 499.
  if (status >= 499 || status == 408 || status == 409 || status == 429 || code == "RequestTimeout" ||
      code == "IncompleteBody" || code == "XAmzContentSHA256Mismatch" || code == "BadDigest") {
    return ErrorCode::kUnavailable;
  }
  return ErrorCode::kInvalidArgument;
}

// Quotes only Code and Message: other elements can echo the session token.
S3Error parse_error(const HttpResponse& response) {
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  const std::string code = document.child("Error").child_value("Code");
  const std::string message = document.child("Error").child_value("Message");
  const std::string detail = code.empty() ? "no S3 error code" : fmt::format("{}: {}", code, message);
  std::string text = fmt::format("HTTP {} {:?}", response.status, detail.substr(0, kMaxQuotedMessageSize));
  std::string_view region = document.child("Error").child_value("Region");
  if (response.status / 100 == 3) region = get_field(response.headers, "x-amz-bucket-region");
  if (is_valid_bucket_name(region)) text += fmt::format("; the bucket is in region {}", region);
  return {code, Error{classify_error(response.status, code), std::move(text)}};
}

Result<std::string> get_etag(const HttpResponse& response) {
  const std::string_view etag = get_field(response.headers, "etag");
  if (etag.empty()) return make_error(ErrorCode::kInvalidArgument, "HTTP {} without an ETag", response.status);
  return std::string(etag);
}

bool has_encoded_keys(pugi::xml_node listing) { return std::string_view(listing.child_value("EncodingType")) == "url"; }

std::string decode_key(const char* text, bool is_encoded) { return is_encoded ? decode_query_component(text) : text; }

Status check_range(const HttpResponse& response, ByteRange range, bool allows_short_range) {
  if (response.status != 206) {
    return make_error(ErrorCode::kInvalidArgument, "HTTP {}: the store ignored the Range header", response.status);
  }
  const std::string_view content_range = get_field(response.headers, "content-range");
  if (const auto object_size = parse_decimal(content_range.substr(content_range.rfind('/') + 1));
      allows_short_range && object_size && *object_size > range.offset) {
    range.length = std::min(range.length, *object_size - range.offset);
  }
  const std::string expected = fmt::format("bytes {}-{}/", range.offset, range.offset + range.length - 1);
  if (!content_range.starts_with(expected)) {
    return make_error(ErrorCode::kCorrupt, "HTTP 206 with Content-Range {:?}, expected \"{}*\"", content_range,
                      expected);
  }
  if (response.body.size() != range.length) {
    return make_error(ErrorCode::kUnavailable, "HTTP 206 with {} bytes, expected {}", response.body.size(),
                      range.length);
  }
  return {};
}

}  // namespace

std::optional<uint64_t> parse_time_header(const HttpResponse& response, std::string_view name) {
  absl::Time time;
  const std::string value(get_field(response.headers, name));
  if (!absl::ParseTime("%a, %d %b %Y %H:%M:%S GMT", value, &time, nullptr) || time <= absl::UnixEpoch())
    return std::nullopt;
  return absl::ToUnixMillis(time);
}

bool reports_expired_request(const HttpResponse& response) {
  return response.status == 403 && !rejects_credentials(response) &&
         parse_error(response).error.message.find("has expired") != std::string::npos;
}

bool reports_clock_skew(const HttpResponse& response) {
  return (response.status == 400 || response.status == 403) && parse_error(response).s3_code == kClockSkewCode;
}

bool may_reject_presigning(const HttpResponse& response) {
  return (response.status == 400 || response.status == 403 || response.status == 501) && !rejects_credentials(response);
}

bool rejects_credentials(const HttpResponse& response) {
  constexpr auto kCodes =
      std::to_array<std::string_view>({"ExpiredToken", "InvalidAccessKeyId", "InvalidToken", "InvalidTokenId",
                                       "SignatureDoesNotMatch", "TokenRefreshRequired"});
  return response.status == 401 || ((response.status == 400 || response.status == 403) &&
                                    std::ranges::count(kCodes, parse_error(response).s3_code) > 0);
}

bool reports_missing_bucket(const HttpResponse& response) {
  return response.status == 404 && parse_error(response).s3_code == "NoSuchBucket";
}

Result<StoredObject> parse_get_response(HttpResponse response, const std::optional<ByteRange>& range,
                                        bool allows_short_range) {
  const bool is_success = response.status == 200 || (range && response.status == 206);
  if (!is_success) return tl::unexpected(parse_error(response).error);
  if (range) FSTORE_RETURN_IF_ERROR(check_range(response, *range, allows_short_range));
  auto etag = get_etag(response);
  FSTORE_RETURN_IF_ERROR(etag);
  return StoredObject{.body = share_bytes(std::move(response.body)),
                      .etag = std::move(*etag),
                      .modification_time_ms = parse_time_header(response, "last-modified"),
                      .response_time_ms = parse_time_header(response, "date")};
}

Result<std::string> parse_put_response(const HttpResponse& response, bool has_if_match) {
  if (response.status == 200) return get_etag(response);
  auto [s3_code, error] = parse_error(response);
  if (response.status == 412 || (has_if_match && response.status == 404 && s3_code != "NoSuchBucket")) {
    error.code = ErrorCode::kPreconditionFailed;
  }
  return tl::unexpected(error);
}

Result<ObjectListing> parse_list_response(const HttpResponse& response, std::string_view key_prefix) {
  if (response.status != 200) return tl::unexpected(parse_error(response).error);
  pugi::xml_document document;
  const bool is_parsed = document.load_buffer(response.body.data(), response.body.size());
  const pugi::xml_node root = document.child("ListBucketResult");
  if (!is_parsed || root.empty()) return make_error(ErrorCode::kUnavailable, "HTTP 200 without a ListBucketResult");

  ObjectListing listing;
  const bool is_encoded = has_encoded_keys(root);
  for (const pugi::xml_node entry : root.children("Contents")) {
    const std::string key = decode_key(entry.child_value("Key"), is_encoded);
    const auto size = parse_decimal(entry.child_value("Size"));
    if (!size || !key.starts_with(key_prefix)) {
      return make_error(ErrorCode::kUnavailable, "HTTP 200 with an invalid listing entry for key {:?}", key);
    }
    listing.objects.push_back({.key = key.substr(key_prefix.size()), .size = *size, .etag = entry.child_value("ETag")});
  }
  if (root.child("IsTruncated").text().as_bool()) {
    const std::string token = root.child_value("NextContinuationToken");
    if (token.empty()) return make_error(ErrorCode::kInvalidArgument, "HTTP 200 without a NextContinuationToken");
    listing.continuation_token = token;
  }
  return listing;
}

Status parse_delete_response(const HttpResponse& response) {
  if (response.status == 200 || response.status == 204) return {};
  auto [s3_code, error] = parse_error(response);
  if (error.code == ErrorCode::kNotFound || s3_code == "NoSuchVersion") return {};
  if (reports_expired_request(response)) error.code = ErrorCode::kUnavailable;
  return tl::unexpected(error);
}

Status parse_tagging_response(const HttpResponse& response) {
  // 405 is the reply for a delete marker.
  if (response.status == 200 || response.status == 405) return {};
  const Error error = parse_error(response).error;
  return error.code == ErrorCode::kNotFound ? Status() : tl::unexpected(error);
}

bool may_precede_sync(const HttpRequestHead& request, const HttpResponse& response) {
  return request.method == "PUT" &&
         (request.headers.contains("if-match") || request.headers.contains("if-none-match")) &&
         (response.status == 200 || response.status == 412) &&
         get_field(response.headers, "server").starts_with("MinIO");
}

Result<bool> parse_versioning_response(const HttpResponse& response) {
  if (response.status != 200) {
    const auto [s3_code, error] = parse_error(response);
    if (s3_code == "NotImplemented") return false;
    return tl::unexpected(error);
  }
  pugi::xml_document document;
  const bool is_parsed = document.load_buffer(response.body.data(), response.body.size());
  const pugi::xml_node root = document.child("VersioningConfiguration");
  if (!is_parsed || root.empty())
    return make_error(ErrorCode::kUnavailable, "HTTP 200 without a VersioningConfiguration");
  return !std::string_view(root.child_value("Status")).empty();
}

Result<VersionListing> parse_version_list_response(const HttpResponse& response, std::string_view key_prefix) {
  if (response.status != 200) return tl::unexpected(parse_error(response).error);
  pugi::xml_document document;
  const bool is_parsed = document.load_buffer(response.body.data(), response.body.size());
  const pugi::xml_node root = document.child("ListVersionsResult");
  if (!is_parsed || root.empty()) return make_error(ErrorCode::kUnavailable, "HTTP 200 without a ListVersionsResult");

  VersionListing listing;
  const bool is_encoded = has_encoded_keys(root);
  for (const pugi::xml_node entry : root.children("Version")) {
    const std::string key = decode_key(entry.child_value("Key"), is_encoded);
    const std::string version_id = entry.child_value("VersionId");
    const std::string_view is_latest = entry.child_value("IsLatest");
    if (!key.starts_with(key_prefix) || (is_latest != "true" && (is_latest != "false" || version_id.empty()))) {
      return make_error(ErrorCode::kUnavailable, "HTTP 200 with an invalid version of key {:?}", key);
    }
    if (is_latest == "false") listing.versions.push_back({key.substr(key_prefix.size()), version_id});
  }
  if (root.child("IsTruncated").text().as_bool()) {
    const std::string key = decode_key(root.child_value("NextKeyMarker"), is_encoded);
    if (key.empty()) return make_error(ErrorCode::kInvalidArgument, "HTTP 200 without a NextKeyMarker");
    listing.next_marker = {key, root.child_value("NextVersionIdMarker")};
  }
  return listing;
}

}  // namespace fstore
