#include "storage/object_store/signature_v4.h"

#include <fmt/chrono.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim_all.hpp>
#include <ctime>
#include <utility>
#include <vector>

namespace fstore {
namespace {

constexpr std::string_view kAlgorithm = "AWS4-HMAC-SHA256";
constexpr std::string_view kDateHeader = "x-amz-date";
constexpr std::string_view kSignatureParameter = "X-Amz-Signature";
constexpr auto kMaxClockSkew = std::chrono::minutes(15);
constexpr uint64_t kMaxLifetimeSeconds = 604'800;

const unsigned char* to_unsigned(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.begin());
}

std::string compute_hmac(std::string_view key, std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  FSTORE_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), to_unsigned(bytes), bytes.size(),
                    reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  return digest;
}

std::string join_header_names(const HttpFields& headers) {
  std::string names;
  for (const auto& [name, value] : headers) names.append(names.empty() ? "" : ";").append(name);
  return names;
}

std::vector<std::string> split_text(std::string_view text, const char* separators) {
  std::vector<std::string> parts;
  return boost::split(parts, text, boost::is_any_of(separators), boost::token_compress_on);
}

std::string format_timestamp(std::chrono::system_clock::time_point time) {
  return fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

std::optional<std::chrono::sys_seconds> parse_timestamp(std::string_view timestamp) {
  std::tm fields{};
  if (strptime(std::string(timestamp).c_str(), "%Y%m%dT%H%M%SZ", &fields) == nullptr) return std::nullopt;
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&fields)));
}

bool is_presigned(const HttpRequestHead& head) { return head.query.contains(kSignatureParameter); }

struct SignatureFields {
  std::string algorithm;
  std::string credential;  // KEY/DATE/REGION/s3/aws4_request
  std::string header_names;
  std::string signature;
  std::string timestamp;
};

SignatureFields parse_signature_fields(const HttpRequestHead& head) {
  if (is_presigned(head)) {
    const auto get_parameter = [&](std::string_view name) { return std::string(get_field(head.query, name)); };
    return {get_parameter("X-Amz-Algorithm"), get_parameter("X-Amz-Credential"), get_parameter("X-Amz-SignedHeaders"),
            get_parameter(kSignatureParameter), get_parameter("X-Amz-Date")};
  }
  // ALGORITHM Credential=CREDENTIAL, SignedHeaders=NAME;NAME, Signature=HEX
  const auto words = split_text(get_field(head.headers, "authorization"), " ,=");
  if (words.size() != 7) return {};
  return {words[0], words[2], words[4], words[6], std::string(get_field(head.headers, kDateHeader))};
}

tl::unexpected<SignatureError> reject_signature(std::string code, std::string message) {
  return tl::unexpected(SignatureError{std::move(code), std::move(message)});
}

}  // namespace

std::string compute_sha256(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(to_unsigned(bytes), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()));
  return boost::algorithm::hex_lower(digest);
}

void RequestSigner::sign_request(HttpRequestHead& head, std::chrono::system_clock::time_point time) {
  head.headers.erase("authorization");
  head.headers.erase("x-amz-security-token");
  head.headers[std::string(kDateHeader)] = format_timestamp(time);
  if (!credentials_.session_token.empty()) head.headers["x-amz-security-token"] = credentials_.session_token;
  const std::string signature =
      compute_signature(head, get_field(head.headers, kPayloadHashHeader), get_field(head.headers, kDateHeader));
  head.headers.emplace("authorization",
                       fmt::format("{} Credential={}/{}, SignedHeaders={}, Signature={}", kAlgorithm,
                                   credentials_.access_key_id, scope_, join_header_names(head.headers), signature));
}

void RequestSigner::presign_request(HttpRequestHead& head, std::chrono::sys_seconds time,
                                    std::chrono::seconds lifetime) {
  const std::string timestamp = format_timestamp(time);
  update_scope(timestamp);
  head.query["X-Amz-Algorithm"] = kAlgorithm;
  head.query["X-Amz-Credential"] = credentials_.access_key_id + "/" + scope_;
  head.query["X-Amz-Date"] = timestamp;
  head.query["X-Amz-Expires"] = std::to_string(lifetime.count());
  head.query["X-Amz-SignedHeaders"] = join_header_names(head.headers);
  if (!credentials_.session_token.empty()) head.query["X-Amz-Security-Token"] = credentials_.session_token;
  head.query.emplace(kSignatureParameter, compute_signature(head, kUnsignedPayload, timestamp));
}

