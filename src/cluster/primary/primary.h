#pragma once

#include <memory>

#include "cluster/checkpoint/checkpointer.h"
#include "cluster/primary/full_store_recovery.h"
#include "cluster/primary/log_publisher.h"
#include "cluster/primary/row_expirer.h"
#include "cluster/primary/sequencer.h"
#include "cluster/primary/takeover.h"

namespace fstore {

struct PrimaryOptions {
  Duration write_timeout = 10s;
  // The memory of the rows that are not yet in an adopted checkpoint. See OverlayShares.
  size_t overlay_limit_bytes = 256 * kMiB;
  CheckpointOptions checkpoint;
};

// The primary role for one term. It runs on the control executor, apart from its checkpointer.
class Primary {
 public:
  // Starts at once. `publisher` outlives it.
  Primary(const Replica& replica, Log& log, const PrimaryOptions& options, const Leadership& leadership,
          LogPublisher& publisher, TenantRegistry& tenants, FairSemaphore& log_capacity, Executor& checkpoint_executor,
          const CheckpointWorkers& workers, uint64_t random_seed);

  Sequencer& get_sequencer() { return sequencer_; }
  // While clients' writes are suspended, it appends no records of its own for expired rows either.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }
  // Nor does it before `time`.
  void pause_expiry_until(TimePoint time) { expiry_resume_time_ = time; }
  // If true, only writes that release space should reach the sequencer.
  [[nodiscard]] bool is_store_full() const { return full_store_gate_.is_closed(); }
  void submit_purge_request(PurgeRequest request, Promise<PurgeReply> reply);
  // If true, the log after the checkpoint has as many segments as a starting node can read in time.
  [[nodiscard]] bool is_log_tail_full() const;
  // Commits a segment, even an empty one.
  void advance_log() { writer_.advance_log(); }
  // Resumes once the store has every write, and later ones commit there too.
  Task<> move_log_to_store() { return appender_->move_to_store(); }
  // Resumes when another node has taken over.
  Task<> wait_until_deposed() { co_await deposed_.wait_for_change(0); }
  // May follow that. It tries for up to the write timeout to learn which writes precede the successor's seal.
  Task<> decide_writes_in_flight();
  // Stops the checkpointer, and returns the result of Sequencer::abort_writes(). Only destruction may follow.
  std::vector<ClientWrite> step_down();

 private:
  AppenderCallbacks make_appender_callbacks();
  Task<> prepare_commit(std::shared_ptr<const Segment> segment);
  void commit_segment(const Segment& segment);
  Task<> schedule_cuts();
  Task<> watch_term();

  Replica replica_;
  PrimaryOptions options_;
  Term term_;
  LogPublisher& publisher_;
  Executor& checkpoint_executor_;
  TimePoint last_commit_time_ = get_current_time();
  Signal deposed_;
  uint64_t final_batch_count_ = UINT64_MAX;  // Until it is known.
  std::unique_ptr<LogAppender> appender_;
  LogWriter writer_;
  std::shared_ptr<CheckpointFeedback> feedback_;
  Sequencer sequencer_;
  FullStoreGate full_store_gate_;
  bool is_suspended_ = false;
  TimePoint expiry_resume_time_ = kDistantPast;
  RowExpirer expirer_;
  TermVerifier verifier_;
  std::unique_ptr<Checkpointer> checkpointer_;
  TaskGroup tasks_;
};

}  // namespace fstore
