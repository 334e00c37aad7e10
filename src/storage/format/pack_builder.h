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

  PageReference append_page(TableId table, const PageKey& key, const StoredPage& page) {
    const auto offset = static_cast<uint32_t>(bytes_.size());
    bytes_.append(page.bytes);
    directory_.entries.push_back({table, key, static_cast<uint32_t>(page.bytes.size()), page.saved_bytes});
    return directory_.entries.back().get_reference(id_, offset);
  }

  // Returns the object's body.
  SharedBytes finish_pack() && { return share_bytes(std::move(bytes_.append(encode_object(directory_)))); }

 private:
  PackId id_ = 0;
  std::string bytes_;
  PackDirectory directory_;
};

}  // namespace fstore
