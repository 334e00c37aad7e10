#pragma once

#include <bit>
#include <compare>
#include <cstdint>

#include "storage/format/coding.h"
#include "storage/format/types.h"

namespace fstore {

// The identity of a page's content. It survives relocation to another pack, and is never reused.
struct PageKey {
  static constexpr bool kIsFixedWidth = true;
  uint64_t id = 0;
  uint64_t checksum = 0;  // Of the plain bytes.

  auto operator<=>(const PageKey&) const = default;
  friend size_t hash_value(const PageKey& key) { return key.checksum + key.id * 0x9E3779B97F4A7C15; }
};

// What the reference of a compressed page can express. It also bounds the time for which a read decompresses.
inline constexpr size_t kMaxCompressedPageBytes = kMiB - 1;
// Only a pack of one page is larger, so every offset is below this.
inline constexpr size_t kMaxPackBytes = 8 * kMiB;

struct PageReference {
  PageKey key;
  PackId pack = 0;
  uint32_t offset = 0;
  uint32_t length = 0;       // In the pack.
  uint32_t saved_bytes = 0;  // By compression.

  [[nodiscard]] bool is_compressed() const { return saved_bytes > 0; }
  // The length in memory.
  [[nodiscard]] uint32_t get_plain_length() const { return length + saved_bytes; }
  bool operator==(const PageReference&) const = default;
  template <typename Self>
  static void visit_fields(Self& self, auto& archive);
};

// A reference in an interior page or an object. Its size does not depend on compression, so relocation replaces it in
// place, and a version 1 object can hold either form.
class StoredReference {
 public:
  static constexpr bool kIsFixedWidth = true;

  StoredReference() = default;
  explicit StoredReference(const PageReference& reference) : key_(reference.key), pack_(reference.pack) {
    if (!reference.is_compressed()) {
      extent_ = reference.offset | uint64_t{reference.length} << 32;
      return;
    }
    FSTORE_CHECK(reference.offset < kMaxPackBytes && (reference.length | reference.saved_bytes) <= kLengthMask);
    extent_ = reference.offset | uint64_t{reference.saved_bytes} << kSavedShift |
              uint64_t{reference.length} << kLengthShift | kCompressedBit;
  }

  [[nodiscard]] PageReference get_reference() const {
    const auto get_bits = [&](int shift, uint32_t mask) { return static_cast<uint32_t>(extent_ >> shift) & mask; };
    if ((extent_ & kCompressedBit) == 0) return {key_, pack_, get_bits(0, UINT32_MAX), get_bits(32, UINT32_MAX)};
    return {key_, pack_, get_bits(0, kMaxPackBytes - 1), get_bits(kLengthShift, kLengthMask),
            get_bits(kSavedShift, kLengthMask)};
  }

 private:
  static constexpr uint32_t kLengthMask = kMaxCompressedPageBytes;
  static constexpr int kSavedShift = std::bit_width(kMaxPackBytes - 1);
  static constexpr int kLengthShift = kSavedShift + std::bit_width(kLengthMask);
  static constexpr uint64_t kCompressedBit = uint64_t{1} << (kLengthShift + std::bit_width(kLengthMask));
  static_assert(kCompressedBit == uint64_t{1} << 63);

  PageKey key_;
  PackId pack_ = 0;
  uint64_t extent_ = 0;
};

template <typename Self>
void PageReference::visit_fields(Self& self, auto& archive) {
  StoredReference stored(self);
  archive(stored);
  if constexpr (!std::is_const_v<Self>) self = stored.get_reference();
}

inline constexpr size_t kStoredReferenceBytes = sizeof(StoredReference);

inline PageReference load_reference(const char* bytes) { return load_fixed<StoredReference>(bytes).get_reference(); }
inline void store_reference(char* bytes, const PageReference& reference) {
  const StoredReference stored(reference);
  std::memcpy(bytes, &stored, sizeof stored);
}

}  // namespace fstore
