#pragma once

#include <algorithm>
#include <atomic>

#include "runtime/base/executor.h"

namespace fstore {

// What other threads can observe of an event loop: how long it has waited for events, and how long its ready events
// have waited for it. It occupies its own cache line.
class alignas(64) LoopActivity {
 public:
  // The loop calls the first before a poll that may block, and the second after every poll.
  void start_wait(TimePoint now) { state_.store(-now.time_since_epoch(), std::memory_order_relaxed); }
  void end_wait(TimePoint now, Duration duration) {
    state_.store(now.time_since_epoch(), std::memory_order_relaxed);
    wait_time_.store(wait_time_.load(std::memory_order_relaxed) + duration, std::memory_order_relaxed);
  }

  // The total, with the current wait. A call that overlaps the end of a wait may omit that one.
  [[nodiscard]] Duration get_wait_time(TimePoint now) const {
    const Duration wait_time = wait_time_.load(std::memory_order_relaxed);
    const Duration state = state_.load(std::memory_order_relaxed);
    return state < 0s ? wait_time + std::max<Duration>(now.time_since_epoch() + state, 0s) : wait_time;
  }

  // For how long the loop has had work without polling. A thread that was woken but has no CPU still appears to wait,
  // so `has_events` is called for a wait of over `min_wait_time`. If it returns true, the delay counts from now.
  template <typename Predicate>
  Duration measure_delay(TimePoint now, Duration min_wait_time, const Predicate& has_events) {
    Duration state = state_.load(std::memory_order_relaxed);
    if (state > 0s) return now.time_since_epoch() - state;
    if (now.time_since_epoch() + state > min_wait_time && has_events()) {
      state_.compare_exchange_strong(state, now.time_since_epoch(), std::memory_order_relaxed);
    }
    return {};
  }

 private:
  // The time since which the loop has had work, or the negated time since which it waits. 0 before its first poll.
  std::atomic<Duration> state_{};
  std::atomic<Duration> wait_time_{};
};

}  // namespace fstore
