#pragma once

#include <deque>
#include <optional>

#include "cluster/replication/log.h"
#include "runtime/base/task_group.h"
#include "storage/format/position_gaps.h"

namespace fstore {

// A batch that is not committed yet.
struct PendingLogWrite {
  TimePoint start_time;
  size_t byte_count = 0;
};

// Group commit, for one term and any log. Records are grouped into batches, several batches are in flight, and they
// commit in order. A backlog is divided into several batches, so that it does not wait for the bandwidth of one
// connection.
class LogWriter {
 public:
  struct Callbacks {
    absl::AnyInvocable<void(const Segment&)> on_commit;
    Callback on_fenced;
    // Precedes on_commit, for the work that takes several steps. It may be null.
    absl::AnyInvocable<Task<>(std::shared_ptr<const Segment>)> prepare_commit;
    // Instead of both, for an empty batch that the appender has replaced. It may be null for other appenders.
    Callback on_confirmation;
  };

  LogWriter(LogAppender& appender, Position position, Callbacks callbacks);

  // The first record follows a gap of `length` positions. Requires that no record has been appended.
  void set_gap_length(uint64_t length) {
    gap_length_ = length;
    term_gap_ = {appended_position_, appended_position_ + length};
  }
  // The caller bounds the size of the uncommitted records.
  // With `log_time_ms`, the record also sets the log time.
  Position append_record(const LogRecord& record, std::optional<uint64_t> log_time_ms = std::nullopt);
  // Returns the index of the batch of the last appended record, or of a later one. If that stays empty, it only
  // confirms the term.
  uint64_t request_batch();
  // Has a batch added to the log even if it stays empty.
  void advance_log();
  // Called when the appender's limits may have changed.
  void resume_batches(bool needs_batch);
  // Ends the next batch that may have one with a checkpoint cut.
  void request_cut();
  [[nodiscard]] bool has_uncommitted_cut() const { return is_cut_requested_ || cut_count_in_flight_ > 0; }

  [[nodiscard]] Position get_appended_position() const { return appended_position_; }
  // False for a position after the last record, or in the gap before the first one.
  [[nodiscard]] bool has_appended(Position position) const {
    return position <= appended_position_ && (position <= term_gap_.start || position >= term_gap_.end);
  }
  [[nodiscard]] Position get_sent_position() const { return sent_position_; }
  [[nodiscard]] const LogAppender& get_appender() const { return appender_; }
  [[nodiscard]] Position get_committed_position() const { return committed_position_; }
  [[nodiscard]] uint64_t get_committed_batch_count() const { return committed_batch_count_; }
  [[nodiscard]] bool has_batches_in_flight() const { return !in_flight_.empty(); }
  // The oldest batch that the log has not confirmed.
  [[nodiscard]] std::optional<PendingLogWrite> get_oldest_write() const;

 private:
  struct InFlightBatch {
    SharedBytes bytes;  // Null if it only confirms the term.
    TimePoint send_time;
    bool is_confirmed = false;
  };

  [[nodiscard]] bool is_window_full() const { return in_flight_.size() >= appender_.get_limits().max_in_flight_count; }
  SegmentBuilder take_next_builder();
  Task<> send_batches();
  void send_next_batch();
  Task<> run_commit(Task<bool> commit, InFlightBatch& batch);
  Task<> commit_confirmed_prefix();

  LogAppender& appender_;
  Position appended_position_;
  Position sent_position_;
  Position committed_position_;
  uint64_t committed_batch_count_ = 0;
  uint64_t gap_length_ = 0;  // Until a batch with records is sent.
  PositionGap term_gap_;
  Callbacks callbacks_;
  std::deque<SegmentBuilder> closed_builders_;  // They precede builder_.
  size_t closed_bytes_ = 0;
  SegmentBuilder builder_;
  bool is_batch_requested_ = false;
  bool is_advance_requested_ = false;
  bool is_cut_requested_ = false;
  size_t cut_count_in_flight_ = 0;
  std::deque<InFlightBatch> in_flight_;
  bool is_committing_ = false;
  Signal state_changed_;
  TaskGroup tasks_;
};

}  // namespace fstore
