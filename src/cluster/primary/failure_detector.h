#pragma once

#include "cluster/primary/write_prober.h"
#include "cluster/replication/log_subscriber.h"

namespace fstore {

// Decides when a promotable follower takes over. It affects availability only: a wrong decision is safe.
//
// The primary counts as failed when it shows no activity, by heartbeat or by writing to the store, for the
// timeout, even on a liveness request; or when it cannot read the store, or cannot write the log, for three timeouts
// during which this node can; or when it cannot write its checkpoint for ten timeouts, during half of which this node
// can write such an object. Reads of the log, of checkpoints and of packs each count on their own.
class FailureDetector {
 public:
  static constexpr Duration kCheckInterval = 25ms;

  // `first_contact_timeout` replaces `timeout` until the current primary has sent a heartbeat.
  FailureDetector(const Replica& replica, Duration timeout, Duration first_contact_timeout, uint64_t random_seed);

  // Called every kCheckInterval.
  bool has_primary_failed(const PrimaryContact& contact);

 private:
  struct ReadProbe {
    TimePoint first_success_time = kNoDeadline;  // Of consecutive ones.
    TimePoint last_success_time = kDistantPast;
    TimePoint failure_time = kDistantPast;
    // The primary's failures since the last pause between them.
    TimePoint first_reported_time = kDistantPast;
    TimePoint last_reported_time = kDistantPast;
    TimePoint attempt_end_time = kDistantPast;  // When the last one was first reported.
    TaskGroup tasks;
  };

  bool have_reads_failed(const PrimaryContact& contact, Term term);
  Task<> run_read_probe(ReadProbe& probe, GetRequest request);
  bool has_checkpointer_failed(const PrimaryContact& contact, const Root& root);
  Task<> send_liveness_request(LogSlot slot);

  Replica replica_;
  Duration timeout_;
  Duration first_contact_timeout_;
  uint64_t root_version_ = 0;
  uint64_t log_sequence_ = 0;
  TimePoint check_time_;
  TimePoint progress_time_;                // When the root or the log last advanced.
  TimePoint store_failure_time_;           // When this node last had not found the end of the log recently.
  std::optional<LogSlot> requested_slot_;  // Of the last liveness request.
  TimePoint answer_time_ = kNoDeadline;    // By when a healthy primary has answered it.
  WriteProber write_prober_;
  WriteProber upload_prober_;
  std::map<std::string, ReadProbe> read_probes_;  // By top-level directory.
  TaskGroup liveness_request_;
};

// True if the verified primary of `term` sends heartbeats, and reports no failure within the last `timeout`.
bool is_primary_healthy(const PrimaryContact& contact, Term term, Duration timeout);

}  // namespace fstore
