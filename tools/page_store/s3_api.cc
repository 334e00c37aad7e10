#include "tools/page_store/s3_api.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <pugixml.hpp>
#include <sstream>

#include "storage/object_store/s3_url.h"
#include "storage/object_store/signature_v4.h"

namespace fstore {
namespace {

constexpr size_t kMaxKeySize = 1024;
constexpr uint64_t kMaxListedKeyCount = 1000;

void add_element(pugi::xml_node parent, const char* name, std::string_view text) {
  parent.append_child(name).text().set(text.data(), text.size());
}

HttpResponse make_xml_response(int status, const pugi::xml_document& document) {
  std::ostringstream text;
  document.save(text, "", pugi::format_raw);
  return {.status = status, .headers = {{"content-type", "application/xml"}}, .body = std::move(text).str()};
}

tl::unexpected<HttpResponse> reject_feature(std::string_view feature) {
  return make_s3_error(501, "NotImplemented", fmt::format("{} is not implemented", feature));
}

S3Result<void> check_query(const HttpFields& query, std::initializer_list<std::string_view> supported_names) {
  for (const auto& [name, value] : query) {
    if (name != "x-id" && !name.starts_with("X-Amz-") &&
        std::ranges::find(supported_names, name) == supported_names.end()) {
      return reject_feature(fmt::format("query parameter {:?}", name));
    }
  }
  return {};
}

S3Result<S3Operation> parse_bucket_operation(const HttpRequestHead& head, const std::string& bucket_path) {
  if ((head.method == "HEAD" || head.method == "PUT") && head.query.empty()) {
    return S3Operation{.method = S3Method::kCheckBucket};
  }
  if (head.method != "GET" || get_field(head.query, "list-type") != "2") {
    return reject_feature("this bucket operation (only ListObjectsV2, HeadBucket and CreateBucket are)");
  }
  FSTORE_RETURN_IF_ERROR(check_query(head.query, {"list-type", "prefix", "delimiter", "max-keys", "start-after",
                                                  "continuation-token", "encoding-type"}));
  const auto max_key_count =
      head.query.contains("max-keys") ? parse_decimal(get_field(head.query, "max-keys")) : kMaxListedKeyCount;
  if (!max_key_count) return make_s3_error(400, "InvalidArgument", "max-keys is not a non-negative integer");
  const std::string start_after = head.query.contains("continuation-token")
                                      ? decode_path(get_field(head.query, "continuation-token"))
                                      : std::string(get_field(head.query, "start-after"));
  return S3Operation{.method = S3Method::kList,
                     .path = bucket_path + std::string(get_field(head.query, "prefix")),
                     .start_after = bucket_path + start_after,
                     .max_key_count = std::min(*max_key_count, kMaxListedKeyCount)};
}

S3Result<uint64_t> parse_put_size(const HttpFields& headers, size_t max_object_size) {
  if (headers.contains("x-amz-copy-source")) return reject_feature("CopyObject");
  if (get_field(headers, kPayloadHashHeader).starts_with("STREAMING-")) return reject_feature("aws-chunked encoding");
  const auto size = parse_decimal(get_field(headers, "content-length"));
  if (!size) return make_s3_error(411, "MissingContentLength", "PUT requires a Content-Length header");
  if (*size <= max_object_size) return *size;
  return make_s3_error(400, "EntityTooLarge",
                       fmt::format("object of {} bytes exceeds the limit of {}", *size, max_object_size));
}

// Returns nullopt if `text` is not one byte range, which a server may ignore. A length of 0 is unsatisfiable.
std::optional<ByteRange> parse_range(std::string_view text, uint64_t size) {
  constexpr std::string_view kUnit = "bytes=";
  const size_t dash = text.find('-');
  if (!text.starts_with(kUnit) || dash == std::string_view::npos) return std::nullopt;
  const auto last = text.ends_with('-') ? UINT64_MAX : parse_decimal(text.substr(dash + 1));
  if (!last) return std::nullopt;
  if (dash == kUnit.size()) return ByteRange{size - std::min(*last, size), std::min(*last, size)};
  const auto first = parse_decimal(text.substr(kUnit.size(), dash - kUnit.size()));
  if (!first || *first > *last) return std::nullopt;
  return ByteRange{*first, *first >= size ? 0 : std::min(*last, size - 1) - *first + 1};
}

std::string format_date(std::time_t time) { return fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(time)); }

}  // namespace

S3Result<S3Operation> parse_s3_operation(const HttpRequestHead& head, size_t max_object_size) {
  const std::string path = head.path.substr(1);
  const std::string bucket = path.substr(0, path.find('/'));
  if (!is_valid_bucket_name(bucket)) {
    return make_s3_error(400, "InvalidBucketName", fmt::format("bucket name {:?} is invalid", bucket));
  }
  if (path.size() <= bucket.size() + 1) return parse_bucket_operation(head, bucket + '/');
  if (path.size() > bucket.size() + 1 + kMaxKeySize) {
    return make_s3_error(400, "KeyTooLongError", fmt::format("the key exceeds {} bytes", kMaxKeySize));
  }
  FSTORE_RETURN_IF_ERROR(check_query(head.query, {}));

  const auto method = static_cast<S3Method>(std::ranges::find(kS3MethodNames, head.method) - kS3MethodNames.begin());
  if (method > S3Method::kDelete) return make_s3_error(405, "MethodNotAllowed", "use GET, HEAD, PUT or DELETE");
  S3Operation operation{.method = method, .path = path};
  if (const auto etag = head.headers.find("if-match"); etag != head.headers.end()) {
    if (method == S3Method::kDelete) return reject_feature("DELETE with If-Match");
    operation.condition.if_match_etag = etag->second.starts_with('"') ? etag->second : '"' + etag->second + '"';
  }
  if (const auto etag = head.headers.find("if-none-match"); etag != head.headers.end()) {
    if (method != S3Method::kPut || etag->second != "*") return reject_feature("If-None-Match other than * on PUT");
    operation.condition.if_absent = true;
  }
  if (method == S3Method::kPut) {
    const auto size = parse_put_size(head.headers, max_object_size);
    FSTORE_RETURN_IF_ERROR(size);
    operation.body_size = *size;
  }
  return operation;
}

