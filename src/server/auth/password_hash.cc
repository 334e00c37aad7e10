#include "server/auth/password_hash.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <vector>

#include "runtime/base/bytes.h"

namespace fstore {
namespace {

using ScryptCost = PasswordHash::ScryptCost;

constexpr size_t kSaltBytes = 16;
constexpr size_t kGeneratedPasswordBytes = 24;
constexpr uint64_t kMaxScryptMemoryBytes = 64 * kMiB;
constexpr uint32_t kMaxScryptPassCount = 8;

std::string generate_random_bytes(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  FSTORE_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(byte_count)) == 1);
  return bytes;
}

std::string encode_base64(const std::string& bytes) {
  const std::string text = absl::Base64Escape(bytes);
  return text.substr(0, text.find('='));
}

Digest compute_digest(const PasswordHash& hash, std::string_view password) {
  if (!hash.cost) return hash.compute_fast_digest(password);
  Digest digest{};
  FSTORE_CHECK(EVP_PBE_scrypt(password.data(), password.size(),
                              reinterpret_cast<const unsigned char*>(hash.salt.data()), hash.salt.size(),
                              uint64_t{1} << hash.cost->log2_block_count, hash.cost->block_size, hash.cost->pass_count,
                              2 * kMaxScryptMemoryBytes, digest.data(), digest.size()) == 1);
  return digest;
}

Result<ScryptCost> parse_scrypt_cost(const std::string& text) {
  const std::vector<std::string> words = absl::StrSplit(text, absl::ByAnyChar("=,"));
  ScryptCost cost;
  if (words.size() != 6 || words[0] != "ln" || words[2] != "r" || words[4] != "p" ||
      !absl::SimpleAtoi(words[1], &cost.log2_block_count) || !absl::SimpleAtoi(words[3], &cost.block_size) ||
      !absl::SimpleAtoi(words[5], &cost.pass_count)) {
    return make_error(ErrorCode::kInvalidArgument, "the scrypt parameters are not ln=N,r=N,p=N");
  }
  // RFC 7914 requires N < 2^(16 r).
  if (cost.log2_block_count == 0 || cost.block_size == 0 || cost.pass_count == 0 || cost.block_size > 64 ||
      cost.log2_block_count >= std::min(16 * cost.block_size, 32U) || cost.pass_count > kMaxScryptPassCount ||
      cost.get_memory_bytes() > kMaxScryptMemoryBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the scrypt parameters are invalid, or exceed {} MiB, r=64 or p={}",
                      kMaxScryptMemoryBytes / kMiB, kMaxScryptPassCount);
  }
  return cost;
}

}  // namespace

bool are_digests_equal(const Digest& left, const Digest& right) {
  return CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

// Hexadecimal, so that it needs no quoting in a URL or a shell and never looks like an option.
std::string generate_password() { return absl::BytesToHexString(generate_random_bytes(kGeneratedPasswordBytes)); }

PasswordHash PasswordHash::create(std::string_view password, std::optional<ScryptCost> cost) {
  PasswordHash hash{.cost = cost, .salt = generate_random_bytes(kSaltBytes)};
  hash.digest = compute_digest(hash, password);
  return hash;
}

Result<PasswordHash> PasswordHash::parse_text(std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), '$');
  const bool is_scrypt = text.starts_with("$scrypt$") && fields.size() == 5;
  const bool is_sha256 = text.starts_with("$sha256$") && fields.size() == 4;
  if (!is_scrypt && !is_sha256) {
    return make_error(ErrorCode::kInvalidArgument, "the second field is not a password hash from `fstore user set`");
  }
  PasswordHash hash;
  if (is_scrypt) {
    const Result<ScryptCost> cost = parse_scrypt_cost(fields[2]);
    FSTORE_RETURN_IF_ERROR(cost);
    hash.cost = *cost;
  }
  std::string digest;
  if (!absl::Base64Unescape(fields[fields.size() - 2], &hash.salt) || hash.salt.size() != kSaltBytes ||
      !absl::Base64Unescape(fields.back(), &digest) || digest.size() != hash.digest.size()) {
    return make_error(ErrorCode::kInvalidArgument, "a password hash needs {} bytes of salt and {} of digest, in base64",
                      kSaltBytes, hash.digest.size());
  }
  std::ranges::copy(digest, hash.digest.begin());
  return hash;
}

std::string PasswordHash::format_text() const {
  return fmt::format(
      "${}${}${}",
      cost ? fmt::format("scrypt$ln={},r={},p={}", cost->log2_block_count, cost->block_size, cost->pass_count)
           : "sha256",
      encode_base64(salt), encode_base64({digest.begin(), digest.end()}));
}

bool PasswordHash::verify_password(std::string_view password) const {
  return are_digests_equal(compute_digest(*this, password), digest);
}

Digest PasswordHash::compute_fast_digest(std::string_view password) const {
  // An explicit fetch spares each call a lookup under a global lock.
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  const std::string input = salt + std::string(password);
  Digest result{};
  FSTORE_CHECK(EVP_Digest(input.data(), input.size(), result.data(), nullptr, kAlgorithm, nullptr) == 1);
  return result;
}

}  // namespace fstore
