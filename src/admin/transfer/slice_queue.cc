#include "admin/transfer/slice_queue.h"

namespace fstore::transfer {

Status SliceQueue::process_slices(absl::FunctionRef<Status(const Slice&)> process, absl::FunctionRef<Status()> finish) {
  while (true) {
    MutexLock planner_lock(planner_mutex_);
    const uint64_t index = planned_count_++;
    const Result<Slice> slice = has_failed_ ? Slice() : planner_.plan_next_slice();
    if (!slice) has_failed_ = true;
    planner_lock.unlock();
    const Status status = source_.check_lease().and_then([&] { return slice.and_then(process); });
    FSTORE_RETURN_IF_ERROR(finish_in_order(index, status, finish));
    if (slice->empty()) return {};
  }
}

Status SliceQueue::finish_in_order(uint64_t index, const Status& status, absl::FunctionRef<Status()> finish) {
  MutexLock lock(finish_mutex_);
  while (finished_count_ != index) slice_finished_.wait(lock);
  if (status_) status_ = status ? finish() : status;
  if (!status_) has_failed_ = true;
  ++finished_count_;
  slice_finished_.notify_all();
  return status_;
}

}  // namespace fstore::transfer
