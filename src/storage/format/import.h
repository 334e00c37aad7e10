// What an importer sends to the primary once its packs are in the store.
#pragma once

#include <string>
#include <vector>

#include "storage/format/lease.h"
#include "storage/format/manifest.h"

namespace fstore {

struct ImportedTable {
  TableId id = 0;  // One of the kImportTableCount from get_first_import_table().
  std::string name;
  Tree base;

  static void visit_fields(auto& self, auto& archive) { archive(self.id, self.name, self.base); }
};

struct ImportContents {
  static constexpr ObjectType kType = ObjectType::kImportContents;
  static constexpr uint8_t kNewestVersion = 2;
  std::vector<ImportedTable> tables;
  std::vector<PackUsage> packs;  // The live bytes are exactly those of the tables' pages. Other packs are garbage.
  uint64_t saved_bytes = 0;      // By compressing those pages.

  [[nodiscard]] uint8_t get_version() const { return saved_bytes > 0 ? 2 : 1; }
  static void visit_fields(auto& self, auto& archive) {
    archive(self.tables, self.packs);
    if (archive.get_version() >= 2) archive(self.saved_bytes);
  }
};

// Checks everything that needs no page: that ids are unique and belong to `import`, and that the byte counts agree.
Status validate_import_contents(const ImportContents& contents, LeaseId import);

}  // namespace fstore
