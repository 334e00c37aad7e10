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
#include <vector>

namespace fstore {
namespace {

constexpr std::string_view kAlgorithm = "AWS4-HMAC-SHA256";
constexpr std::string_view kDateHeader = "x-amz-date";
constexpr auto kMaxClockSkew = std::chrono::minutes(15);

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

bool is_recent(const std::string& timestamp, std::chrono::system_clock::time_point time) {
  std::tm fields{};
  if (strptime(timestamp.c_str(), "%Y%m%dT%H%M%SZ", &fields) == nullptr) return false;
  const std::chrono::seconds skew(timegm(&fields) - std::chrono::system_clock::to_time_t(time));
  return std::chrono::abs(skew) <= kMaxClockSkew;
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
  head.headers[std::string(kDateHeader)] =
      fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
  if (!credentials_.session_token.empty()) head.headers["x-amz-security-token"] = credentials_.session_token;
  const std::string signature = compute_signature(head, get_field(head.headers, kPayloadHashHeader));
  head.headers.emplace("authorization",
                       fmt::format("{} Credential={}/{}, SignedHeaders={}, Signature={}", kAlgorithm,
                                   credentials_.access_key_id, scope_, join_header_names(head.headers), signature));
}

std::string RequestSigner::compute_signature(const HttpRequestHead& head, std::string_view payload_hash) {
  const std::string_view timestamp = get_field(head.headers, kDateHeader);
  if (std::string scope = fmt::format("{}/{}/s3/aws4_request", timestamp.substr(0, 8), region_); scope != scope_) {
    scope_ = std::move(scope);
    signing_key_ = "AWS4" + credentials_.secret_access_key;
    for (const std::string& part : split_text(scope_, "/")) signing_key_ = compute_hmac(signing_key_, part);
  }
  std::string header_lines;
  for (const auto& [name, value] : head.headers) header_lines.append(name).append(":").append(value).append("\n");
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", head.method, encode_path(head.path), encode_query(head.query), header_lines,
                  join_header_names(head.headers), payload_hash);
  return boost::algorithm::hex_lower(compute_hmac(
      signing_key_, fmt::format("{}\n{}\n{}\n{}", kAlgorithm, timestamp, scope_, compute_sha256(canonical_request))));
}

tl::expected<void, SignatureError> verify_signature(const HttpRequestHead& head, std::string_view payload_hash,
                                                    std::span<const Credentials> accepted,
                                                    std::chrono::system_clock::time_point time) {
  const std::string_view authorization = get_field(head.headers, "authorization");
  if (authorization.empty()) return reject_signature("AccessDenied", "the request is not signed");
  // ALGORITHM Credential=KEY/DATE/REGION/s3/aws4_request, SignedHeaders=NAME;NAME, Signature=HEX
  const auto words = split_text(authorization, " ,=");
  const auto scope = split_text(words.size() == 7 ? words[2] : "", "/");
  if (scope.size() != 5 || words[0] != kAlgorithm) {
    return reject_signature("AccessDenied", "the Authorization header is not in Signature Version 4 format");
  }
  const auto credentials = std::ranges::find(accepted, scope[0], &Credentials::access_key_id);
  if (credentials == accepted.end()) return reject_signature("InvalidAccessKeyId", "the access key ID is unknown");

  HttpRequestHead signed_head{.method = head.method, .path = head.path, .query = head.query};
  for (const std::string& name : split_text(words[4], ";")) {
    signed_head.headers[name] = boost::algorithm::trim_all_copy(std::string(get_field(head.headers, name)));
  }
  if (!signed_head.headers.contains("host") || !signed_head.headers.contains(kDateHeader)) {
    return reject_signature("AccessDenied", "the host and x-amz-date headers must be signed");
  }
  if (!is_recent(std::string(get_field(head.headers, kDateHeader)), time)) {
    return reject_signature("RequestTimeTooSkewed", "x-amz-date is not within 15 minutes of the server's clock");
  }
  const std::string expected = RequestSigner(*credentials, scope[2]).compute_signature(signed_head, payload_hash);
  if (words[6].size() != expected.size() || CRYPTO_memcmp(words[6].data(), expected.data(), expected.size()) != 0) {
    return reject_signature("SignatureDoesNotMatch", "the signature does not match; check the secret access key");
  }
  return {};
}

}  // namespace fstore
