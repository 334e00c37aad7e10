#pragma once

#include <deque>
#include <optional>

#include "cluster/replication/log.h"
#include "cluster/store_log/segment_uploader.h"
#include "runtime/base/task_group.h"

namespace fstore {

// The batches of one slot, as the segment that the store gets.
struct JoinedSegment {
  SegmentHeader header;
  SegmentBuilder records;

  void add_batch(const SegmentHeader& batch, const SegmentBuilder& batch_records);
  void add_batch(const Segment& batch);
};

// Joins consecutive batches into segments, and stores those a few times a second. Followers apply a stored segment on
// sight, so it is uploaded only once the owner has released all its batches.
class SegmentArchiver {
 public:
  // `callbacks` outlives it.
  SegmentArchiver(ObjectStore& store, ErrorReporter& errors, uint64_t database_id, LogSlot first_slot,
                  AppenderCallbacks& callbacks);

  // Returns the slot that will hold the batch. Batches are counted from 0.
  LogSlot add_batch(const SegmentHeader& header, const SegmentBuilder& records);
  // The first `batch_count` batches may be stored.
  void release_batches(uint64_t batch_count);
  // Releases all batches, and resumes once they are stored. It does not resume if the log has been sealed. The next
  // batch starts a new slot, and is not waited for.
  Task<> store_all_batches();

  // Follows the slot of the last batch.
  [[nodiscard]] LogSlot get_end_slot() const { return end_slot_; }
  [[nodiscard]] uint64_t get_first_unstored_sequence() const { return uploader_.get_first_unstored_sequence(); }
  [[nodiscard]] uint64_t get_unstored_bytes() const { return unstored_bytes_; }
  // When the oldest batch that the store lacks was added.
  [[nodiscard]] std::optional<TimePoint> find_oldest_batch_time() const;
  // Since when uploads have been in flight without the stored log advancing.
  [[nodiscard]] std::optional<TimePoint> find_stall_time() const;

 private:
  struct Entry {
    JoinedSegment segment;  // Emptied by the upload.
    TimePoint start_time;
    uint64_t end_batch_count = 0;
    Position end_position = 0;
    size_t byte_count = 0;
    bool is_closed = false;
    bool is_stored = false;
  };

  void close_segment();
  Task<> close_segments_when_due();
  void start_uploads();
  Task<> upload_segment(Entry& entry);

  SegmentUploader uploader_;
  AppenderCallbacks& callbacks_;
  LogSlot end_slot_;
  std::deque<Entry> entries_;  // The slots before `end_slot_`, from the first that the store lacks.
  size_t started_count_ = 0;   // Of `entries_`.
  uint64_t batch_count_ = 0;
  uint64_t released_count_ = 0;
  uint64_t unstored_bytes_ = 0;
  TimePoint close_time_ = kDistantPast;
  TimePoint progress_time_;
  Signal changed_;
  TaskGroup tasks_;
};

}  // namespace fstore
