#pragma once

#include <algorithm>

#include "cache/memory/cached_page.h"

namespace fstore {

// A view of an entry of the memory cache that holds one row of a table's checkpointed trees.
class CachedRow {
 public:
  // A larger row gains little over its page.
  static constexpr size_t kMaxBytes = 2 * kKiB;

  static bool can_hold(const Row& row) { return !row.is_deleted && row.key.size() + row.value.size() <= kMaxBytes; }
  // Page ids are random, so no page has this key.
  static PageKey get_entry_key(TableId table, const HashedKey& key) { return {table, ~key.hash}; }
  static bool is_row(const CachedPage& entry) { return entry.get_bytes().front() == 0; }

  // `value` is the row's value in checkpoint `checkpoint_id`.
  static PagePointer create(TableId table, const HashedKey& key, std::string_view value, uint64_t checkpoint_id,
                            CachedPage::Lifetime lifetime) {
    const Header header{.key_length = static_cast<uint32_t>(key.bytes.size()), .checkpoint_id = checkpoint_id};
    return CachedPage::create(get_entry_key(table, key), sizeof header + key.bytes.size() + value.size(), lifetime,
                              [&](std::span<char> output) {
                                std::memcpy(output.data(), &header, sizeof header);
                                std::ranges::copy(value, std::ranges::copy(key.bytes, &output[sizeof header]).out);
                                return true;
                              });
  }

  explicit CachedRow(const CachedPage& entry) : bytes_(entry.get_bytes()) {}

  [[nodiscard]] uint64_t get_checkpoint_id() const { return get_header().checkpoint_id; }
  [[nodiscard]] std::string_view get_key() const { return bytes_.substr(sizeof(Header), get_header().key_length); }
  [[nodiscard]] std::string_view get_value() const { return bytes_.substr(sizeof(Header) + get_header().key_length); }

 private:
  struct Header {
    uint32_t zero = 0;  // Where a page has its version, which is never 0, and its level.
    uint32_t key_length = 0;
    uint64_t checkpoint_id = 0;
  };

  [[nodiscard]] Header get_header() const { return load_fixed<Header>(bytes_.data()); }

  std::string_view bytes_;
};

}  // namespace fstore
