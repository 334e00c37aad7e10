// A pack is a sequence of pages followed by a directory of them.
#pragma once

#include <vector>

#include "storage/format/page.h"

namespace fstore {

struct PackEntry {
  TableId table = 0;
  PageKey key;
  uint32_t length = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.table, self.key, self.length); }
};

// Read only when the garbage collector rewrites the pack. It starts at PackUsage::total_bytes.
struct PackDirectory {
  static constexpr ObjectType kType = ObjectType::kPackDirectory;
  std::vector<PackEntry> entries;  // In the order of the pages.

  static void visit_fields(auto& self, auto& archive) { archive(self.entries); }
};

}  // namespace fstore
