#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

#include "storage/format/coding.h"
#include "storage/format/manifest.h"

namespace fstore {

inline constexpr std::string_view kPurgeDeadlinesKey = "purges";

// The tables whose deleted and overwritten rows a purge has erased, besides the dropped ones.
struct PurgeScope {
  bool has_all_tables = false;
  std::vector<TableId> table_ids;  // Ascending. Empty if `has_all_tables`.

  [[nodiscard]] bool contains(TableId table) const {
    return has_all_tables || std::ranges::binary_search(table_ids, table);
  }
  bool operator==(const PurgeScope&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.has_all_tables, self.table_ids); }
};

// When the history has to drop the states that hold the rows of one purge.
struct PurgeDeadline {
  Checkpoint first_checkpoint;       // What was deleted up to its position is purged.
  uint64_t clean_checkpoint_id = 0;  // Only the checkpoints before it hold purged rows.
  // A Unix time on the store's clock. The deadline follows after the current window and its widest gap between kept
  // checkpoints.
  uint64_t start_time_ms = 0;
  PurgeScope scope;

  static void visit_fields(auto& self, auto& archive) {
    archive(self.first_checkpoint, self.clean_checkpoint_id, self.start_time_ms, self.scope);
  }
};

// An object beside the root, so that it needs no particular stored format.
struct PurgeDeadlines {
  static constexpr ObjectType kType = ObjectType::kPurgeDeadlines;
  std::vector<PurgeDeadline> entries;

  static void visit_fields(auto& self, auto& archive) { archive(self.entries); }
};

}  // namespace fstore
