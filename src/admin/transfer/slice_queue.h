#pragma once

#include <condition_variable>

#include "admin/transfer/slice_planner.h"
#include "runtime/base/mutex.h"

namespace fstore::transfer {

// Distributes the slices of a source over threads, and puts their results back in order. Thread-safe.
class SliceQueue {
 public:
  explicit SliceQueue(const TableSource& source) : source_(source), planner_(source, kSliceBytes) {}

  // Each thread calls this once. It passes slices to `process`, the last of them empty, and after each calls `finish`
  // once that has returned for all earlier slices. After a failure, all threads return the same error.
  Status process_slices(absl::FunctionRef<Status(const Slice&)> process, absl::FunctionRef<Status()> finish);

 private:
  static constexpr size_t kSliceBytes = 4 * kMiB;

  Status finish_in_order(uint64_t index, const Status& status, absl::FunctionRef<Status()> finish);

  const TableSource& source_;
  std::atomic<bool> has_failed_ = false;

  Mutex planner_mutex_;
  SlicePlanner planner_ ABSL_GUARDED_BY(planner_mutex_);
  uint64_t planned_count_ ABSL_GUARDED_BY(planner_mutex_) = 0;

  Mutex finish_mutex_;
  std::condition_variable_any slice_finished_;
  uint64_t finished_count_ ABSL_GUARDED_BY(finish_mutex_) = 0;
  Status status_ ABSL_GUARDED_BY(finish_mutex_);
};

}  // namespace fstore::transfer
