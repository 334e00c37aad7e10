#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "admin/transfer/sort_buffer.h"
#include "engine/table/page_sink.h"
#include "storage/format/log_segment.h"
#include "storage/format/manifest.h"

namespace fstore::transfer {

// Turns the row operations of the log into one run for each table, in bounded memory.
class ChangeSorter {
 public:
  // `file` is for the external sort.
  explicit ChangeSorter(File file);

  Status add_operation(const Operation& operation);
  // Called once. `begin_table` precedes the pages of each table, and returns the descriptor that gets them as its
  // newest run, or null to omit them. An error of `check_progress` stops the work.
  Status write_runs(PageSink& sink, absl::FunctionRef<TableDescriptor*(TableId)> begin_table,
                    absl::FunctionRef<Status()> check_progress);

 private:
  RunFile file_;
  std::unique_ptr<SortBuffer> buffer_;
  boost::unordered_flat_map<TableId, uint32_t> table_indexes_;
  uint64_t operation_count_ = 0;
};

}  // namespace fstore::transfer
