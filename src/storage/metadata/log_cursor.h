#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <optional>

#include "runtime/base/task_group.h"
#include "storage/log/log_slots.h"

namespace fstore {

// For one segment that the store fails to deliver.
struct RetryLimit {
  Duration timeout = 10s;
  const std::atomic<bool>* is_interrupted = nullptr;
  Duration corruption_timeout{};  // A corrupt segment is read a few times in any case.
};

// A busy log has 80 segments a second, so replay is bound by the store's latency unless many are in flight.
struct ReadAheadOptions {
  size_t max_count = 512;
  size_t max_bytes = 128 * kMiB;
  // The count follows the sizes so far. If segments suddenly grow, those above this size are not read ahead, which
  // bounds the memory. Only a large record exceeds the default.
  size_t ordinary_segment_bytes = kMiB + kMiB / 4;
  Priority priority = Priority::kRead;
  // If it is set, it is awaited before the read of a segment above `large_segment_bytes`.
  std::function<Task<>()> wait_for_large_read;
  size_t large_segment_bytes = 0;
};

// Reads the stored log in order. It follows seals, and a LogListing decides where the log ends.
class LogCursor {
 public:
  // `root` outlives the cursor. It may be assigned a newer value between reads.
  LogCursor(ObjectStore& store, const Root& root, LogSlot slot, RetryLimit retry_limit)
      : store_(store), root_(root), slot_(slot), retry_limit_(retry_limit) {}

  [[nodiscard]] LogSlot get_slot() const { return slot_; }
  void set_read_ahead(ReadAheadOptions options) { read_ahead_ = std::move(options); }

  // Returns the next committed segment, which must follow `position`, or nullopt at the end of the log. Fails with
  // kNotFound if the segment may have been collected, and with kCorrupt if the store has lost it.
  Task<Result<std::optional<Segment>>> read_segment(Position position);
  // Reads the object in the current slot, which follows `position`, and moves to the next. A seal is returned as a
  // segment without bytes, and the end of the log as nullopt. It does not check the header.
  Task<Result<std::optional<Segment>>> read_next(Position position);

 private:
  static constexpr size_t kMinReadAheadCount = 4;

  [[nodiscard]] bool is_at_listed_end() const;
  [[nodiscard]] bool is_interrupted() const;
  Task<Result<Segment>> read_slot();
  // Reads the current slot, whatever its size.
  Task<Result<StoredObject>> read_whole_object();
  Future<Result<StoredObject>> start_read(uint64_t offset, size_t max_byte_count);
  void discard_reads();
  Task<Status> list_log(TimePoint deadline);
  void advance(const Segment& segment);

  ObjectStore& store_;
  const Root& root_;
  LogSlot slot_;
  RetryLimit retry_limit_;
  ReadAheadOptions read_ahead_;
  size_t read_ahead_count_ = kMinReadAheadCount;
  std::deque<Future<Result<StoredObject>>> reads_;  // Of `slot_` and the slots after it.
  std::optional<LogListing> listing_;
  TaskGroup tasks_;
};

}  // namespace fstore
