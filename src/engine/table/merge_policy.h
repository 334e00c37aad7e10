// Decides from a table's descriptor which of its trees are merged, and when. journal/compaction.md has the
// measurements.
#pragma once

#include <span>

#include "storage/format/manifest.h"

namespace fstore {

[[nodiscard]] uint64_t count_run_bytes(std::span<const Tree> runs);
[[nodiscard]] inline uint64_t count_run_bytes(const TableDescriptor& table) { return count_run_bytes(table.runs); }

// True if merging the runs and the new rows into the base makes reads cheaper by enough.
[[nodiscard]] bool is_base_merge_due(const TableDescriptor& table, const TableLayout& layout, uint64_t new_bytes,
                                     uint64_t new_row_count);
// The same without new rows. Such a merge waits while compactions are busy.
[[nodiscard]] bool is_merge_overdue(const TableDescriptor& table, const TableLayout& layout);
// True if the merge is overdue and must not wait.
[[nodiscard]] bool is_merge_urgent(const TableDescriptor& table, const TableLayout& layout);
// Runs of more than this many bytes always make an overdue merge urgent.
[[nodiscard]] uint64_t compute_max_deferred_bytes(const TableDescriptor& table);

// The newest runs that a new run of `new_bytes` absorbs. It leaves the oldest `reserved_run_count` runs alone.
[[nodiscard]] size_t count_absorbed_runs(const TableDescriptor& table, const TableLayout& layout, uint64_t new_bytes,
                                         size_t reserved_run_count);
// The newest of `runs` that a compaction should merge into the next older one. 0 if no compaction is due.
[[nodiscard]] size_t count_runs_to_compact(std::span<const Tree> runs, const TableLayout& layout);

}  // namespace fstore
