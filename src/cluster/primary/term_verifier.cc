#include "cluster/primary/term_verifier.h"

#include <utility>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// These bound the rate of confirmations. An urgent probe starts one at once if none is in flight.
constexpr Duration kPeriodicSpacing = 50ms;
constexpr Duration kUrgentSpacing = 5ms;
constexpr size_t kMaxConcurrentConfirmationCount = 32;
constexpr size_t kMaxWaitingProbeCount = 4096;

}  // namespace

TermVerifier::TermVerifier(ErrorReporter& errors, LogAppender& appender, const LogWriter& writer, RowExpirer& expirer)
    : errors_(errors), appender_(appender), writer_(writer), expirer_(expirer) {
  tasks_.spawn(start_confirmations());
}

void TermVerifier::answer_probe(const Probe& probe, ReplyCallback send_reply) {
  if (waiting_.size() == kMaxWaitingProbeCount) waiting_.clear();  // Newer probes prove more.
  waiting_.push_back({get_positions(probe.send_time), std::move(send_reply)});
  has_urgent_probe_ |= probe.is_urgent;
  if (probe.overdue_deadline_ms != 0) expirer_.request_expiry(probe.overdue_deadline_ms);
  probe_arrived_.notify_all();
}

std::optional<PositionReply> TermVerifier::report_positions(const PositionRequest& request) const {
  const std::optional<uint64_t> nonce = appender_.find_generation_nonce();
  if (!nonce) return std::nullopt;
  const ProbeReply positions = get_positions(request.send_time);
  return PositionReply{request.send_time, positions.committed_position, positions.sent_position, *nonce,
                       positions.clock_ms};
}

ProbeReply TermVerifier::get_positions(uint64_t send_time) const {
  return {send_time, writer_.get_committed_position(),
          appender_.find_visible_position().value_or(writer_.get_sent_position()), expirer_.read_clock_ms()};
}

Task<> TermVerifier::start_confirmations() {
  for (TimePoint last_start_time = kDistantPast;;) {
    co_await confirmations_.wait_for_task_count(kMaxConcurrentConfirmationCount - 1);
    const Duration urgent_spacing = pending_count_ == 0 ? 0ms : kUrgentSpacing;
    const TimePoint due_time = last_start_time + (has_urgent_probe_ ? urgent_spacing : kPeriodicSpacing);
    if (waiting_.empty() || get_current_time() < due_time) {
      co_await probe_arrived_.wait(waiting_.empty() ? kNoDeadline : due_time);
      continue;
    }
    last_start_time = get_current_time();
    has_urgent_probe_ = false;
    confirmations_.spawn(verify_term(std::exchange(waiting_, {})));
  }
}

Task<> TermVerifier::verify_term(std::vector<WaitingProbe> probes) {
  ++pending_count_;
  const Result<bool> is_current = co_await appender_.confirm_term();
  if (--pending_count_ == 0 && is_current == true && has_urgent_probe_) probe_arrived_.notify_all();
  if (!is_current) co_return errors_.report_error("verifying the term", is_current.error());
  if (!*is_current) co_return record_rare_branch("deposed primary refused to certify freshness");
  for (WaitingProbe& probe : probes) probe.send_reply(probe.reply);
}

}  // namespace fstore
