#include "cluster/primary/primary.h"

#include <algorithm>

#include "cluster/primary/lease_expiry.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {
constexpr Duration kCutPollInterval = 10ms;
// A starting node reads this many in under 30 s with the latency of S3.
constexpr uint64_t kMaxTailSegmentCount = 40'000;
// A cut comes early when the active memtable takes this fraction of the overlay limit.
constexpr size_t kEarlyCutDivisor = 4;
// The same for the estimate that the shares of the overlay count, which can be far higher.
constexpr size_t kEstimatedEarlyCutDivisor = 2;

}  // namespace

Primary::Primary(const Replica& replica, Log& log, const PrimaryOptions& options, const Leadership& leadership,
                 LogPublisher& publisher, TenantRegistry& tenants, FairSemaphore& log_capacity,
                 Executor& checkpoint_executor, const CheckpointWorkers& workers, uint64_t random_seed)
    : replica_(replica),
      options_(options),
      term_(leadership.root.root.term),
      publisher_(publisher),
      checkpoint_executor_(checkpoint_executor),
      appender_(log.open_appender(leadership.log_end, make_appender_callbacks())),
      writer_(*appender_, leadership.log_end.position,
              {[this](const Segment& segment) { commit_segment(segment); }, [this] { deposed_.notify_all(); },
               [this](std::shared_ptr<const Segment> segment) { return prepare_commit(std::move(segment)); },
               [this] { sequencer_.reply_to_committed_writes(); }}),
      feedback_(std::make_shared<CheckpointFeedback>(tenants)),
      sequencer_(replica, writer_, *feedback_, tenants, log_capacity,
                 {options.write_timeout, options.overlay_limit_bytes, options.checkpoint}),
      full_store_gate_(replica, options.checkpoint),
      expirer_(replica, sequencer_, writer_,
               [this] {
                 return !is_suspended_ && get_current_time() >= expiry_resume_time_ && !is_store_full() &&
                        !is_log_tail_full();
               }),
      verifier_(replica.errors, *appender_, writer_, expirer_),
      checkpointer_(std::make_unique<Checkpointer>(
          CheckpointContext{replica.store, replica.errors, replica.roots, replica.fetcher, replica.engine, workers},
          options.checkpoint, leadership.root, random_seed, feedback_)) {
  writer_.set_gap_length(leadership.root.root.choose_term_gap_length(leadership.log_end.position, get_wall_time_ms()));
  feedback_->stored_cuts.skip_cuts(replica_.engine.get_snapshot()->batch_cut_sequence);
  publisher_.start_term(writer_, verifier_);
  // The first segment marks the start of the term even if the store loses or overwrites the seal.
  if (!leadership.predecessor_address.empty()) writer_.advance_log();
  checkpoint_executor_.post([checkpointer = checkpointer_.get()] { checkpointer->start(); });
  tasks_.spawn(watch_term());
  tasks_.spawn(replica_.roots.repair_damaged_roots());
  tasks_.spawn(schedule_cuts());
  tasks_.spawn(expire_leases(replica_, sequencer_));
  tasks_.spawn(publish_ending_leases(replica_, term_, sequencer_, feedback_->ending_leases));
  tasks_.spawn(replica_.freshness.send_probes([this](const Probe& probe) {
    const uint64_t deadline_ms = replica_.engine.get_expiry_clock().take_requested_deadline_ms();
    verifier_.answer_probe({probe.send_time, probe.is_urgent, deadline_ms}, [this](const ProbeReply& reply) {
      replica_.freshness.record_confirmation(from_probe_time(reply.send_time));
      certify_freshness(replica_, reply);
    });
  }));
}

AppenderCallbacks Primary::make_appender_callbacks() {
  return {[this](Duration duration) { publisher_.record_log_write(duration); },
          [this](bool needs_batch) { writer_.resume_batches(needs_batch); },
          [this](uint64_t sequence, BatchCursor cursor) { feedback_->stored_cuts.add_cut(sequence, cursor); },
          [this](uint64_t sequence, Position position) {
            feedback_->stored_cuts.mark_stored(sequence);
            publisher_.record_stored_sequence(sequence);
            replica_.engine.note_stored_position(position);
          }};
}

void Primary::submit_purge_request(PurgeRequest request, Promise<PurgeReply> reply) {
  if (request.step == PurgeStep::kExpire) return expirer_.submit_purge_request(request, std::move(reply));
  checkpoint_executor_.post(
      [checkpointer = checkpointer_.get(), request = std::move(request), reply = std::move(reply)]() mutable {
        checkpointer->submit_purge_request(std::move(request), std::move(reply));
      });
}

bool Primary::is_log_tail_full() const {
  return replica_.engine.get_snapshot()->point.next_slot.sequence >=
         replica_.roots.get_newest_root()->get_log_floor() + kMaxTailSegmentCount;
}

