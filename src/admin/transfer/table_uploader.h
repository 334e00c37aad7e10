#pragma once

#include "admin/transfer/input_sorter.h"
#include "storage/format/contents_pack.h"

namespace fstore::transfer {

// Merges the sorted runs into base trees in the store. Ranges of the rows are written in parallel, then linked.
Result<ImportContents> upload_tables(const ImportOptions& options, DatabaseClient& database, ImportState& state,
                                     const ImportAttempt& attempt, const SortResult& input,
                                     ContinuationCheck check_continuation);

}  // namespace fstore::transfer
