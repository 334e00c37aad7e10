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

struct ReplacedPrefix {
  std::string_view text;
  bool allows_multiple_tenants = false;
};

struct ImportCommit {
  Position position = 0;
  bool is_repeated = false;  // An earlier request committed, at or before `position`.
};

// Makes the tables of all `imports` visible in one log record. It succeeds if
// they were committed before. Only after kUnavailable is the outcome unknown. With kReplace, one import and `prefix`,
// the record also drops all other tables with that prefix.
Result<ImportCommit> commit_imports(DatabaseClient& database, std::span<const FinishedImport> imports,
                                    ExistingTables existing_tables, std::optional<ReplacedPrefix> prefix = {});

// Searches the log for the end of `import`, which was not open at `end_position`. Returns true if that was a commit,
// and nullopt if it precedes the history and the newest checkpoint.
Result<std::optional<bool>> was_import_committed(DatabaseClient& database, LeaseId import, Position end_position);

}  // namespace fstore
