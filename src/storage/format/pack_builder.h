#pragma once

#include <string>
#include <string_view>
#include <utility>

#include "storage/format/pack.h"

namespace fstore {

// Assembles one pack in memory.
class PackBuilder {
 public:
  PackBuilder() = default;
  explicit PackBuilder(PackId id, size_t reserved_bytes = 0) : id_(id) { bytes_.reserve(reserved_bytes); }

  [[nodiscard]] PackId get_id() const { return id_; }
  // Of the pages.
  [[nodiscard]] size_t get_byte_count() const { return bytes_.size(); }

  PageReference append_page(TableId table, const PageKey& key, std::string_view page) {
    const PageReference reference{key, id_, static_cast<uint32_t>(bytes_.size()), static_cast<uint32_t>(page.size())};
    bytes_.append(page);
    directory_.entries.push_back({table, key, reference.length});
    return reference;
  }

  // Returns the object's body.
  SharedBytes finish_pack() && { return share_bytes(std::move(bytes_.append(encode_object(directory_)))); }

 private:
  PackId id_ = 0;
  std::string bytes_;
  PackDirectory directory_;
};

}  // namespace fstore