void RequestSigner::update_scope(std::string_view timestamp) {
  if (std::string scope = fmt::format("{}/{}/s3/aws4_request", timestamp.substr(0, 8), region_); scope != scope_) {
    scope_ = std::move(scope);
    signing_key_ = "AWS4" + credentials_.secret_access_key;
    for (const std::string& part : split_text(scope_, "/")) signing_key_ = compute_hmac(signing_key_, part);
  }
}

std::string RequestSigner::compute_signature(const HttpRequestHead& head, std::string_view payload_hash,
                                             std::string_view timestamp) {
  update_scope(timestamp);
  std::string header_lines;
  for (const auto& [name, value] : head.headers) header_lines.append(name).append(":").append(value).append("\n");
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", head.method, encode_path(head.path), encode_query(head.query), header_lines,
                  join_header_names(head.headers), payload_hash);
  return boost::algorithm::hex_lower(compute_hmac(
      signing_key_, fmt::format("{}\n{}\n{}\n{}", kAlgorithm, timestamp, scope_, compute_sha256(canonical_request))));
}

tl::expected<void, SignatureError> verify_expiry(const HttpRequestHead& head,
                                                 std::chrono::system_clock::time_point time) {
  std::optional<uint64_t> expiry_seconds = parse_decimal(get_field(head.headers, kUnsignedExpiryHeader));
  if (is_presigned(head)) {
    const auto signing_time = parse_timestamp(get_field(head.query, "X-Amz-Date"));
    const auto lifetime_seconds = parse_decimal(get_field(head.query, "X-Amz-Expires"));
    if (!signing_time || *signing_time < std::chrono::sys_seconds() || !lifetime_seconds ||
        *lifetime_seconds > kMaxLifetimeSeconds) {
      return reject_signature("AuthorizationQueryParametersError", "X-Amz-Date or X-Amz-Expires is invalid");
    }
    expiry_seconds = signing_time->time_since_epoch().count() + *lifetime_seconds;
  }
  if (!expiry_seconds || std::cmp_less(std::chrono::system_clock::to_time_t(time), *expiry_seconds)) return {};
  return reject_signature("AccessDenied", "Request has expired");
}

tl::expected<void, SignatureError> verify_signature(const HttpRequestHead& head, std::string_view payload_hash,
                                                    std::span<const Credentials> accepted,
                                                    std::chrono::system_clock::time_point time) {
  if (get_field(head.headers, "authorization").empty() && !is_presigned(head)) {
    return reject_signature("AccessDenied", "the request is not signed");
  }
  const SignatureFields fields = parse_signature_fields(head);
  const auto scope = split_text(fields.credential, "/");
  if (scope.size() != 5 || fields.algorithm != kAlgorithm) {
    return reject_signature("AccessDenied", "the signature is not in Signature Version 4 format");
  }
  const auto credentials = std::ranges::find(accepted, scope[0], &Credentials::access_key_id);
  if (credentials == accepted.end()) return reject_signature("InvalidAccessKeyId", "the access key ID is unknown");

  HttpRequestHead signed_head{.method = head.method, .path = head.path, .query = head.query};
  signed_head.query.erase(std::string(kSignatureParameter));
  for (const std::string& name : split_text(fields.header_names, ";")) {
    signed_head.headers[name] = boost::algorithm::trim_all_copy(std::string(get_field(head.headers, name)));
  }
  if (!signed_head.headers.contains("host") || (!is_presigned(head) && !signed_head.headers.contains(kDateHeader))) {
    return reject_signature("AccessDenied", "the host and x-amz-date headers must be signed");
  }
  const auto signing_time = parse_timestamp(fields.timestamp);
  const auto now = std::chrono::floor<std::chrono::seconds>(time);
  if (!signing_time || *signing_time > now + kMaxClockSkew ||
      (!is_presigned(head) && *signing_time < now - kMaxClockSkew)) {
    return reject_signature("RequestTimeTooSkewed", "x-amz-date is not within 15 minutes of the server's clock");
  }
  const std::string expected =
      RequestSigner(*credentials, scope[2])
          .compute_signature(signed_head, is_presigned(head) ? kUnsignedPayload : payload_hash, fields.timestamp);
  if (fields.signature.size() != expected.size() ||
      CRYPTO_memcmp(fields.signature.data(), expected.data(), expected.size()) != 0) {
    return reject_signature("SignatureDoesNotMatch", "the signature does not match; check the secret access key");
  }
  return {};
}

}  // namespace fstore
