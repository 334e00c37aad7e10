#pragma once

#include "admin/transfer/import_options.h"
#include "admin/transfer/import_state.h"

namespace fstore::transfer {

// Fails when the work should stop.
using ContinuationCheck = absl::FunctionRef<Status()>;

inline RowOrder get_row_order(const ImportOptions& options) {
  return {options.duplicate_policy == DuplicatePolicy::kKeepLast};
}
// For the read buffers of one thread's merge.
inline size_t get_merge_buffer_bytes(const ImportOptions& options) { return options.get_memory_per_thread() / 4; }

// Parses and checks all input, and returns its rows in few enough runs for one merge. Of several bad records, the error
// names one in the earliest chunk.
Result<SortResult> sort_input(const ImportOptions& options, InputAttributes& attributes, ImportState& state,
                              const std::atomic<bool>& is_interrupted, ContinuationCheck check_continuation);

}  // namespace fstore::transfer
