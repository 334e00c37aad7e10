#pragma once

#include <string>
#include <vector>

#include "cache/memory/cached_page.h"

namespace fstore {

// A leaf whose only key is `id` in decimal.
inline PagePointer make_page(uint64_t id, size_t value_bytes = 2000) {
  std::string bytes;
  build_leaf_page(std::vector<Row>{{std::to_string(id), std::string(value_bytes, 'v')}}, bytes);
  return CachedPage::create({id, compute_hash(bytes)}, bytes);
}

inline PageReference make_reference(const CachedPage& page, PackId pack = 0, size_t offset = 0) {
  return {page.get_key(), pack, static_cast<uint32_t>(offset), static_cast<uint32_t>(page.get_bytes().size())};
}

}  // namespace fstore
