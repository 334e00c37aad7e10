#pragma once

#include <array>
#include <optional>

#include "engine/reads/pending_read.h"

namespace fstore {

// The reads of one client, one at a time, and the state that they depend on.
//
// Invariant: a read is served only if, at that moment and for the snapshot that produced its result, the session's last
// position, the first-read barrier, AFTER, MAXSTALE and LATEST all hold. The last two also exclude an *overdue* row:
// one that has expired by the ExpiryClock, but not yet by the log time. The caller emits the result without suspending.
class ReadSession {
 public:
  // `on_long_wait` is called periodically while is_wait_long().
  ReadSession(ReadService& service, Callback on_long_wait)
      : service_(service), on_long_wait_(std::move(on_long_wait)) {}

  // These four need an open ReadSection.
  // The snapshot that a read would use now, or null.
  [[nodiscard]] const Snapshot* select_snapshot() const {
    if (!is_in_snapshot()) return service_.engine.get_readable_snapshot();
    return pinned_snapshot_ ? &**pinned_snapshot_ : nullptr;
  }
  // The same, but null unless it satisfies `request`. `now` is a recent clock reading.
  [[nodiscard]] const Snapshot* find_snapshot(const ReadRequest& request, TimePoint now) const;
  // True if the read lacks only a proof of freshness. It may miss that MAXSTALE has expired since it arrived.
  [[nodiscard]] bool needs_proof(const ReadRequest& request) const;
  // Counts the read as served by `snapshot`, from find_snapshot(), unless its result has become too old.
  // `min_deadline_ms` is as in ReadOutcome.
  [[nodiscard]] bool try_serve_result(const ReadRequest& request, const Snapshot& snapshot, uint64_t min_deadline_ms,
                                      const AbsentRows& absent_rows, TimePoint now);
  // Serves `read` if it needs no wait, no page fetch and at most one more slice.
  std::optional<ReadOutcome> try_complete_read(PendingRead& read, MemoryOwner owner, TimePoint now);

  // Needs an open ReadSection. A read with LATEST that has arrived after this time has to wait.
  [[nodiscard]] TimePoint get_proof_time() const;

  // Waits for whatever the read needs.
  Task<ReadOutcome> complete_read(PendingRead& read, MemoryOwner owner);
  // Limits the WAIT of the current read to its default, and that of all later reads if `is_permanent`.
  void shorten_wait(bool is_permanent) {
    is_wait_shortened_ = true;
    are_all_waits_shortened_ = are_all_waits_shortened_ || is_permanent;
  }
  // A command other than a read, which also has WAIT, reports its wait with these three.
  void start_command_wait() { is_wait_shortened_ = are_all_waits_shortened_; }
  void record_long_command_wait() {
    is_wait_long_ = true;
    on_long_wait_();
  }
  void finish_command_wait() { is_wait_long_ = false; }
  [[nodiscard]] Duration limit_wait_timeout(Duration timeout) const {
    return std::min(timeout, is_wait_shortened_ ? kDefaultWaitTimeout : kMaxWaitTimeout);
  }
  // True while a read has waited for a snapshot for longer than the default of WAIT.
  [[nodiscard]] bool is_wait_long() const { return is_wait_long_; }
  [[nodiscard]] bool is_waiting_for_pages() const { return is_waiting_for_pages_; }
  [[nodiscard]] Position get_last_position() const { return last_position_; }
  // True if a read was served since the last call.
  bool take_served_read() { return std::exchange(has_new_served_read_, false); }
  // When a read has last waited for a snapshot.
  [[nodiscard]] TimePoint get_wait_end_time() const { return wait_end_time_; }
  // From when the node's latency for `request` counts: it excludes earlier writes, and the waits of earlier reads for a
  // snapshot.
  [[nodiscard]] TimePoint get_latency_start_time(const ReadRequest& request) const {
    return std::max({request.arrival_time, wait_end_time_, write_reply_time_});
  }
  void record_write_reply(TimePoint now) { write_reply_time_ = now; }

