#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "simulation/database_model.h"
#include "storage/format/catalog.h"
#include "storage/format/root.h"
#include "support/memory_object_store.h"

namespace fstore::simulation {

// Reads published checkpoints straight from the bucket, and compares them with the model.
class CheckpointAuditor {
 public:
  CheckpointAuditor(const MemoryBucket& bucket, const DatabaseModel& model) : bucket_(bucket), model_(model) {}

  // Fails unless every object that `root` references exists, its tables equal the log prefix, and the live bytes of
  // its packs equal a trace of its trees. Returns the keys of those objects. Called for each root in order.
  Result<std::set<std::string>> audit_root(const Root& root);
  // Of the last root.
  [[nodiscard]] const Catalog& get_catalog() const { return catalog_; }
  // The result is valid until the next audit, while the bucket has its packs.
  Result<DatabaseModel::Rows> read_rows(const TableDescriptor& descriptor);

 private:
  using PackBytes = std::map<PackId, uint64_t>;
  struct TableTrace {
    TableDescriptor descriptor;
    Position position = 0;
    PackBytes pack_bytes;
  };

  Status read_catalog(const Root& root, std::set<std::string>& keys);
  Status audit_tables(Position position);
  Result<TableTrace> trace_table(const CatalogEntry& entry, Position position);
  Result<DatabaseModel::Rows> trace_rows(const TableDescriptor& descriptor, PackBytes& pack_bytes);
  // Appends the rows of `subtree`, which point into the bucket's objects or `decompressed_pages_`.
  Status trace_subtree(const Subtree& subtree, PackBytes& pack_bytes, std::vector<Row>& rows);

  const MemoryBucket& bucket_;
  const DatabaseModel& model_;
  Catalog catalog_;
  KeyNamespace key_namespace_;
  std::deque<std::string> decompressed_pages_;
  std::map<TableId, TableTrace> traces_;  // Spare tracing a table that did not change.
};

}  // namespace fstore::simulation
