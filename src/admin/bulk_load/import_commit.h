#pragma once

#include <span>

#include "admin/bulk_load/database_client.h"
#include "storage/format/import.h"

namespace fstore {

// An import whose packs are all in the store.
struct FinishedImport {
  LeaseId id = 0;
  ImportContents contents;
};

enum class ExistingTables : uint8_t { kRefuse, kReplace };

struct ImportCommit {
  Position position = 0;
  bool is_repeated = false;  // An earlier request committed, at or before `position`.
};

// Makes the tables of all `imports` visible in one log record. It succeeds if
// they were committed before. Only after kUnavailable is the outcome unknown. With kReplace, one import and `prefix`,
// the record also drops all other tables with that prefix.
Result<ImportCommit> commit_imports(DatabaseClient& database, std::span<const FinishedImport> imports,
                                    ExistingTables existing_tables, std::optional<std::string_view> prefix = {});

}  // namespace fstore