  // True from the beginning of a snapshot to end_snapshot(), even after the timeout.
  [[nodiscard]] bool is_in_snapshot() const { return snapshot_deadline_ != kNoDeadline; }
  // Absent unless is_in_snapshot().
  [[nodiscard]] std::optional<Position> get_pinned_position() const {
    return is_in_snapshot() ? std::optional(last_position_) : std::nullopt;
  }
  void end_snapshot();
  // For a position that a write reported.
  void advance_position(Position position);
  // True if the node's history no longer has the session's last position. All its reads are then refused.
  [[nodiscard]] bool has_lost_position() const;
  // For the session of a router, which serves many clients in turn and names the position of each with AFTER.
  void ignore_lost_position() { ignores_lost_position_ = true; }
  // Takes over the guarantees of `previous`, which has no read and no snapshot.
  void continue_session(const ReadSession& previous) {
    last_position_ = previous.last_position_;
    has_served_read_ = previous.has_served_read_;
    failed_waits_ = previous.failed_waits_;
    failed_memory_wait_ = previous.failed_memory_wait_;
    write_reply_time_ = previous.write_reply_time_;
  }

 private:
  // The last interval that this session spent in a wait that timed out. A read that was queued behind it for the same
  // cause has used up that much of its own timeout, so that a pipeline is refused after one timeout, not one per read.
  struct FailedWait {
    TimePoint start_time = kDistantPast;
    TimePoint end_time = kDistantPast;

    [[nodiscard]] TimePoint get_start_time(TimePoint arrival_time, TimePoint now) const {
      return now - std::max(Duration::zero(), end_time - std::max(arrival_time, start_time));
    }
  };

  // A result that was not served, and what the next one must exclude.
  struct OverdueResult {
    Position position = 0;
    uint64_t min_deadline_ms = kNoDeadlineMs;
    TimePoint check_time;  // See get_expiry_check_time().
  };

  [[nodiscard]] bool requires_first_read_barrier(const ReadRequest& request) const {
    return request.options.has_barrier || (!has_served_read_ && !request.options.after);
  }
  [[nodiscard]] Duration get_wait_timeout(const ReadRequest& request) const;
  [[nodiscard]] bool is_overdue(uint64_t deadline_ms, TimePoint check_time) const;
  // These need an open ReadSection. `snapshot` may be null.
  [[nodiscard]] std::optional<Position> find_lost_position(const ReadOptions& options, const Snapshot& snapshot) const;
  [[nodiscard]] Freshness get_freshness(const Snapshot& snapshot) const;
  [[nodiscard]] std::optional<Refusal> check_snapshot(const ReadRequest& request, const Snapshot* snapshot,
                                                      TimePoint now) const;
  [[nodiscard]] bool is_refusal_transient(Refusal refusal) const;
  [[nodiscard]] std::string describe_refusal(Refusal refusal, const ReadRequest& request,
                                             const Snapshot* snapshot) const;
  // Returns false if no snapshot satisfies the read yet.
  bool try_start_execution(PendingRead& read, TimePoint now);

  // These two return the outcome of a read that has failed.
  Task<std::optional<ReadOutcome>> wait_for_snapshot(PendingRead& read, std::optional<TimePoint>& start_time,
                                                     std::optional<OverdueResult> overdue = std::nullopt);
  // It also ends if the read has lost its snapshot. The timeout for pages counts from `start_time`, which it updates.
  Task<std::optional<ReadOutcome>> finish_execution(PendingRead& read, MemoryOwner owner, TimePoint& start_time);
  // Returns a refusal unless the read may start again.
  std::optional<ReadOutcome> check_lost_snapshot(PendingRead& read) const;
  [[nodiscard]] TimePoint get_fetch_start_time(const PendingRead& read) const;
  void record_served_read(const ReadRequest& request, const Snapshot& snapshot, const AbsentRows& absent_rows);
  Task<> release_snapshot_at_expiry(std::shared_ptr<Signal> expiry);

  ReadService& service_;
  Position last_position_ = 0;
  TimePoint snapshot_deadline_ = kNoDeadline;
  bool has_served_read_ = false;
  bool has_new_served_read_ = false;
  bool ignores_lost_position_ = false;
  bool is_snapshot_over_budget_ = false;
  bool is_waiting_for_pages_ = false;
  bool is_wait_long_ = false;
  bool is_wait_shortened_ = false;
  bool are_all_waits_shortened_ = false;
  TimePoint wait_end_time_ = kDistantPast;
  TimePoint write_reply_time_ = kDistantPast;
  std::optional<SnapshotPin> pinned_snapshot_;
  std::array<FailedWait, 4> failed_waits_;  // Indexed by kBehind, kStale, kUnavailable and kLoading.
  FailedWait failed_memory_wait_;
  Callback on_long_wait_;
  TaskGroup expiry_task_;
};

}  // namespace fstore
