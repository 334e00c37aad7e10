#pragma once

#include <set>

#include "storage/format/log_segment.h"
#include "storage/metadata/error_reporter.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Stores segments in the consecutive slots of one term. It does not decide whether they are committed.
class SegmentUploader {
 public:
  struct Upload {
    LogSlot slot;
    SharedBytes bytes;
    // The caller starts it. It repeats the PUT until the segment is durable, or returns false if the slot holds a seal.
    Task<bool> task;
  };

  SegmentUploader(ObjectStore& store, ErrorReporter& errors, uint64_t database_id, LogSlot first_slot)
      : store_(store), errors_(errors), database_id_(database_id), next_slot_(first_slot) {}

  // Sets the `database_id`, `slot` and `in_flight_count` of `header`. Requires that all segments are durable that
  // precede this one by kMaxSegmentsInFlight or more.
  Upload upload_segment(SegmentHeader header, SegmentBuilder records);
  [[nodiscard]] uint64_t get_first_unstored_sequence() const {
    return pending_sequences_.empty() ? next_slot_.sequence : *pending_sequences_.begin();
  }

 private:
  Task<bool> store_segment(LogSlot slot, SharedBytes bytes);

  ObjectStore& store_;
  ErrorReporter& errors_;
  uint64_t database_id_;
  LogSlot next_slot_;
  std::set<uint64_t> pending_sequences_;  // Of the segments that are not durable yet.
};

}  // namespace fstore
