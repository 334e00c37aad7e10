#pragma once

#include <deque>
#include <optional>

#include "runtime/base/task_group.h"
#include "storage/format/log_segment.h"
#include "storage/metadata/error_reporter.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// A segment or a seal that is not durable yet.
struct PendingLogWrite {
  TimePoint start_time;
  size_t byte_count = 0;
};

// Group commit. Records are batched into segments, several segments are in flight, and they commit in order.
// A backlog is divided into several segments, so that it does not wait for the bandwidth of one connection.
// A segment is retried with the same bytes until it is durable or its slot turns out to hold a seal. A store can
// lose or overwrite a seal, and a replaced database has none, so a segment also needs confirm_term to commit.
class LogWriter {
 public:
  struct Callbacks {
    absl::AnyInvocable<void(const Segment&)> on_commit;
    Callback on_fenced;
    absl::AnyInvocable<void(Duration)> on_durable;  // With the time that a segment took. It may be null.
    // Precedes on_commit, for the work that takes several steps. It may be null.
    absl::AnyInvocable<Task<>(std::shared_ptr<const Segment>)> prepare_commit;
    // For the header of a segment.
    absl::AnyInvocable<uint64_t()> get_time_ms = [] { return 0; };
    // Returns whether the term was current at some time after the call, or ended after `sequence`.
    // A successor reads the log after it has claimed its term, and so finds every segment that was durable before such
    // a call.
    absl::AnyInvocable<Task<bool>(uint64_t sequence)> confirm_term = [](uint64_t /*sequence*/) -> Task<bool> {
      co_return true;
    };
  };

  LogWriter(ObjectStore& store, ErrorReporter& errors, uint64_t database_id, LogSlot first_slot, Position position,
            Callbacks callbacks);

  // The first record follows a gap of `length` positions. Requires that no record has been appended.
  void set_gap_length(uint64_t length) { gap_length_ = length; }
  // The caller bounds the size of the uncommitted records.
  Position append_record(const LogRecord& record);
  // Has the segment of the last appended record, or a later one, sent even if it stays empty, and returns its sequence.
  uint64_t request_segment();
  // Ends the next segment with a checkpoint cut.
  void request_cut();
  [[nodiscard]] bool has_uncommitted_cut() const { return is_cut_requested_ || cut_count_in_flight_ > 0; }

  [[nodiscard]] Position get_appended_position() const { return appended_position_; }
  [[nodiscard]] Position get_sent_position() const { return sent_position_; }
  [[nodiscard]] Position get_committed_position() const { return committed_position_; }
  [[nodiscard]] uint64_t get_committed_sequence() const { return next_slot_.sequence - in_flight_.size(); }
  [[nodiscard]] bool has_segments_in_flight() const { return !in_flight_.empty(); }
  // The oldest segment whose PUT or whose confirmation of the term is incomplete.
  [[nodiscard]] std::optional<PendingLogWrite> get_oldest_write() const;

 private:
  struct InFlightSegment {
    SharedBytes bytes;
    TimePoint send_time;
    bool is_durable = false;
    bool is_confirmed = false;
  };

  [[nodiscard]] bool is_window_full() const { return in_flight_.size() >= kMaxSegmentsInFlight; }
  SegmentBuilder take_next_builder();
  Task<> send_segments();
  Task<> write_segment(LogSlot slot, InFlightSegment& segment);
  Task<> commit_durable_prefix();

  ObjectStore& store_;
  ErrorReporter& errors_;
  uint64_t database_id_;
  LogSlot next_slot_;
  Position appended_position_;
  Position sent_position_;
  Position committed_position_;
  uint64_t gap_length_ = 0;  // Until a segment with records is sent.
  Callbacks callbacks_;
  std::deque<SegmentBuilder> closed_builders_;  // They precede builder_.
  size_t closed_bytes_ = 0;
  SegmentBuilder builder_;
  bool is_segment_requested_ = false;
  bool is_cut_requested_ = false;
  size_t cut_count_in_flight_ = 0;
  std::deque<InFlightSegment> in_flight_;
  bool is_committing_ = false;
  Signal state_changed_;
  TaskGroup tasks_;
};

}  // namespace fstore
