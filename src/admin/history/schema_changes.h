#pragma once

#include <span>

#include "admin/bulk_load/database_client.h"
#include "storage/format/log_segment.h"

namespace fstore {

struct TableChange {
  Position position = 0;
  uint64_t time_ms = 0;  // 0 if unknown.
  OperationType type = OperationType::kCreateTable;
  std::string table;
  std::string new_name;  // For a rename.
};

struct TableChangeQuery {
  std::string prefix;  // Of either name.
  std::optional<uint64_t> since_ms;
  std::optional<uint64_t> until_ms;
  bool skips_transient_changes = false;  // Skips the log between kept checkpoints that have the same tables.
};

// Passes the history's schema changes to `visit`, newest first. It reads the log between two kept checkpoints at a
// time, and skips the parts without any schema change.
Status visit_table_changes(DatabaseClient& database, const TableChangeQuery& query,
                           absl::FunctionRef<void(const TableChange&)> visit);

}  // namespace fstore
