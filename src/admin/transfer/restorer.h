#pragma once

#include <map>

#include "admin/transfer/staged_import.h"
#include "admin/transfer/table_source.h"

namespace fstore::transfer {

struct RestoreOptions {
  SourceOptions source;
  std::optional<std::string> new_prefix;  // Takes the place of the source's in each name.
  // kReplace also drops the other tables with the resulting prefix.
  ExistingTables existing_tables = ExistingTables::kRefuse;
  bool allows_multiple_tenants = false;  // Otherwise, a prefix that is not limited to one tenant is refused.
  bool is_whole_database = false;        // The source's prefix is omitted. An empty one may be an unset shell variable.
};

enum class TableChange : uint8_t { kCreate, kReplace, kDrop };

struct RestorePlan {
  Position source_position = 0;
  std::map<std::string, TableChange> changes;  // By table name.
};

struct RestoreSummary {
  Position source_position = 0;
  ImportSummary import;
};

// Copies the tables of a past position into new pages, and attaches them like an import, at one new position.
Result<RestoreSummary> restore_tables(DatabaseClient& database, const RestoreOptions& options);
// Returns what restore_tables() would change now, or its refusal. It takes no lease, so it writes no log record.
Result<RestorePlan> plan_restore(DatabaseClient& database, const RestoreOptions& options);

}  // namespace fstore::transfer