Task<> Primary::decide_writes_in_flight() {
  if (!sequencer_.has_unanswered_writes()) co_return;
  const TimePoint deadline = get_current_time() + options_.write_timeout;
  TaskGroup tasks;
  Future<std::optional<uint64_t>> batch_count =
      tasks.spawn(appender_->find_final_batch_count(writer_.get_committed_batch_count()));
  co_await batch_count.wait_until_ready(deadline);
  const std::optional<uint64_t> final_count = batch_count.is_ready() ? batch_count.take_value() : std::nullopt;
  if (!final_count) co_return;
  record_rare_branch("writes in flight decided by the seal");
  final_batch_count_ = *final_count;
  while (writer_.get_committed_batch_count() < final_batch_count_ && get_current_time() < deadline) {
    co_await sleep_for(kCutPollInterval);
  }
}

std::vector<ClientWrite> Primary::step_down() {
  is_suspended_ = true;
  std::vector<ClientWrite> writes = sequencer_.abort_writes(final_batch_count_);
  checkpoint_executor_.post([checkpointer = std::move(checkpointer_)]() mutable { checkpointer.reset(); });
  return writes;
}

Task<> Primary::prepare_commit(std::shared_ptr<const Segment> segment) {
  publisher_.publish_segment(*segment);
  co_await stage_segment(replica_, segment, sequencer_.find_batch_names());
}

void Primary::commit_segment(const Segment& segment) {
  last_commit_time_ = get_current_time();
  const std::shared_ptr<const Leases> old_leases = replica_.engine.get_leases();
  FSTORE_CHECK(apply_segment(replica_, segment));
  if (const std::shared_ptr<const Leases> leases = replica_.engine.get_leases(); leases != old_leases) {
    feedback_->ending_leases.add_committed_ends(*old_leases, *leases, segment.get_end_position(),
                                                replica_.engine.get_stored_position());
  }
  sequencer_.reply_to_committed_writes();
}

// One cut is outstanding at a time, so a slow checkpointer makes checkpoints larger instead of piling up memtables.
Task<> Primary::schedule_cuts() {
  const Duration interval = options_.checkpoint.interval;
  TimePoint due_time = get_current_time() + interval;
  for (uint64_t cut_bytes = 0;; co_await sleep_for(std::min(kCutPollInterval, interval))) {
    full_store_gate_.update_state(feedback_->reclamation_time);
    // Each follower holds all log after the newest checkpoint too.
    const size_t overlay_limit_bytes = std::min(options_.overlay_limit_bytes, publisher_.get_max_overlay_bytes());
    sequencer_.set_overlay_limit(overlay_limit_bytes);
    const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
    const LogPoint& last_cut =
        snapshot->memtables.size() > 1 ? snapshot->memtables[1]->get_end() : snapshot->checkpoint.point;
    const TimePoint now = get_current_time();
    // Until a term has a checkpoint, every cold start reads the seals before it, one after the other.
    const bool is_term_uncut = last_cut.next_slot.term < term_;
    const bool is_busy = writer_.has_uncommitted_cut() ||
                         (last_cut.next_slot.sequence > replica_.roots.get_newest_root()->get_log_floor() &&
                          !feedback_->stored_cuts.is_skipped(last_cut.next_slot.sequence));
    const bool is_idle = writer_.get_appended_position() == last_cut.position &&
                         snapshot->get_end_sequence() == last_cut.next_slot.sequence;
    if (is_busy || (is_idle && !is_term_uncut)) continue;
    // An export waits for a checkpoint that has its lease, which reserved a block of table ids.
    const bool has_new_lease =
        snapshot->point.next_table_id / kImportTableCount > last_cut.next_table_id / kImportTableCount;
    if (now >= due_time || has_new_lease ||
        snapshot->point.next_slot.sequence >= last_cut.next_slot.sequence + kMaxTailSegmentCount / kEarlyCutDivisor ||
        sequencer_.get_sequenced_bytes() - cut_bytes >= overlay_limit_bytes / kEstimatedEarlyCutDivisor ||
        snapshot->memtables.front()->get_byte_count() >= overlay_limit_bytes / kEarlyCutDivisor) {
      writer_.request_cut();
      cut_bytes = sequencer_.get_sequenced_bytes();
      const bool is_on_schedule = now >= due_time && now < due_time + interval / 2;
      due_time = (is_on_schedule ? due_time : now) + interval;
    }
  }
}

Task<> Primary::watch_term() {
  for (Signal& changed = replica_.roots.get_change_signal();;) {
    const uint64_t generation = changed.get_generation();
    if (replica_.roots.get_newest_root()->term != term_) co_return deposed_.notify_all();
    co_await changed.wait_for_change(generation);
  }
}

}  // namespace fstore
