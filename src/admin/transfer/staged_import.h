// A staged import is complete in the store, but not committed. Its contents are stored under its last pack name, which
// the garbage collector removes with the import's other unlisted packs.
#pragma once

#include "admin/bulk_load/import_commit.h"
#include "storage/format/contents_pack.h"

namespace fstore::transfer {

struct ImportSummary {
  LeaseId import = 0;
  ImportCommit commit;  // Unset for a staged import.
  uint64_t table_count = 0;
  uint64_t row_count = 0;
  bool has_counts = true;  // False once the contents of a committed import have been collected.

  void add_contents(const ImportContents& contents) {
    table_count += contents.tables.size();
    for (const ImportedTable& table : contents.tables) row_count += table.base.row_count;
  }
};

// Each call for one import must have the same contents.
Status stage_import(DatabaseClient& database, const FinishedImport& import);
// Commits all or none. No two may have a table in common.
Result<ImportSummary> commit_staged_imports(DatabaseClient& database, std::span<const LeaseId> ids,
                                            ExistingTables existing_tables);
// Aborts all that are open. Succeeds unless one of them is committed, or ended before the history.
Status abort_imports(DatabaseClient& database, std::span<const LeaseId> ids);

}  // namespace fstore::transfer
