#include "cluster/primary/term_verifier.h"

#include <utility>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// These bound the GET rate. An urgent probe starts a read at once if none is in flight.
constexpr Duration kPeriodicReadSpacing = 50ms;
constexpr Duration kUrgentReadSpacing = 5ms;
constexpr size_t kMaxConcurrentReadCount = 32;
constexpr size_t kMaxWaitingProbeCount = 4096;

}  // namespace

TermVerifier::TermVerifier(const Replica& replica, Term term, const LogWriter& writer)
    : replica_(replica), term_(term), writer_(writer) {
  tasks_.spawn(start_reads());
}

void TermVerifier::answer_probe(const Probe& probe, ReplyCallback send_reply) {
  if (waiting_.size() == kMaxWaitingProbeCount) waiting_.clear();  // Newer probes prove more.
  waiting_.push_back(
      {{probe.send_time, writer_.get_committed_position(), writer_.get_sent_position()}, std::move(send_reply)});
  has_urgent_probe_ |= probe.is_urgent;
  probe_arrived_.notify_all();
}

Task<> TermVerifier::start_reads() {
  for (TimePoint last_read_time = kDistantPast;;) {
    co_await reads_.wait_for_task_count(kMaxConcurrentReadCount - 1);
    const Duration urgent_spacing = reads_.get_task_count() == 0 ? 0ms : kUrgentReadSpacing;
    const TimePoint due_time = last_read_time + (has_urgent_probe_ ? urgent_spacing : kPeriodicReadSpacing);
    if (waiting_.empty() || get_current_time() < due_time) {
      co_await probe_arrived_.wait(waiting_.empty() ? kNoDeadline : due_time);
      continue;
    }
    last_read_time = get_current_time();
    has_urgent_probe_ = false;
    reads_.spawn(verify_term(std::exchange(waiting_, {})));
  }
}

Task<> TermVerifier::verify_term(std::vector<WaitingProbe> probes) {
  const Result<StoredRoot> stored = co_await replica_.roots.read_root();
  if (!stored) co_return replica_.errors.report_error("verifying the term", stored.error());
  if (stored->root.term != term_) co_return record_rare_branch("deposed primary refused to certify freshness");
  for (WaitingProbe& probe : probes) probe.send_reply(probe.reply);
}

}  // namespace fstore
