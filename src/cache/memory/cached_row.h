#pragma once

#include <string>

#include "cache/memory/cached_page.h"
#include "runtime/base/reference_counted.h"

namespace fstore {

// The bytes that the values of encoded rows refer to. Immutable.
struct RowDictionary : ReferenceCounted {
  explicit RowDictionary(std::string dictionary_bytes) : bytes(std::move(dictionary_bytes)) {}
  const std::string bytes;
};

// A view of an entry of the memory cache that holds one row of a table's checkpointed trees. The entry has a Header,
// the key, the deadline if the row has one, and the value. If it is encoded, the value is an LZ4 block, followed by a
// counted reference to its dictionary.
class CachedRow {
 public:
  // A larger row gains little over its page.
  static constexpr size_t kMaxBytes = 2 * kKiB;

  static bool can_hold(const Row& row) { return !row.is_deleted && row.key.size() + row.value.size() <= kMaxBytes; }
  // Page ids are random, so no page has this key.
  static PageKey get_entry_key(TableId table, const HashedKey& key) { return {table, ~key.hash}; }

  // `value` is the row's value in checkpoint `checkpoint_id`.
  static PagePointer create(TableId table, const HashedKey& key, std::string_view value, uint64_t checkpoint_id,
                            CachedPage::Lifetime lifetime, uint64_t deadline_ms = kNoDeadlineMs);

  explicit CachedRow(const CachedPage& entry) : entry_(entry) {}

  [[nodiscard]] uint64_t get_checkpoint_id() const { return get_header().checkpoint_id; }
  [[nodiscard]] std::string_view get_key() const {
    return {entry_.get_bytes().data() + sizeof(Header), get_header().key_length};
  }
  [[nodiscard]] uint64_t get_deadline_ms() const {
    return get_header().deadline_bytes > 0 ? load_fixed<uint64_t>(get_key().end()) : kNoDeadlineMs;
  }
  // The value of an encoded row is in the SectionBuffer.
  [[nodiscard]] std::string_view get_value() const { return entry_.is_encoded() ? decompress_value() : get_payload(); }

  // For a plain row. `block` is its value, compressed with `dictionary`.
  [[nodiscard]] PagePointer create_encoded_copy(std::string_view block, const RowDictionary& dictionary) const;
  [[nodiscard]] PagePointer create_plain_copy() const;
  // For an encoded row.
  [[nodiscard]] const RowDictionary& get_dictionary() const;

 private:
  struct [[gnu::packed]] Header {
    uint64_t checkpoint_id;
    uint16_t key_length : 12;
    uint16_t deadline_bytes : 4;
    uint16_t value_length;  // Before compression.
  };

  [[nodiscard]] Header get_header() const { return load_fixed<Header>(entry_.get_bytes().data()); }
  // The bytes before the value, and the others.
  [[nodiscard]] std::string_view get_prefix() const {
    return {entry_.get_bytes().begin(), get_key().end() + get_header().deadline_bytes};
  }
  [[nodiscard]] std::string_view get_payload() const { return {get_prefix().end(), entry_.get_bytes().end()}; }
  [[nodiscard]] std::string_view decompress_value() const;

  const CachedPage& entry_;
};

}  // namespace fstore
