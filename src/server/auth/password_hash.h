#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/base/result.h"

namespace fstore {

inline constexpr size_t kMaxPasswordBytes = 1024;

using Digest = std::array<unsigned char, 32>;

// Takes the same time wherever the digests differ.
bool are_digests_equal(const Digest& left, const Digest& right);

// Returns 192 random bits as text.
std::string generate_password();

// A salted hash in the PHC string format: `$scrypt$ln=15,r=8,p=1$SALT$DIGEST` or `$sha256$SALT$DIGEST`.
struct PasswordHash {
  struct ScryptCost {
    uint32_t log2_block_count = 15;
    uint32_t block_size = 8;
    uint32_t pass_count = 1;

    [[nodiscard]] uint64_t get_memory_bytes() const { return uint64_t{128} * block_size << log2_block_count; }
    [[nodiscard]] uint64_t get_work() const { return get_memory_bytes() * pass_count; }
    bool operator==(const ScryptCost&) const = default;
  };

  // Without a `cost`, the hash is SHA-256, which is safe only for the result of generate_password().
  static PasswordHash create(std::string_view password, std::optional<ScryptCost> cost);
  static Result<PasswordHash> parse_text(std::string_view text);
  [[nodiscard]] std::string format_text() const;

  // Blocks for tens of milliseconds with scrypt.
  [[nodiscard]] bool verify_password(std::string_view password) const;
  // SHA-256 of the salt and `password`. For a hash without a cost, the right password gives `digest`.
  [[nodiscard]] Digest compute_fast_digest(std::string_view password) const;

  bool operator==(const PasswordHash&) const = default;

  std::optional<ScryptCost> cost;
  std::string salt;
  Digest digest{};
};

}  // namespace fstore
