#pragma once

#include "admin/transfer/import_options.h"
#include "admin/transfer/staged_import.h"

namespace fstore::transfer {

// Sorts the input, writes its tables to the store, and commits or stages all of them or none.
Result<ImportSummary> import_files(DatabaseClient& database, const ImportOptions& options);

}  // namespace fstore::transfer
