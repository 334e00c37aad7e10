// The server's side of the S3 REST API: request validation and response documents.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "runtime/http/message.h"
#include "storage/object_store/object_store.h"
#include "tools/page_store/object_directory.h"

namespace fstore {

enum class S3Method : uint8_t { kGet, kHead, kPut, kDelete, kList, kCheckBucket };

// Indexed by S3Method. kCheckBucket (HEAD or PUT of a bucket) has no effect, since every bucket exists implicitly.
inline constexpr std::array<std::string_view, 5> kS3MethodNames = {"GET", "HEAD", "PUT", "DELETE", "LIST"};

// A value, or the error response to send.
template <typename T>
using S3Result = tl::expected<T, HttpResponse>;

struct S3Operation {
  S3Method method = S3Method::kGet;
  std::string path;  // BUCKET/KEY, or BUCKET/PREFIX for kList.
  PutCondition condition;
  uint64_t body_size = 0;
  std::string start_after;   // For kList: BUCKET/KEY.
  size_t max_key_count = 0;  // For kList.
};

// Rejects what is not implemented, so that a request is never executed with part of it ignored.
S3Result<S3Operation> parse_s3_operation(const HttpRequestHead& head, size_t max_object_size);

struct ObjectResponse {
  HttpResponse head;
  ByteRange range;
};

// Applies the Range and If-Match headers of a GET or HEAD.
S3Result<ObjectResponse> make_object_response(const HttpRequestHead& head, const S3Operation& operation,
                                              const ObjectMetadata& metadata);
HttpResponse make_list_response(const HttpRequestHead& head, const S3Operation& operation, ObjectDirectory& directory);

tl::unexpected<HttpResponse> make_s3_error(int status, std::string_view code, std::string_view message);
tl::unexpected<HttpResponse> make_s3_error(const Error& error);

}  // namespace fstore
