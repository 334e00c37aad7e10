// A pack is a sequence of pages followed by a directory of them.
#pragma once

#include <algorithm>
#include <vector>

#include "storage/format/page.h"

namespace fstore {

struct PackEntry {
  TableId table = 0;
  PageKey key;
  uint32_t length = 0;
  uint32_t saved_bytes = 0;

  [[nodiscard]] PageReference get_reference(PackId pack, uint32_t offset) const {
    return {key, pack, offset, length, saved_bytes};
  }
  [[nodiscard]] bool is_valid() const {
    return saved_bytes == 0 || uint64_t{length} + saved_bytes <= kMaxCompressedPageBytes;
  }
  static void visit_fields(auto& self, auto& archive) {
    archive(self.table, self.key, self.length);
    if (archive.get_version() >= 2) archive(self.saved_bytes);
  }
};

// Read only when the garbage collector rewrites the pack. It starts at PackUsage::total_bytes.
struct PackDirectory {
  static constexpr ObjectType kType = ObjectType::kPackDirectory;
  static constexpr uint8_t kNewestVersion = 2;
  std::vector<PackEntry> entries;  // In the order of the pages.

  [[nodiscard]] uint8_t get_version() const {
    return std::ranges::any_of(entries, [](const PackEntry& entry) { return entry.saved_bytes > 0; }) ? 2 : 1;
  }
  [[nodiscard]] bool is_valid() const { return std::ranges::all_of(entries, &PackEntry::is_valid); }
  static void visit_fields(auto& self, auto& archive) { archive(self.entries); }
};

}  // namespace fstore
