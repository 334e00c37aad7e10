// The page format shared by base trees and runs. docs/storage-format.md gives the byte layout.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/base/prefetch.h"
#include "storage/format/key_filter.h"
#include "storage/format/page_reference.h"

namespace fstore {

// The first byte of a page is its version: the oldest one that can express it.
inline constexpr uint8_t kNewestPageVersion = 2;  // Version 2 adds deadlines.

// A key with its hash, which the filters and leaf tags of all of a table's layers share.
struct HashedKey {
  explicit HashedKey(std::string_view key_bytes) : bytes(key_bytes), hash(compute_hash(key_bytes)) {}
  std::string_view bytes;
  uint64_t hash;
};

// An entry of an interior page: the child and the smallest key below it.
struct ChildEntry {
  std::string first_key;
  PageReference page;
  uint64_t min_deadline_ms = kNoDeadlineMs;  // Of the rows below it.
};

// Read access to a page that passed verify_page() or came from a builder. It has at least one entry.
class PageView {
 public:
  PageView() = default;
  explicit PageView(const char* bytes) : bytes_(bytes) {}

  explicit operator bool() const { return bytes_ != nullptr; }
  [[nodiscard]] uint8_t get_level() const { return get_header().level; }
  [[nodiscard]] bool is_leaf() const { return get_level() == 0; }
  [[nodiscard]] size_t get_entry_count() const { return get_header().entry_count; }
  // The end of the header and the filter.
  [[nodiscard]] size_t get_tags_offset() const {
    return sizeof(Header) + size_t{get_header().filter_word_count} * sizeof(uint64_t);
  }
  // `index` may be the entry count.
  [[nodiscard]] size_t get_entry_offset(size_t index) const {
    return load_fixed<uint32_t>(get_offsets() + index * sizeof(uint32_t));
  }
  [[nodiscard]] size_t get_length() const { return get_entry_offset(get_entry_count()); }
  [[nodiscard]] std::string_view get_bytes() const { return {bytes_, get_length()}; }

  // In an interior page, the deadline is the earliest one below the child.
  [[nodiscard]] Row get_row(size_t index) const {
    const char* begin = bytes_ + get_entry_offset(index);
    const char* end = bytes_ + get_entry_offset(index + 1);
    const auto key_field = load_fixed<uint16_t>(begin);
    const std::string_view key(begin + sizeof key_field, key_field & kKeyLengthMask);
    if ((key_field & kDeadlineBit) != 0) [[unlikely]] {
      return {key, {key.end() + sizeof(uint64_t), end}, false, load_fixed<uint64_t>(key.end())};
    }
    return {key, {key.end(), end}, (key_field & kDeletedBit) != 0};
  }
  [[nodiscard]] std::string_view get_key(size_t index) const { return get_row(index).key; }
  void append_rows(std::vector<Row>& rows) const {
    for (size_t index = 0; index < get_entry_count(); ++index) rows.push_back(get_row(index));
  }
  // For interior pages.
  [[nodiscard]] PageReference get_child(size_t index) const { return load_reference(bytes_ + get_child_offset(index)); }
  [[nodiscard]] size_t get_child_offset(size_t index) const {
    return get_entry_offset(index + 1) - kStoredReferenceBytes;
  }
  [[nodiscard]] ChildEntry get_child_entry(size_t index) const {
    const Row entry = get_row(index);
    return {std::string(entry.key), get_child(index), entry.deadline_ms};
  }

  [[nodiscard]] bool has_deadlines() const { return get_header().version >= 2; }
  // Of the rows in it or below it.
  [[nodiscard]] uint64_t find_min_deadline_ms() const;

  [[nodiscard]] bool has_filter() const { return get_header().filter_word_count > 0; }
  // False only if the page has a filter that excludes the key from its subtree.
  [[nodiscard]] bool may_contain(const HashedKey& key) const {
    const size_t word_count = get_header().filter_word_count;
    return word_count == 0 ||
           (get_filter_mask(key.hash) & ~load_fixed<uint64_t>(bytes_ + get_filter_word_offset(key, word_count))) == 0;
  }
  // For leaves. The rows before `first_index` are not compared.
  [[nodiscard]] std::optional<Row> find_row(const HashedKey& key, size_t first_index = 0) const {
    for (std::optional<size_t> index = first_index; index; index = find_candidate_index(key, *index + 1)) {
      if (const Row row = get_row(*index); row.key == key.bytes) return row;
    }
    return std::nullopt;
  }
  // For leaves: the first row from `first_index` on that has the tag of `key`, if any.
  [[nodiscard]] std::optional<size_t> find_candidate_index(const HashedKey& key, size_t first_index = 0) const {
    const size_t index = std::string_view(get_tags(), get_entry_count()).find(get_leaf_tag(key.hash), first_index);
    return index != std::string_view::npos ? std::optional(index) : std::nullopt;
  }
  // Starts loading the first `max_bytes` of what find_child_index() reads into the CPU cache.
  void prefetch_interior_index(size_t max_bytes) const {
    constexpr size_t kFirstKeyBytes = 16;
    prefetch_bytes(get_tags(), std::min(get_entry_count() * 2 * sizeof(uint32_t) + kFirstKeyBytes, max_bytes));
  }
  // Starts loading the first `max_bytes` of the entries [begin, end) into the CPU cache.
  void prefetch_entries(size_t begin, size_t end, size_t max_bytes) const {
    const size_t offset = get_entry_offset(begin);
    prefetch_bytes(bytes_ + offset, std::min(get_entry_offset(end) - offset, max_bytes));
  }
  // The number of entries whose key is less than `key`.
  [[nodiscard]] size_t count_keys_below(std::string_view key) const;
  // For interior pages: the index of the last child whose first key is at most `key`, or 0.
  [[nodiscard]] size_t find_child_index(std::string_view key) const;

