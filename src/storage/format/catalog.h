#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "storage/format/log_segment.h"
#include "storage/format/manifest.h"

namespace fstore {

// Tables and packs in each shard of a full catalog, and at most in its last.
inline constexpr size_t kCatalogShardEntryCount = 16384;

// The metadata that results from a sequence of manifests: complete if the sequence starts at a full catalog,
// otherwise the union of their changes.
struct Catalog {
  Checkpoint checkpoint;
  absl::btree_map<TableId, CatalogEntry> tables;
  absl::btree_map<PackId, PackUsage> packs;
  std::vector<Subtree> unreleased_subtrees;
  Leases leases;
  PositionGaps position_gaps;
  uint64_t log_time_ms = 0;

  void apply_manifest(Manifest manifest);
  // `operation` creates, attaches, renames or drops a table.
  void apply_table_change(const Operation& operation);
  // True if the import has been committed or has ended, so that no later record attaches its packs.
  [[nodiscard]] bool is_import_closed(LeaseId import) const;
  // Returns manifests that together rebuild this catalog.
  [[nodiscard]] std::vector<Manifest> split_into_shards(size_t max_entry_count) const;
};

}  // namespace fstore
