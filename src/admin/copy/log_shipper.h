#pragma once

#include <deque>

#include "admin/copy/import_shipper.h"
#include "admin/copy/standby_progress.h"
#include "admin/copy/standby_store.h"
#include "runtime/base/task_group.h"
#include "storage/metadata/log_cursor.h"

namespace fstore::copy {

// Copies the committed log of the source to a standby.
class LogShipper {
 public:
  // `start` is the point of the standby's checkpoint. The segments after it that the standby has are only compared.
  LogShipper(StandbyStore& standby, ImportShipper& imports, LogPoint start, RetryLimit retry_limit,
             StandbyProgress& progress)
      : standby_(standby),
        imports_(imports),
        retry_limit_(retry_limit),
        progress_(progress),
        next_slot_(start.next_slot),
        position_(start.position),
        stored_sequence_(start.next_slot.sequence) {}

  // Returns only an error: kNotFound or kCorrupt if the source has collected or damaged the next segment, or a pack
  // that it attaches.
  Task<Status> run();

  // The standby has all segments before this one.
  [[nodiscard]] uint64_t get_stored_sequence() const { return stored_sequence_; }

 private:
  struct PendingWrite {
    Future<Status> status;
    Position end_position;
  };

  Task<Status> ship_stored_segments();
  Task<Result<bool>> ship_listed_segments(const Root& root);
  Task<Status> ship_segment(Segment segment);
  Task<Status> seal_terms_before(Term term);
  Task<Status> copy_attached_packs(const Segment& segment);
  Task<Status> apply_leases(const Segment& segment);
  // Returns once at most `max_count` writes, the last ones, are pending.
  Task<Status> wait_for_writes(size_t max_count);

  StandbyStore& standby_;
  ImportShipper& imports_;
  RetryLimit retry_limit_;
  StandbyProgress& progress_;
  LogSlot next_slot_;
  Position position_;  // Before `next_slot_`.
  uint64_t stored_sequence_;
  std::deque<PendingWrite> writes_;
  TaskGroup tasks_;
};

}  // namespace fstore::copy
