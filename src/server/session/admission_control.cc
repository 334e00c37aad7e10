#include "server/session/admission_control.h"

#include <algorithm>

namespace fstore {
namespace {

constexpr size_t kMinQuotaBytes = kKiB;
constexpr Duration kWindowDuration = 50ms;
constexpr Duration kMaxIdleTime = kWindowDuration / 20;
// A step is a new peak of the backlog, an eighth above the previous one and at least this much later.
constexpr Duration kStepInterval = 10ms;
constexpr Duration kOverloadDelay = 50ms;
constexpr Duration kOverloadDuration = 1s;
// A burst after a pause is no window, so an estimate expires unless the backlog keeps reaching half of it.
constexpr Duration kClientWindowLifetime = 10s;

}  // namespace

void TurnQuota::record_poll(const PollTimes& times) {
  idle_time_ += times.wait_duration;
  if (idle_time_ > kMaxIdleTime || times.end_time >= window_end_time_) {
    busy_window_count_ = idle_time_ > kMaxIdleTime ? 0 : busy_window_count_ + 1;
    window_end_time_ = times.end_time + kWindowDuration;
    idle_time_ = {};
  }
  const Duration duration = times.dispatch_duration;
  if (duration <= kTargetDelay) {
    work_bytes_ = std::min(kTurnBytes, work_bytes_ + work_bytes_ / 8);
    return;
  }
  const auto scaled_bytes = static_cast<size_t>(work_bytes_ * kTargetDelay / duration);
  work_bytes_ = std::max({kMinQuotaBytes, work_bytes_ / 4, scaled_bytes});
}

void OverloadDetector::start_backlog(size_t input_bytes, TimePoint now) {
  peak_bytes_ = baseline_bytes_ = std::min(input_bytes, kMaxBacklogBytes);
  step_time_ = baseline_time_ = now;
  step_count_ = 0;
  update_window(peak_bytes_, now);
  if (!is_overloading(now)) window_bytes_ = std::max(window_bytes_, peak_bytes_);
}

void OverloadDetector::update_window(size_t backlog_bytes, TimePoint now) {
  if (now >= window_expiry_time_) window_bytes_ = 0;
  if (backlog_bytes >= window_bytes_ / 2) window_expiry_time_ = now + kClientWindowLifetime;
}

void OverloadDetector::record_arrival(size_t backlog_bytes, TimePoint now) {
  backlog_bytes = std::min(backlog_bytes, kMaxBacklogBytes);
  update_window(backlog_bytes, now);
  if (backlog_bytes <= peak_bytes_ + peak_bytes_ / 8 || now - step_time_ < kStepInterval) return;
  peak_bytes_ = backlog_bytes;
  step_time_ = now;
  ++step_count_;
}

void OverloadDetector::record_blocked_send(size_t backlog_bytes) {
  peak_bytes_ = std::max(peak_bytes_, backlog_bytes);
  step_count_ = 0;
}

void OverloadDetector::record_turn(size_t backlog_bytes, Duration delay, TimePoint now) {
  backlog_bytes = std::min(backlog_bytes, kMaxBacklogBytes);
  if (baseline_time_ == kNoDeadline) {
    baseline_time_ = now;
    baseline_bytes_ = backlog_bytes;
  }
  const bool is_standing =
      now - baseline_time_ >= kOverloadDelay && backlog_bytes >= std::max<size_t>(baseline_bytes_, 1);
  const bool exceeds_window = backlog_bytes >= std::min(window_bytes_ + window_bytes_ / 2, kMaxBacklogBytes);
  if (!is_open_loop() || !is_standing || !exceeds_window || delay < kOverloadDelay) return;
  overload_end_time_ = now + kOverloadDuration;
  step_count_ = window_bytes_ = 0;
}

}  // namespace fstore
