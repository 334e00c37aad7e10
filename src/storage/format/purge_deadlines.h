#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "storage/format/coding.h"
#include "storage/format/manifest.h"

namespace fstore {

inline constexpr std::string_view kPurgeDeadlinesKey = "purges";

// When the history has to drop the states that hold the rows of one purge.
struct PurgeDeadline {
  Checkpoint first_checkpoint;       // What was deleted up to its position is purged.
  uint64_t clean_checkpoint_id = 0;  // Only the checkpoints before it hold purged rows.
  // A Unix time on the store's clock. The deadline follows after the current window and its widest gap between kept
  // checkpoints.
  uint64_t start_time_ms = 0;
  // The purge covers the dropped tables, and the tables whose names start with one of these.
  std::vector<std::string> table_prefixes;

  static void visit_fields(auto& self, auto& archive) {
    archive(self.first_checkpoint, self.clean_checkpoint_id, self.start_time_ms, self.table_prefixes);
  }
};

// An object beside the root, so that it needs no particular stored format.
struct PurgeDeadlines {
  static constexpr ObjectType kType = ObjectType::kPurgeDeadlines;
  std::vector<PurgeDeadline> entries;

  static void visit_fields(auto& self, auto& archive) { archive(self.entries); }
};

}  // namespace fstore
