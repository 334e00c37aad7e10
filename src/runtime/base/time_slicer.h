#pragma once

#include <atomic>
#include <csignal>
#include <cstddef>
#include <ctime>

#include "runtime/base/executor.h"

namespace fstore {

// Makes one thread yield its CPU after each kSliceDuration of work, also inside calls that cannot be divided,
// such as a password hash. Otherwise a reader that is queued behind it waits for the next scheduler
// tick, which is up to 4 ms away. A timer sends SIGURG, whose handler yields. See journal/reader-scheduling.md.
//
// Beside a thread that never sleeps, it gets about one slice per tick.
//
// It is constructed, used and destroyed on that thread. Between start() and stop(), the system calls that SA_RESTART
// does not cover can fail with EINTR.
class TimeSlicer {
 public:
  static constexpr Duration kSliceDuration = 300us;

  TimeSlicer();
  ~TimeSlicer();
  TimeSlicer(const TimeSlicer&) = delete;
  TimeSlicer& operator=(const TimeSlicer&) = delete;

  // Starts a new slice.
  void start();
  // Called when the thread becomes idle.
  void stop();
  [[nodiscard]] size_t get_yield_count() const { return yield_count_; }

 private:
  static void handle_signal(int signal_number);
  void set_timer(Duration duration);

  std::atomic<size_t> yield_count_ = 0;
  std::atomic<bool> is_started_ = false;
  timer_t timer_{};
};

}  // namespace fstore
