// A planned change of the primary, in which the old one first commits the writes in flight, so that none is
// indeterminate. The takeover itself is the same as after a failure, so safety depends on nothing here.
#pragma once

#include "cluster/primary/log_publisher.h"
#include "cluster/primary/sequencer.h"
#include "cluster/primary/takeover.h"
#include "cluster/replication/log_subscriber.h"

namespace fstore {

// The primary's part. It suspends writes when a candidate asks, and resumes them if no takeover follows.
class WriteSuspension {
 public:
  WriteSuspension(Sequencer& sequencer, LogPublisher& publisher);

  // Suspends writes for good, and asks the promotable followers to take over.
  void begin_shutdown();
  // Suspends writes because a successor has claimed its term.
  void end_term();
  // If true, no write may be submitted.
  [[nodiscard]] bool is_active() const { return is_stopping_ || has_term_ended_ || is_requested(); }
  // True while writes are in flight, or a takeover is expected.
  [[nodiscard]] bool is_switchover_pending() const;

 private:
  [[nodiscard]] bool is_requested() const;
  Task<> run();

  Sequencer& sequencer_;
  LogPublisher& publisher_;
  bool is_stopping_ = false;
  bool has_term_ended_ = false;
  TimePoint offer_end_time_ = kNoDeadline;  // Set once a stopping primary has answered its last write.
  TaskGroup tasks_;
};

// A candidate's claim can take effect after writes have resumed, so their outcome depends on its seal. Returns the
// sequence of that seal, which is in `slot` or later. It does not resume if that slot may have been collected.
Task<uint64_t> find_seal(const Replica& replica, LogSlot slot);

// The candidate's part. Resumes when the primary has answered its last write. It gives up on a primary that is silent,
// has been replaced, cannot commit its writes, or is of a version without switchovers.
// Returns the end of the log, if the primary has reported it.
Task<std::optional<ReportedLogEnd>> suspend_primary_writes(LogSubscriber& subscriber);
// Keeps a stopping primary waiting, for a limited time, while the candidate prepares its takeover.
Task<> announce_successor(LogSubscriber& subscriber);
// True if the primary of `term` is waiting for a follower to take over.
bool is_primary_stopping(const PrimaryContact& contact, Term term);

}  // namespace fstore
