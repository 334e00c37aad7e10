#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "engine/core/snapshot.h"

namespace fstore {

// The tables of the checkpointer's newest checkpoint. A snapshot cannot stand in for them, because it also reflects
// later schema changes. It shares the names and handles of the node's snapshots instead of holding copies, so a table
// costs only two map slots. Copies share the maps.
class CatalogTables {
 public:
  [[nodiscard]] size_t get_table_count() const { return names_.size(); }
  [[nodiscard]] bool has_table(TableId table) const { return names_.find(table) != nullptr; }
  [[nodiscard]] std::optional<CatalogEntry> find_entry(TableId table) const;
  // Returns up to `max_entry_count` entries in order of their ids.
  [[nodiscard]] std::vector<CatalogEntry> list_entries(TableId first_table, size_t max_entry_count) const;

  // Applies the manifest's tables and dropped tables.
  void apply_manifest(const Manifest& manifest, const Snapshot& snapshot);
  // Shares the handles of the checkpoints that `snapshot` has adopted since they were applied here.
  void share_handles(const Snapshot& snapshot);

 private:
  struct UnsharedHandles {
    uint64_t checkpoint_id;
    std::vector<TableId> tables;
  };

  [[nodiscard]] CatalogEntry make_entry(const TableName& name) const;
  bool try_share_handle(TableId table, const TableDescriptor& descriptor, const Snapshot& snapshot);

  PersistentMap<TableId, TableName> names_;
  HandleMap handles_;
  std::deque<UnsharedHandles> unshared_;
};

}  // namespace fstore
