#include "runtime/base/busy_poller.h"

#include <sched.h>

#include <algorithm>

namespace fstore {
namespace {

// A short wait adds 1 to the score and a long one subtracts 2, so polling needs two short waits in three.
constexpr int kMaxScore = 32;
constexpr int kPollingScore = 16;
constexpr int kLongWaitPenalty = 2;

constexpr Duration kSampleInterval = 5ms;
// Polling is suspended once the thread has waited for a CPU for this much longer than is tolerated.
constexpr Duration kMaxExcessDelay = 4ms;
// It doubles each time that the contention returns within kMinSuspension.
constexpr Duration kMinSuspension = 250ms;
constexpr Duration kMaxSuspension = 8s;
// A longer poll was interrupted, and so is no CPU time of this thread.
constexpr Duration kMaxPollDuration = 10us;

}  // namespace

void PollingPolicy::record_wait(Duration duration) {
  short_wait_score_ = std::clamp(short_wait_score_ + (duration <= poll_time_ ? 1 : -kLongWaitPenalty), 0, kMaxScore);
}

bool PollingPolicy::should_poll(TimePoint now) const {
  return short_wait_score_ >= kPollingScore && now >= resume_time_;
}

void PollingPolicy::record_interruption(Duration duration) {
  if (duration <= kReaderSliceDuration) excess_delay_ -= duration;
}

bool PollingPolicy::needs_run_delay(TimePoint now) const { return now >= sample_time_ + kSampleInterval; }

void PollingPolicy::record_run_delay(Duration total_delay, TimePoint now) {
  if (total_delay_) {
    const Duration tolerated_delay = (now - sample_time_) / 100 * tolerated_delay_percent_;
    excess_delay_ = std::max(Duration::zero(), excess_delay_ + total_delay - *total_delay_ - tolerated_delay);
  }
  total_delay_ = total_delay;
  sample_time_ = now;
  if (excess_delay_ <= kMaxExcessDelay) return;
  suspension_ = now < resume_time_ + kMinSuspension ? std::min(2 * suspension_, kMaxSuspension) : kMinSuspension;
  resume_time_ = now + suspension_;
  total_delay_.reset();
  excess_delay_ = {};
}

int BusyPoller::wait_for_events(absl::FunctionRef<int(bool may_block)> poll) {
  const TimePoint start_time = BootClock::now();
  TimePoint now = start_time;
  int event_count = 0;
  if (should_poll(now)) {
    Duration polled_time{};
    while (now - start_time <= policy_.get_poll_time() && (event_count = poll(false)) <= 0) {
      sched_yield();  // A thread that is queued here runs now, and that counts as run delay.
      const TimePoint previous_time = std::exchange(now, BootClock::now());
      polled_time += std::min(now - previous_time, kMaxPollDuration);
      if (now - previous_time > kMaxPollDuration) policy_.record_interruption(now - previous_time);
    }
    polled_time_.store(polled_time_.load(std::memory_order_relaxed) + polled_time, std::memory_order_relaxed);
  }
  if (event_count <= 0) {
    event_count = poll(true);
    now = BootClock::now();
  }
  policy_.record_wait(now - start_time);
  return event_count;
}

bool BusyPoller::should_poll(TimePoint now) {
  if (!policy_.should_poll(now)) return false;
  if (!policy_.needs_run_delay(now)) return true;
  const std::optional<Duration> total_delay = run_delay_.read_total_delay();
  if (total_delay) policy_.record_run_delay(*total_delay, now);
  return total_delay && policy_.should_poll(now);
}

}  // namespace fstore
