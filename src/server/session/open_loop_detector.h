#pragma once

#include <cstddef>

#include "runtime/base/bytes.h"
#include "runtime/base/executor.h"

namespace fstore {

// A session that cannot execute its requests stops receiving at this much input.
inline constexpr size_t kMaxBacklogBytes = 64 * kKiB;

// Decides whether a client sends without waiting for replies, from its backlog: the input that its session could not
// execute at once.
//
// Such a backlog grows in several steps. A client that bounds its outstanding requests has a constant backlog, however
// long it waits. A bulk pipeline reaches kMaxBacklogBytes in a step or two, and TCP then slows it down. A client that
// has fallen behind with its replies refills its window in steps, so the backlog must also exceed the window, which is
// estimated from the largest recent burst. A window that fills gradually shows only when the steps end below
// kMaxBacklogBytes.
class OpenLoopDetector {
 public:
  // The session had `input_bytes` and no backlog, and could not execute them all.
  void start_backlog(size_t input_bytes, TimePoint now);
  void record_arrival(size_t backlog_bytes, TimePoint now);
  // The client does not read its replies, which explains the backlog.
  void record_blocked_send(size_t backlog_bytes);
  // A new finding needs new steps. Bursts during overload say nothing about a window.
  void forget_history(size_t backlog_bytes) {
    peak_bytes_ = backlog_bytes;
    step_count_ = window_bytes_ = 0;
  }

  [[nodiscard]] bool is_open_loop() const {
    return step_count_ >= kOpenLoopStepCount && ((is_growing_ && peak_bytes_ >= window_bytes_ + window_bytes_ / 2) ||
                                                 peak_bytes_ >= kMaxBacklogBytes / 9 * 8);
  }

 private:
  static constexpr size_t kOpenLoopStepCount = 4;

  void update_window(size_t backlog_bytes, TimePoint now);

  size_t step_count_ = 0;
  TimePoint start_time_;  // Of the backlog.
  TimePoint step_time_;
  bool is_growing_ = false;  // The next step is not overdue.
  size_t peak_bytes_ = 0;
  size_t window_bytes_ = 0;
  TimePoint window_expiry_time_ = kDistantPast;
};

}  // namespace fstore
