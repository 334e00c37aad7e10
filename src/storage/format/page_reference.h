#pragma once

#include <compare>
#include <cstdint>

#include "storage/format/coding.h"
#include "storage/format/types.h"

namespace fstore {

// The identity of a page's content. It survives relocation to another pack, and is never reused.
struct PageKey {
  static constexpr bool kIsFixedWidth = true;
  uint64_t id = 0;
  uint64_t checksum = 0;

  auto operator<=>(const PageKey&) const = default;
  friend size_t hash_value(const PageKey& key) { return key.checksum + key.id * 0x9E3779B97F4A7C15; }
};

struct PageReference {
  static constexpr bool kIsFixedWidth = true;
  PageKey key;
  PackId pack = 0;
  uint32_t offset = 0;
  uint32_t length = 0;  // In the pack.

  // The length in memory.
  [[nodiscard]] uint32_t get_plain_length() const { return length; }
  bool operator==(const PageReference&) const = default;
};

inline constexpr size_t kStoredReferenceBytes = 32;

inline PageReference load_reference(const char* bytes) { return load_fixed<PageReference>(bytes); }
inline void store_reference(char* bytes, const PageReference& reference) {
  std::memcpy(bytes, &reference, kStoredReferenceBytes);
}

}  // namespace fstore