  struct Header {
    uint8_t version;
    uint8_t level;
    uint16_t prefix_length;  // Interior pages: the bytes that all keys share.
    uint32_t entry_count;
    uint32_t filter_word_count;
  };
  static constexpr unsigned kDeletedBit = 0x8000;
  static constexpr unsigned kDeadlineBit = 0x4000;  // A u64 deadline follows the key.
  static constexpr unsigned kKeyLengthMask = kDeadlineBit - 1;

  // A leaf's tag is one byte of the key's hash; an interior page's is the four key bytes after the shared prefix.
  static size_t get_tag_bytes(uint8_t level) { return level == 0 ? sizeof(uint8_t) : sizeof(uint32_t); }
  static char get_leaf_tag(uint64_t hash) { return static_cast<char>(hash >> 32); }
  // Order-preserving: a smaller tag implies a smaller key, among keys that share the prefix.
  static uint32_t get_interior_tag(std::string_view key, size_t prefix_length) {
    uint32_t tag = 0;
    for (size_t index = prefix_length; index < prefix_length + sizeof tag; ++index) {
      tag = tag << 8 | (index < key.size() ? static_cast<uint8_t>(key[index]) : 0U);
    }
    return tag;
  }
  // The header, tags and offsets.
  static size_t get_leaf_index_bytes(size_t row_count) {
    return sizeof(Header) + row_count * get_tag_bytes(0) + (row_count + 1) * sizeof(uint32_t);
  }
  static size_t get_filter_word_offset(const HashedKey& key, size_t word_count) {
    return sizeof(Header) + get_filter_word_index(key.hash, word_count) * sizeof(uint64_t);
  }

 private:
  [[nodiscard]] Header get_header() const { return load_fixed<Header>(bytes_); }
  [[nodiscard]] const char* get_tags() const { return bytes_ + get_tags_offset(); }
  [[nodiscard]] const char* get_offsets() const { return get_tags() + get_entry_count() * get_tag_bytes(get_level()); }

  const char* bytes_ = nullptr;
};

// Writers fill pages up to at most this size, and give a larger row a leaf of its own.
inline constexpr size_t kMaxPageBytes = 32 * kKiB;
// A longer leaf has exactly one row, which is not a deletion. Readers and merges rely on that to avoid fetching it.
inline constexpr size_t kMaxSharedLeafBytes = kMaxPageBytes + sizeof(PageView::Header) + sizeof(uint32_t);

// Checks the version and the structure. Writers call it too, so that they store no page that readers reject.
[[nodiscard]] bool is_valid_page(std::string_view bytes);
// Checks the checksum in `reference`, the version and the structure.
Status verify_page(std::string_view bytes, const PageReference& reference);

inline size_t get_deadline_bytes(uint64_t deadline_ms) { return deadline_ms != kNoDeadlineMs ? sizeof(uint64_t) : 0; }
// The bytes that `row` adds to a leaf.
inline size_t get_stored_size(const Row& row) {
  return row.key.size() + row.value.size() + get_deadline_bytes(row.deadline_ms) + 7;
}
inline size_t get_stored_size(const ChildEntry& child) {
  return child.first_key.size() + kStoredReferenceBytes + get_deadline_bytes(child.min_deadline_ms) + 10;
}

// The builders replace the content of `output`. Entries are sorted by key, and there is at least one.
void build_leaf_page(std::span<const Row> rows, std::string& output);
// The page gets a filter of `filter_rows`, unless that is empty.
void build_interior_page(uint8_t level, std::span<const ChildEntry> children, std::span<const Row> filter_rows,
                         std::string& output);
void replace_child(std::string& interior_page, size_t index, const PageReference& child);

}  // namespace fstore
