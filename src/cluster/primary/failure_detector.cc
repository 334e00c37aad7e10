#include "cluster/primary/failure_detector.h"

#include <algorithm>
#include <utility>

#include "cluster/primary/liveness.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {
constexpr int kStoreTimeoutFactor = 3;
// A process that refuses this node, or cannot be verified, postpones a takeover for this many timeouts. The wait is
// finite because it may belong to another database.
constexpr int kUnverifiedFactor = 30;
// Writes go on meanwhile, so this is long, but shorter than the time in which the shop workload fills the overlay.
constexpr int kUploadStallFactor = 10;
constexpr int kReadProbesPerTimeout = 4;
constexpr Term kMaxUploadStallDoublingCount = 5;
}  // namespace

FailureDetector::FailureDetector(const Replica& replica, Duration timeout, Duration first_contact_timeout,
                                 uint64_t random_seed)
    : replica_(replica),
      timeout_(timeout),
      first_contact_timeout_(first_contact_timeout),
      check_time_(get_current_time()),
      progress_time_(check_time_),
      store_failure_time_(check_time_),
      write_prober_(replica, timeout, random_seed),
      upload_prober_(replica, timeout, ~random_seed) {}

bool FailureDetector::has_primary_failed(const PrimaryContact& contact) {
  const TimePoint now = get_current_time();
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
  if (!snapshot) return false;

  // Missing heartbeats prove nothing about a period in which this process was not running.
  const bool was_paused = now - std::exchange(check_time_, now) > kCheckInterval + timeout_ / 2;
  const uint64_t sequence = snapshot->point.next_slot.sequence;
  if (was_paused || root->version != root_version_ || sequence != log_sequence_) progress_time_ = now;
  root_version_ = root->version;
  log_sequence_ = sequence;
  const TimePoint proof_time = std::max(snapshot->freshness.servable.time, replica_.freshness.get_poll_time());
  if (was_paused || now - proof_time > timeout_) store_failure_time_ = now;

  // A restarted primary sends heartbeats for the next term even while it cannot claim that term.
  const bool has_received_heartbeat =
      contact.heartbeat.term == root->term && contact.heartbeat_time != kDistantPast &&
      contact.heartbeat_time - std::max(progress_time_, contact.confirmed_heartbeat_time) <
          kUnverifiedFactor * timeout_;
  const TimePoint activity_time =
      has_received_heartbeat ? std::max(progress_time_, contact.heartbeat_time) : progress_time_;
  const Duration timeout = has_received_heartbeat ? timeout_ : first_contact_timeout_;
  // A primary that refuses this node is running, and would be refused in turn and take over again.
  if (now - contact.refusal_time < timeout_ && now - activity_time < kUnverifiedFactor * timeout_) return false;
  if (const LogSlot slot{root->term, sequence};
      now - activity_time >= timeout - 2 * timeout_ / 3 && std::exchange(requested_slot_, slot) != slot) {
    liveness_request_.cancel_all();
    liveness_request_.spawn(send_liveness_request(slot));
  } else if (now - activity_time < timeout_ / 3) {
    requested_slot_.reset();
  }
  // The proof shows that this node is caught up, and that the log did not advance.
  if (now - activity_time >= timeout) return proof_time >= std::max(activity_time + timeout / 2, answer_time_);

  if (!has_received_heartbeat) return false;
  if (has_checkpointer_failed(contact, *root) || have_reads_failed(contact, root->term)) return true;
  const Heartbeat& heartbeat = contact.heartbeat;
  const Duration pending_write_age = std::chrono::milliseconds(heartbeat.pending_write_ms);
  if (pending_write_age >= timeout_)
    write_prober_.start_probe(WriteProber::Target::kLog, heartbeat.pending_write_bytes);

  const Duration store_timeout = kStoreTimeoutFactor * timeout_;
  if (now - store_failure_time_ < store_timeout) return false;
  if (std::chrono::milliseconds(heartbeat.root_read_age_ms) >= store_timeout) {
    record_rare_branch("takeover from a primary that lost the store");
    return true;
  }
  if (now - progress_time_ < store_timeout) return false;
  // The probes start one timeout later than the write.
  if (pending_write_age < store_timeout || write_prober_.get_success_duration() < store_timeout - timeout_)
    return false;
  if (pending_write_age < kStoreTimeoutFactor * write_prober_.estimate_write_duration(heartbeat.pending_write_bytes))
    return false;
  record_rare_branch("takeover from a primary that cannot write");
  return true;
}

