#pragma once

#include "admin/transfer/input_sorter.h"

namespace fstore::transfer {

// An attempt has this many pack ids: enough for 32 TiB.
inline constexpr uint32_t kPacksPerAttempt = uint32_t{1} << 22;
inline constexpr uint32_t kMaxAttemptCount = 1023;

// Merges the sorted runs into base trees in the store. Ranges of the rows are written in parallel, then linked.
Result<ImportContents> upload_tables(const ImportOptions& options, DatabaseClient& database, ImportState& state,
                                     const ImportAttempt& attempt, const SortResult& input,
                                     ContinuationCheck check_continuation);

}  // namespace fstore::transfer
