#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "cluster/replication/log.h"
#include "cluster/replication/replica.h"
#include "runtime/base/task_group.h"

namespace fstore {

// Applies the segments of a replication stream in order, and queues those that cannot be applied yet: while the node
// starts, while the store supplies the log before them, and while the overlay is full. The stream thus stays open.
//
// With log nodes, the store is always behind the stream, so only this queue lets a follower get from one to the other.
// It may use the memory that the overlay leaves free. That suffices, because the primary's overlay limit also bounds
// the log that the store lacks.
class StreamApplier {
 public:
  StreamApplier(const Replica& replica, const Log& log) : replica_(replica), log_(log) {}

  // `term` is that of the stream. If nothing is queued, the application starts within the call.
  void add_segment(SharedBytes bytes, Term term);
  // Discards the queue and the error.
  void reset_queue();

  // True if the queue is not empty, and cannot advance without the store.
  [[nodiscard]] bool is_blocked() const { return is_blocked_; }
  // The caller should then receive nothing until wait_for_capacity() has resumed.
  [[nodiscard]] bool is_full() const;
  // A blocked queue drops its oldest segments instead of waiting, since the store gets those first.
  Task<> wait_for_capacity();
  // An error means that the stream does not continue the applied log.
  [[nodiscard]] const Status& get_status() const { return status_; }

 private:
  using AppliedEnd = std::pair<uint64_t, Position>;  // The next sequence, and the last position.

  Task<> apply_segments();
  [[nodiscard]] std::optional<AppliedEnd> find_applied_end() const;
  // An application that began at `end` has failed with `code`. Resumes once another may succeed, or at `deadline`.
  Task<> wait_for_retry(ErrorCode code, AppliedEnd end, TimePoint deadline) const;
  void drop_oldest_segment();

  Replica replica_;
  const Log& log_;
  Term term_ = 0;
  std::deque<SharedBytes> segments_;
  size_t byte_count_ = 0;
  bool is_running_ = false;
  bool is_blocked_ = false;
  Status status_;
  TaskGroup tasks_;
};

}  // namespace fstore
