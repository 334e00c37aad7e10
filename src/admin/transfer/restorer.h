#pragma once

#include "admin/transfer/staged_import.h"
#include "admin/transfer/table_source.h"

namespace fstore::transfer {

struct RestoreOptions {
  SourceOptions source;
  std::optional<std::string> new_prefix;  // Takes the place of the source's in each name.
  // kReplace also drops the other tables with the resulting prefix.
  ExistingTables existing_tables = ExistingTables::kRefuse;
};

struct RestoreSummary {
  Position source_position = 0;
  ImportSummary import;
};

// Copies the tables of a past position into new pages, and attaches them like an import, at one new position.
Result<RestoreSummary> restore_tables(DatabaseClient& database, const RestoreOptions& options);

}  // namespace fstore::transfer
