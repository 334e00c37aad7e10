#pragma once

#include "admin/transfer/import_options.h"
#include "admin/transfer/staged_import.h"

namespace fstore::transfer {

using SummaryReporter = absl::FunctionRef<Status(const ImportSummary&)>;

// Sorts the input, writes its tables to the store, and commits or stages all of them or none.
// A resumable import keeps its journal until `report_summary` has succeeded.
Status import_files(DatabaseClient& database, const ImportOptions& options, SummaryReporter report_summary);

}  // namespace fstore::transfer
