#pragma once

#include <array>
#include <optional>

#include "runtime/base/task_group.h"
#include "server/resp/output_buffer.h"
#include "server/resp/reply_writer.h"
#include "server/session/read_execution.h"
#include "server/session/session_context.h"

namespace fstore {

// The reads of one session, one at a time, and the state that they depend on.
//
// Invariant: a result is appended to the output only if, at that moment and for the snapshot that produced it, the
// session's last position, the first-read barrier, AFTER, MAXSTALE and LATEST all hold.
class SessionReader {
 public:
  struct Read {
    ReadRequest request;
    TimePoint arrival_time;  // Read from the clock after the request was received.
    Protocol protocol = Protocol::kResp2;
    const PinnedPages* prefetched_pages = nullptr;
  };

  explicit SessionReader(SessionWorker& worker) : worker_(worker) {}

  // The fast path, inside a GetBatch. Appends the reply, or appends nothing and returns false if the read needs a
  // wait, a page fetch or more than one slice. `now` is a clock reading from the start of the batch.
  bool try_read(const Read& read, TimePoint now, std::string& output);
  // The slow path, which always appends a reply. `is_miss_counted` is true if a prefetch has counted it already.
  Task<> complete_read(const Read& read, bool is_miss_counted, OutputBuffer& output);

  // Inside a ReadSection: the snapshot that a read would use now, or null.
  [[nodiscard]] const Snapshot* select_snapshot() const;
  // True from SNAPSHOT.BEGIN to SNAPSHOT.END, even after the timeout.
  [[nodiscard]] bool is_in_snapshot() const { return snapshot_deadline_ != kNoDeadline; }
  void end_snapshot();
  // Changes whenever a read waits for a snapshot or a page.
  [[nodiscard]] uint32_t get_wait_count() const { return wait_count_; }
  // For a position that a write reported.
  void advance_position(Position position) { last_position_ = std::max(last_position_, position); }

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
  struct Attempt;

  [[nodiscard]] bool is_barrier_owed(const Read& read) const {
    return !has_served_read_ && !read.request.options.after;
  }
  [[nodiscard]] Freshness get_freshness(const Snapshot& snapshot) const;
  // These need an open ReadSection. `snapshot` may be null.
  [[nodiscard]] std::optional<Refusal> check_snapshot(const Read& read, const Snapshot* snapshot, TimePoint now) const;
  [[nodiscard]] bool has_become_stale(const Read& read, const Snapshot& snapshot) const;
  [[nodiscard]] bool can_wait_help(Refusal refusal) const;
  [[nodiscard]] std::string describe_refusal(Refusal refusal, const Read& read, const Snapshot* snapshot) const;
  void write_refusal(Refusal refusal, std::string_view reason, std::string& output);

  Task<bool> wait_for_snapshot(const Read& read, std::optional<TimePoint>& start_time, std::optional<SnapshotPin>& pin,
                               std::string& output);
  Task<bool> run_attempt(const Read& read, Attempt& attempt, bool& is_miss_counted, std::string& output);
  void record_served_read(const Read& read, const Snapshot& snapshot);
  Task<> release_snapshot_at_deadline();

  SessionWorker& worker_;
  Position last_position_ = 0;
  bool has_served_read_ = false;
  uint32_t wait_count_ = 0;
  TimePoint snapshot_deadline_ = kNoDeadline;
  std::optional<SnapshotPin> pinned_snapshot_;
  std::array<FailedWait, 3> failed_waits_;  // Indexed by kBehind, kStale and kUnavailable.
  TaskGroup expiry_task_;
};

}  // namespace fstore
