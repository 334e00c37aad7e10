#pragma once

#include <memory>

#include "engine/core/snapshot.h"

namespace fstore {

// Large records are validated and applied in slices. Their unit of cost is one row, and a slice takes a few
// milliseconds.
inline constexpr size_t kSchemaChangeCost = 16;
struct SliceOptions {
  size_t cost = 16384;
  // For virtual time, in which a slice itself takes none. Real pauses doubled the time to apply an import.
  Duration pause{};
};

// The progress of applying one committed segment. Nothing is visible before the engine publishes the result, because
// readers of the memtable ignore what is newer than their snapshot.
class SegmentApplication {
 public:
  // `segment` continues `current`, which may have its first records. `names` are those after the segment, if they are
  // known.
  SegmentApplication(std::shared_ptr<const Segment> segment, const Snapshot& current, const TableNames* names);

  [[nodiscard]] const Segment& get_segment() const { return *segment_; }
  // Returns true if the segment is complete. Between calls, `current` may adopt checkpoints.
  bool apply_slice(const Snapshot& current, Memtable& memtable, size_t max_cost);
  // Called once, right after apply_slice() returned true.
  std::shared_ptr<Snapshot> finish_snapshot(const Snapshot& current);

 private:
  struct Cursor {
    size_t record_index = 0;
    size_t operation_index = 0;
  };

  // Returns true at the end of the segment.
  bool visit_operations(Cursor& cursor, size_t& remaining_cost, auto visit);
  void add_operation(const Operation& operation, Position position, Memtable& memtable);

  std::shared_ptr<const Segment> segment_;
  std::shared_ptr<Snapshot> next_;
  LeaseEditor lease_editor_;
  bool updates_names_;
  bool is_segment_retained_ = false;
  Position schema_change_position_ = 0;  // Of the last record that has one.
  Cursor first_cursor_;
  Cursor memtable_cursor_ = first_cursor_;
  Cursor handle_cursor_ = first_cursor_;  // An adoption replaces the handles, so this pass then starts again.
};

}  // namespace fstore
