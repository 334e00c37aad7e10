#include "server/session/open_loop_detector.h"

#include <algorithm>

namespace fstore {
namespace {

// A step is a new peak of the backlog, an eighth above the previous one and at least this much later.
constexpr Duration kStepInterval = 10ms;
// At a constant rate of growth, a step takes an eighth of the backlog's age. It is overdue after twice that, and at
// least kMinStepTimeout.
constexpr int kStepTimeoutDivisor = 4;
constexpr Duration kMinStepTimeout = 500ms;
// A burst after a pause is no window, so an estimate expires unless the backlog keeps reaching half of it.
constexpr Duration kClientWindowLifetime = 10s;

}  // namespace

void OpenLoopDetector::start_backlog(size_t input_bytes, TimePoint now) {
  peak_bytes_ = std::min(input_bytes, kMaxBacklogBytes);
  start_time_ = step_time_ = now;
  step_count_ = 0;
  update_window(peak_bytes_, now);
  window_bytes_ = std::max(window_bytes_, peak_bytes_);
}

void OpenLoopDetector::update_window(size_t backlog_bytes, TimePoint now) {
  if (now >= window_expiry_time_) window_bytes_ = 0;
  if (backlog_bytes >= window_bytes_ / 2) window_expiry_time_ = now + kClientWindowLifetime;
}

void OpenLoopDetector::record_arrival(size_t backlog_bytes, TimePoint now) {
  backlog_bytes = std::min(backlog_bytes, kMaxBacklogBytes);
  update_window(backlog_bytes, now);
  if (backlog_bytes > peak_bytes_ + peak_bytes_ / 8 && now - step_time_ >= kStepInterval) {
    peak_bytes_ = backlog_bytes;
    step_time_ = now;
    ++step_count_;
  }
  is_growing_ = now - step_time_ <= std::max(kMinStepTimeout, (step_time_ - start_time_) / kStepTimeoutDivisor);
}

void OpenLoopDetector::record_blocked_send(size_t backlog_bytes) {
  peak_bytes_ = std::max(peak_bytes_, backlog_bytes);
  step_count_ = 0;
}

}  // namespace fstore
