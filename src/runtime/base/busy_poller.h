// Polling for events instead of sleeping, while events are frequent and the CPU is uncontended. A thread that sleeps
// between requests incurs an interrupt and a wakeup of its CPU with each, and can wake up behind another
// thread. See journal/reader-scheduling.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <optional>

#include "runtime/base/executor.h"
#include "runtime/base/scheduling.h"

namespace fstore {

inline constexpr Duration kDefaultBusyPollTime = 200us;
// Polling is suspended while the thread waits for a CPU for more than this share of the time.
inline constexpr int kDefaultToleratedDelayPercent = 3;

// Decides when one thread polls.
class PollingPolicy {
 public:
  explicit PollingPolicy(Duration poll_time, int tolerated_delay_percent = kDefaultToleratedDelayPercent)
      : poll_time_(poll_time), tolerated_delay_percent_(tolerated_delay_percent) {}

  // The thread has waited this long for events, polling or sleeping.
  void record_wait(Duration duration);
  // True if most recent waits were shorter than the poll time, and the CPU was not contended.
  [[nodiscard]] bool should_poll(TimePoint now) const;

  // Another thread has run between two polls. A brief turn, as the control thread takes for each batch of the log, is
  // no contention: it delays a request no more than a wakeup would.
  void record_interruption(Duration duration);

  // While the thread polls, it reports its total time on a run queue whenever needs_run_delay() is true.
  [[nodiscard]] bool needs_run_delay(TimePoint now) const;
  void record_run_delay(Duration total_delay, TimePoint now);

  [[nodiscard]] Duration get_poll_time() const { return poll_time_; }

 private:
  Duration poll_time_;
  int tolerated_delay_percent_;
  int short_wait_score_ = 0;
  std::optional<Duration> total_delay_;  // At sample_time_. Empty after a suspension.
  TimePoint sample_time_ = kDistantPast;
  Duration excess_delay_{};
  TimePoint resume_time_ = kDistantPast;
  Duration suspension_{};
};

// Constructed and used on one thread. It never polls if the kernel does not report that thread's run delay.
class BusyPoller {
 public:
  // The duration of polls that return no event is added to `polled_time`, which any thread may read.
  BusyPoller(Duration poll_time, std::atomic<Duration>& polled_time,
             int tolerated_delay_percent = kDefaultToleratedDelayPercent)
      : policy_(poll_time, tolerated_delay_percent), polled_time_(polled_time) {}

  // Calls `poll` without blocking until it returns a positive event count or the poll time is over, and then once with.
  int wait_for_events(absl::FunctionRef<int(bool may_block)> poll);

 private:
  bool should_poll(TimePoint now);

  PollingPolicy policy_;
  RunDelayReader run_delay_;
  std::atomic<Duration>& polled_time_;
};

}  // namespace fstore
