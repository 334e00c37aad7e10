// AWS Signature Version 4 for S3, in the Authorization header or in the query.
#pragma once

#include <chrono>
#include <span>
#include <string>
#include <string_view>

#include "runtime/base/result.h"
#include "runtime/http/message.h"
#include "storage/object_store/credentials.h"

namespace fstore {

inline constexpr std::string_view kPayloadHashHeader = "x-amz-content-sha256";
inline constexpr std::string_view kUnsignedPayload = "UNSIGNED-PAYLOAD";
// The expiry of an unsigned request, in Unix seconds. Only the page store enforces it: S3 has no equivalent.
inline constexpr std::string_view kUnsignedExpiryHeader = "x-fstore-expires";

// Returns lower-case hexadecimal.
std::string compute_sha256(std::string_view bytes);

// Not thread-safe: it caches the signing key of the current date.
class RequestSigner {
 public:
  RequestSigner(Credentials credentials, std::string region)
      : credentials_(std::move(credentials)), region_(std::move(region)) {}

  // Signs every header of `head`, which must include host and kPayloadHashHeader. May be repeated for a retry.
  void sign_request(HttpRequestHead& head, std::chrono::system_clock::time_point time);
  // Signs `head`, which has no signature yet, in its query. The store accepts it until `lifetime` after `time`.
  void presign_request(HttpRequestHead& head, std::chrono::sys_seconds time, std::chrono::seconds lifetime);
  // Signs every header and query parameter of `head`.
  std::string compute_signature(const HttpRequestHead& head, std::string_view payload_hash, std::string_view timestamp);

 private:
  void update_scope(std::string_view timestamp);

  Credentials credentials_;
  std::string region_;
  std::string scope_;
  std::string signing_key_;  // Derived from scope_.
};

struct SignatureError {
  std::string code;  // An S3 error code.
  std::string message;
};

// Checks that `head` has not expired at `time`, if it is presigned or has kUnsignedExpiryHeader.
tl::expected<void, SignatureError> verify_expiry(const HttpRequestHead& head,
                                                 std::chrono::system_clock::time_point time);

// Checks that one of `accepted` signed `head` and `payload_hash`, for any region, within 15 minutes of `time`. A
// presigned request may be older, and needs verify_expiry() too.
tl::expected<void, SignatureError> verify_signature(const HttpRequestHead& head, std::string_view payload_hash,
                                                    std::span<const Credentials> accepted,
                                                    std::chrono::system_clock::time_point time);

}  // namespace fstore
