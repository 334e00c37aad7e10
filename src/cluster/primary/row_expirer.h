#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "cluster/checkpoint/purge_request.h"
#include "cluster/primary/sequencer.h"
#include "cluster/primary/sweep_step.h"

namespace fstore {

// The primary's background work for rows with deadlines. Its memory grows only with the number of tables.
//
// A row vanishes when the log time passes its deadline, so the expirer advances a log that has no other writes. It also
// sweeps each table whose earliest deadline has passed, and logs the deletion of the expired rows. That frees their
// space and finds the next deadline. A sweep of a large table may take long, but no read depends on it.
// It skips the pages that cannot be fetched, and a later sweep tries them again.
class RowExpirer {
 public:
  // It appends records only while `can_append` returns true.
  RowExpirer(const Replica& replica, Sequencer& sequencer, const LogWriter& writer,
             absl::AnyInvocable<bool()> can_append);
  ~RowExpirer();
  RowExpirer(const RowExpirer&) = delete;
  RowExpirer& operator=(const RowExpirer&) = delete;

  // For ExpiryClock: the log time that a write would get now, or may get once the clock is calibrated.
  uint64_t read_clock_ms();
  // Advances the log time before the next check, if `deadline_ms` has passed, because a read waits for that.
  void request_expiry(uint64_t deadline_ms);

  // For PurgeStep::kExpire.
  void submit_purge_request(const PurgeRequest& request, Promise<PurgeReply> reply);

 private:
  struct Sweep {
    SweepRange range;
    uint64_t min_deadline_ms = kNoDeadlineMs;  // Of the rows before the range.
    uint64_t skipped_deadline_ms = kNoDeadlineMs;
    std::optional<TimePoint> retry_time;  // That of `range.unreadable_pages`, if it has them from an earlier sweep.
  };
  struct UnreadablePages {
    absl::btree_set<PageKey> keys;
    TimePoint retry_time;
  };
  enum class Progress : uint8_t { kFinished, kContinues, kMissingPages, kBlocked };

  Task<> reply_after_commit(std::vector<bool> is_finished, Promise<PurgeReply> reply);
  Task<> calibrate_clock();
  Task<> watch_deadlines();
  Task<> serve_expiry_requests();
  void begin_sweep(TableId table);
  void finish_sweep(Sweep& sweep);
  Task<> run_sweeps();
  // Returns true if the sweep has ended.
  Task<bool> run_turn(Sweep& sweep);
  Progress run_step(Sweep& sweep, PageLoader& loader);
  Task<> find_unreadable_pages(std::vector<PageReference> pages, SweepRange& range);
  void charge_step(const SweepStep& step);
  [[nodiscard]] bool is_purge_running() const;
  [[nodiscard]] Duration get_check_interval() const;

  Replica replica_;
  Sequencer& sequencer_;
  DeadlineTracker& deadlines_;
  const LogWriter& writer_;
  absl::AnyInvocable<bool()> can_append_;
  Reclaimer::Reader reader_;
  std::deque<Sweep> sweeps_;                                    // Those that wait for their turn.
  absl::btree_map<TableId, UnreadablePages> unreadable_pages_;  // Of the tables that are not being swept.
  TimePoint next_step_time_ = kDistantPast;
  uint64_t purge_checkpoint_id_ = 0;  // The highest that a purge has named.
  uint64_t purge_log_time_ms_ = 0;    // At least that of this checkpoint.
  TimePoint purge_request_time_ = kDistantPast;
  uint64_t purge_bytes_per_second_ = 0;
  absl::btree_set<TableId> advanced_tables_;       // Their sweeps have taken a step since a purge last named them.
  std::optional<uint64_t> requested_deadline_ms_;  // The earliest that is after the logged time.
  Signal expiry_requested_;
  TaskGroup workers_;
  TaskGroup tasks_;
};

}  // namespace fstore
