#pragma once

#include <string>
#include <vector>

#include "cache/memory/page_cache.h"
#include "engine/core/engine.h"
#include "runtime/base/task.h"

namespace fstore {

// What readers used of one table. Keys outlive page addresses, which change with every merge.
struct HotTable {
  TableId table = 0;
  uint64_t byte_count = 0;  // Of the pages that this entry stands for.
  bool has_hot_runs = false;
  // The ranges of the base's hot leaves: ascending keys that alternately start and end a range. The end is exclusive,
  // and a range without one extends to the end of the table.
  std::vector<std::string> boundaries;

  // True if a range intersects the keys from `lower` to `upper`, exclusive.
  [[nodiscard]] bool intersects_range(std::string_view lower, std::optional<std::string_view> upper) const;
  static void visit_fields(auto& self, auto& archive) {
    archive(self.table, self.byte_count, self.has_hot_runs, self.boundaries);
  }
};

struct HotSet {
  static constexpr ObjectType kType = ObjectType::kHotSet;
  std::vector<HotTable> tables;  // Hottest first.

  [[nodiscard]] bool is_valid() const;
  static void visit_fields(auto& self, auto& archive) { archive(self.tables); }
};

// Calls `visit` with the id and descriptor of each table that has pages, and yields to the executor in between.
Task<> visit_tables(const Snapshot& snapshot, absl::AnyInvocable<void(TableId, const TableDescriptor&)> visit,
                    Duration pacing_period = {});

// Describes the pages of `snapshot` that readers use and that are in memory, in at most about 8 MiB.
// The result is empty if the node has no readers.
Task<HotSet> collect_hot_set(const Snapshot& snapshot, const PageCache& cache);

// The bytes of all pages of the engine's current snapshot.
Task<uint64_t> get_database_bytes(Engine& engine);

}  // namespace fstore
