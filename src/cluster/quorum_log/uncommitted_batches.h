#pragma once

#include <deque>
#include <optional>

#include "runtime/base/task.h"
#include "storage/format/log_segment.h"
#include "storage/metadata/root_tracker.h"

namespace fstore {

// The batches that a primary has sent to the members and not seen commit. A successor can recover such a batch from one
// member, so only its log shows which of them took effect.
class UncommittedBatches {
 public:
  struct Batch {
    uint64_t index = 0;  // As the callers of LogAppender count.
    LogSlot slot;
    Position start_position = 0;  // Before its gap.
    Position end_position = 0;
    bool has_gap = false;
    bool is_slot_start_empty = false;  // The first batch of its slot has no records.
  };

  // In the order of the batches. `header` has the slot.
  void add_batch(uint64_t index, const SegmentHeader& header, size_t record_count);
  void commit_first_batch();

  // Follows the last committed batch.
  [[nodiscard]] uint64_t get_committed_end_index() const { return committed_end_index_; }
  [[nodiscard]] const std::deque<Batch>& get_batches() const { return batches_; }

  // After the term has ended, and the last add_batch(). Waits for the successor's first own segment, and returns how
  // many of get_batches() are then part of the log, without trailing empty ones. Returns nothing if it cannot tell.
  Task<std::optional<size_t>> find_recovered_count(ObjectStore& store, const RootTracker& roots) const;

 private:
  [[nodiscard]] bool is_recovered_segment(const Segment& segment) const;
  [[nodiscard]] std::optional<size_t> count_batches_up_to(Position position) const;

  std::deque<Batch> batches_;
  Batch last_batch_;
  uint64_t committed_end_index_ = 0;
};

}  // namespace fstore
