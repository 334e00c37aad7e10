#pragma once

#include <span>
#include <vector>

#include "storage/format/log_segment.h"

namespace fstore {

// Schema changes first, which are all equivalent, and then rows by table and key.
bool is_sorted_before(const Operation& left, const Operation& right);

// Sorts a record in slices, and keeps only the last operation on each row. That does not change its effect, because
// operations name tables by id. Every node then inserts the rows into its memtable about ten times as fast, and all
// later writes wait for that insertion.
class RecordSorter {
 public:
  RecordSorter(LogRecord record, size_t slice_operation_count);

  // Returns true when the record is sorted.
  bool sort_slice();
  LogRecord take_record() { return std::move(output_); }

 private:
  using Run = std::span<const Operation*>;

  static bool is_run_later(Run left, Run right);

  LogRecord input_;
  size_t slice_operation_count_;
  std::vector<const Operation*> run_operations_;  // The first part of input_, divided into sorted runs.
  std::vector<Run> runs_;                         // A heap of their unmerged parts.
  LogRecord output_;
};

}  // namespace fstore