Task<> FailureDetector::send_liveness_request(LogSlot slot) {
  const TimePoint start_time = get_current_time();
  answer_time_ = kNoDeadline;
  co_await request_liveness(replica_.store, slot);
  // The answer takes a GET and a PUT. A longer request has met an outage.
  answer_time_ = get_current_time() + 2 * std::min(get_current_time() - start_time, timeout_) + timeout_ / 2;
}

bool FailureDetector::have_reads_failed(const PrimaryContact& contact, Term term) {
  const TimePoint now = get_current_time();
  for (const auto& [directory, report] : contact.read_failures) {
    if (report.term != term || now - report.report_time > 3 * kHeartbeatInterval) continue;
    const ReadFailure& failure = report.failure;
    ReadProbe& probe = read_probes_[directory];
    // A primary that reads nothing between two outages of the store reports them as one failure.
    // The time of a failure is the start of its attempt, which may have hung until it was reported.
    if (failure.last_time - kHeartbeatInterval > probe.last_reported_time) {
      if (failure.last_time - kStoreTimeoutFactor * timeout_ >= probe.attempt_end_time)
        probe.first_reported_time = failure.last_time;
      probe.last_reported_time = failure.last_time;
      probe.attempt_end_time = report.report_time;
    }
    // An object that nobody can read is probed only while the primary still tries.
    if (probe.tasks.get_task_count() == 0 && failure.last_time > probe.failure_time) {
      probe.tasks.spawn(run_read_probe(probe, {failure.key, failure.range, Priority::kControl}));
    }
    // Failures from before the probes may be those of an outage that has ended.
    if (now - probe.last_success_time < 2 * timeout_ &&
        failure.last_time - std::max({failure.first_time, probe.first_reported_time, probe.first_success_time}) >=
            kStoreTimeoutFactor * timeout_) {
      record_rare_branch("takeover from a primary that cannot read one directory");
      return true;
    }
  }
  return false;
}

Task<> FailureDetector::run_read_probe(ReadProbe& probe, GetRequest request) {
  const TimePoint start_time = get_current_time();
  const Result<StoredObject> object = co_await replica_.store.get_object(std::move(request));
  const TimePoint now = get_current_time();
  if ((object || object.error().code == ErrorCode::kNotFound) && now - start_time < timeout_) {
    if (now - probe.last_success_time >= 2 * timeout_) probe.first_success_time = now;
    probe.last_success_time = now;
  } else {
    probe.last_success_time = kDistantPast;
    probe.failure_time = start_time;
  }
  co_await sleep_for(timeout_ / kReadProbesPerTimeout);
}

bool FailureDetector::has_checkpointer_failed(const PrimaryContact& contact, const Root& root) {
  const StalledUpload& upload = contact.stalled_upload;
  if (upload.term != root.term || get_current_time() - contact.stalled_upload_time > 3 * kHeartbeatInterval)
    return false;
  // Where probes succeed and checkpoints do not, each successor gets twice as long as its predecessor.
  const Term failed_term_count = root.term - (root.checkpoint_terms.empty() ? 1 : root.checkpoint_terms.back());
  const Duration probing_period = kUploadStallFactor * timeout_ / 2;
  const Duration max_stall = 2 * probing_period * (1 << std::min(failed_term_count, kMaxUploadStallDoublingCount));
  const Duration stall = std::chrono::milliseconds(upload.duration_ms);
  if (stall < max_stall - probing_period) return false;
  upload_prober_.start_probe(upload.is_pack ? WriteProber::Target::kPack : WriteProber::Target::kManifest,
                             upload.byte_count);
  if (stall < max_stall || upload_prober_.get_success_duration() < probing_period) return false;
  record_rare_branch("takeover from a primary that cannot write checkpoints");
  return true;
}

bool is_primary_healthy(const PrimaryContact& contact, Term term, Duration timeout) {
  const TimePoint now = get_current_time();
  const Heartbeat& heartbeat = contact.heartbeat;
  const auto is_recent = [&](const auto& entry) { return entry.second.report_time > now - timeout; };
  return contact.is_connected && heartbeat.term == term &&
         contact.confirmed_heartbeat_time > now - std::min<Duration>(timeout, 3 * kHeartbeatInterval) &&
         std::chrono::milliseconds(heartbeat.root_read_age_ms) < timeout &&
         std::chrono::milliseconds(heartbeat.pending_write_ms) < timeout &&
         contact.stalled_upload_time <= now - timeout && std::ranges::none_of(contact.read_failures, is_recent);
}

}  // namespace fstore
