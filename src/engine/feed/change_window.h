#pragma once

#include <deque>

#include "engine/feed/feed_request.h"
#include "storage/format/log_segment.h"

namespace fstore {

// Copies are O(1).
using TableNamesById = PersistentMap<TableId, TableName>;

TableNamesById index_names_by_id(const TableNames& names);

// The changes of a contiguous part of the log, in memory.
//
// Invariant: the chunks have every change after get_start_position() and up to get_end_position().
class ChangeWindow {
 public:
  // A batch ends with the record that takes it to this size.
  static constexpr size_t kMaxBatchBytes = kMiB;

  // `names` are those at `position`.
  ChangeWindow(Position position, TableNamesById names) : start_position_(position), names_(std::move(names)) {}

  [[nodiscard]] Position get_start_position() const { return start_position_; }
  [[nodiscard]] Position get_end_position() const {
    return chunks_.empty() ? start_position_ : chunks_.back()->end_position;
  }
  // As of get_end_position().
  [[nodiscard]] const TableNamesById& get_names() const { return names_; }
  [[nodiscard]] size_t get_memory_bytes() const { return memory_bytes_; }
  // True if the chunks that end after `position` take at least `byte_count`.
  [[nodiscard]] bool has_bytes_after(Position position, size_t byte_count) const;

  // `segment` continues the window, or overlaps its end. Returns the new chunk, or null if it has nothing new.
  const ChangeChunk* append_segment(const Segment& segment);
  // `segment` continues the window, which becomes empty and starts at the end of that.
  void skip_segment(const Segment& segment);
  void remove_all_chunks();
  // It keeps the newest chunk, whatever its size.
  void limit_memory(size_t max_bytes);
  // Removes the chunks that start before `position` and were created before `time`.
  void remove_old_chunks(Position position, TimePoint time);

  // Adds whole records after `batch.next_cursor`, which is not before the window, and advances that up to at most
  // `max_position`.
  void select_changes(const FeedRequest& request, Position max_position, FeedBatch& batch) const;

 private:
  // Updates the names. Returns nothing if consumers do not see `operation`.
  std::optional<Change> apply_operation(const Operation& operation, Position position);
  void remove_oldest_chunk();

  Position start_position_;
  TableNamesById names_;
  std::deque<std::shared_ptr<const ChangeChunk>> chunks_;
  size_t memory_bytes_ = 0;
};

}  // namespace fstore
