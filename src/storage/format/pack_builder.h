#pragma once

#include <string>
#include <utility>

#include "storage/format/pack.h"
#include "storage/format/page_compression.h"

namespace fstore {

// Assembles one pack in memory.
class PackBuilder {
 public:
  PackBuilder() = default;
  explicit PackBuilder(PackId id, size_t reserved_bytes = 0) : id_(id) { bytes_.reserve(reserved_bytes); }

  [[nodiscard]] PackId get_id() const { return id_; }
  // Of the pages.
  [[nodiscard]] size_t get_byte_count() const { return bytes_.size(); }
  // False if the pages would exceed `max_page_bytes` with `page`, or the directory kMaxPackBytes.
  [[nodiscard]] bool can_append_page(const StoredPage& page, size_t max_page_bytes) const {
    return bytes_.size() + page.bytes.size() <= max_page_bytes && directory_.entries.size() < kMaxPageCount;
  }

  PageReference append_page(TableId table, const PageKey& key, const StoredPage& page) {
    const auto offset = static_cast<uint32_t>(bytes_.size());
    bytes_.append(page.bytes);
    directory_.entries.push_back({table, key, static_cast<uint32_t>(page.bytes.size()), page.saved_bytes});
    return directory_.entries.back().get_reference(id_, offset);
  }

  // Returns the object's body.
  SharedBytes finish_pack() && { return share_bytes(std::move(bytes_.append(encode_object(directory_)))); }

 private:
  // An encoded PackEntry has under 40 bytes, which can be more than its page.
  static constexpr size_t kMaxPageCount = kMaxPackBytes / 40;

  PackId id_ = 0;
  std::string bytes_;
  PackDirectory directory_;
};

}  // namespace fstore