S3Result<ObjectResponse> make_object_response(const HttpRequestHead& head, const S3Operation& operation,
                                              const ObjectMetadata& metadata) {
  if (operation.condition.if_match_etag.value_or(metadata.etag) != metadata.etag) {
    return make_s3_error(412, "PreconditionFailed", "the object has another ETag");
  }
  const auto range = parse_range(get_field(head.headers, "range"), metadata.size);
  if (range && range->length == 0) {
    return make_s3_error(416, "InvalidRange", fmt::format("the object has only {} bytes", metadata.size));
  }
  HttpResponse response{.headers = {{"date", format_date(std::time(nullptr))},
                                    {"etag", metadata.etag},
                                    {"last-modified", format_date(metadata.modification_time)}}};
  if (range) {
    response.status = 206;
    response.headers["content-range"] =
        fmt::format("bytes {}-{}/{}", range->offset, range->offset + range->length - 1, metadata.size);
  }
  return ObjectResponse{.head = std::move(response), .range = range.value_or(ByteRange{0, metadata.size})};
}

HttpResponse make_list_response(const HttpRequestHead& head, const S3Operation& operation, ObjectDirectory& directory) {
  const size_t key_offset = operation.path.find('/') + 1;
  const std::string_view delimiter = get_field(head.query, "delimiter");
  const bool is_encoded = get_field(head.query, "encoding-type") == "url";
  const auto format_key = [&](const std::string& path) {
    return is_encoded ? encode_path(path.substr(key_offset)) : path.substr(key_offset);
  };

  pugi::xml_document document;
  pugi::xml_node root = document.append_child("ListBucketResult");
  add_element(root, "Name", operation.path.substr(0, key_offset - 1));
  add_element(root, "Prefix", format_key(operation.path));
  if (is_encoded) add_element(root, "EncodingType", "url");

  std::string cursor = operation.start_after;
  size_t key_count = 0;
  while (key_count < operation.max_key_count) {
    const size_t batch_size = delimiter.empty() ? operation.max_key_count - key_count : 1;
    const auto objects = directory.list_objects(operation.path, cursor, batch_size);
    if (objects.empty()) break;
    key_count += objects.size();
    cursor = objects.back().path;
    const size_t offset = delimiter.empty() ? std::string::npos : cursor.find(delimiter, operation.path.size());
    if (offset != std::string::npos) {
      cursor.resize(offset + delimiter.size());
      add_element(root.append_child("CommonPrefixes"), "Prefix", format_key(cursor));
      cursor.resize(key_offset + kMaxKeySize, '\xff');  // The last possible key of this group.
      continue;
    }
    for (const ObjectMetadata& object : objects) {
      const pugi::xml_node entry = root.append_child("Contents");
      add_element(entry, "Key", format_key(object.path));
      add_element(entry, "Size", std::to_string(object.size));
      add_element(entry, "ETag", object.etag);
      add_element(entry, "LastModified", fmt::format("{:%FT%T}.000Z", fmt::gmtime(object.modification_time)));
    }
  }
  const bool is_truncated = key_count > 0 && !directory.list_objects(operation.path, cursor, 1).empty();
  add_element(root, "KeyCount", std::to_string(key_count));
  add_element(root, "IsTruncated", is_truncated ? "true" : "false");
  if (is_truncated) add_element(root, "NextContinuationToken", encode_path(cursor.substr(key_offset)));
  return make_xml_response(200, document);
}

tl::unexpected<HttpResponse> make_s3_error(int status, std::string_view code, std::string_view message) {
  pugi::xml_document document;
  const pugi::xml_node root = document.append_child("Error");
  add_element(root, "Code", code);
  add_element(root, "Message", message);
  HttpResponse response = make_xml_response(status, document);
  response.headers["date"] = format_date(std::time(nullptr));  // A client corrects its clock from it.
  return tl::unexpected(std::move(response));
}

tl::unexpected<HttpResponse> make_s3_error(const Error& error) {
  switch (error.code) {
    case ErrorCode::kNotFound:
      return make_s3_error(404, "NoSuchKey", error.message);
    case ErrorCode::kPreconditionFailed:
      return make_s3_error(412, "PreconditionFailed", error.message);
    case ErrorCode::kInvalidArgument:
      return make_s3_error(400, "InvalidArgument", error.message);
    case ErrorCode::kStoreFull:
      return make_s3_error(507, "InsufficientStorage", error.message);
    default:
      spdlog::error("{}", error.message);
      return make_s3_error(500, "InternalError", error.message);
  }
}

}  // namespace fstore
