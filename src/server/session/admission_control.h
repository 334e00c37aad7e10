// Refusal of reads that arrive faster than a reader thread's CPU can serve them. See journal/read-overload.md.
#pragma once

#include <algorithm>
#include <cstddef>

#include "runtime/base/bytes.h"
#include "runtime/base/event_loop.h"

namespace fstore {

// The work of one turn of a session, in bytes copied: about 0.2 ms, after which the thread serves its other sessions.
inline constexpr size_t kTurnBytes = 256 * kKiB;
// A session that cannot execute its requests stops receiving at this much input.
inline constexpr size_t kMaxBacklogBytes = 64 * kKiB;

// The work that one thread grants to each turn of an overloading session. It shrinks while the events of one poll take
// longer than kTargetDelay. All these sessions get the same, so the heaviest lose the largest part of their reads.
class TurnQuota {
 public:
  static constexpr Duration kTargetDelay = 25ms;

  void record_poll(const PollTimes& times);
  // True if the thread has had almost no idle time lately. Otherwise a backlog has some other cause than the CPU.
  [[nodiscard]] bool is_saturated() const { return busy_window_count_ >= kSaturatedWindowCount; }
  // For the turn that directly follows a receive, so that a backlog does not form unseen in the kernel's buffers, and
  // for a session that may be overloading, so that it is judged soon.
  [[nodiscard]] size_t get_short_turn_bytes() const { return std::max(work_bytes_, kMinShortTurnBytes); }
  // True if the rest of a turn that has done `work_bytes` is refused, starting with a request that has waited `delay`.
  // While polls are short, a request may wait for another turn instead.
  [[nodiscard]] bool is_exhausted(size_t work_bytes, Duration delay) const {
    return is_saturated() && work_bytes >= work_bytes_ && (work_bytes_ < kTurnBytes || delay > kTargetDelay);
  }

 private:
  static constexpr size_t kMinShortTurnBytes = 40 * kKiB;  // At least one RequestBatch.
  static constexpr size_t kSaturatedWindowCount = 2;       // A pause of the process lengthens only one.

  size_t work_bytes_ = kTurnBytes;
  TimePoint window_end_time_ = kDistantPast;
  Duration idle_time_{};  // In the current window.
  size_t busy_window_count_ = 0;
};

// Decides whether one session overloads its thread, from its backlog: the input that it could not execute at once.
// That needs two findings.
//
// The client sends without waiting for replies, so the backlog has grown in several steps. A client that bounds its
// outstanding requests has a constant backlog, however long it waits. A bulk pipeline reaches kMaxBacklogBytes in a
// step or two, and TCP then slows it down. A client that has fallen behind with its replies refills its window in
// steps, so the backlog must also exceed the window, which is estimated from the largest recent burst.
//
// And the backlog waits for the CPU and does not shrink, as it would after a pause or a slow page fetch.
class OverloadDetector {
 public:
  // The session had `input_bytes` and no backlog, and could not execute them all.
  void start_backlog(size_t input_bytes, TimePoint now);
  void record_arrival(size_t backlog_bytes, TimePoint now);
  // The client does not read its replies, which explains the backlog.
  void record_blocked_send(size_t backlog_bytes);
  // The session has waited for something other than the CPU.
  void record_wait() { baseline_time_ = kNoDeadline; }
  // The session has waited only for its turn. `delay` is the age of its oldest request.
  void record_turn(size_t backlog_bytes, Duration delay, TimePoint now);

  [[nodiscard]] bool is_open_loop() const { return step_count_ >= kOpenLoopStepCount; }
  // Refusals do not extend this state: a client that answers each one with a new request would never leave it.
  [[nodiscard]] bool is_overloading(TimePoint now) const { return now < overload_end_time_; }

 private:
  static constexpr size_t kOpenLoopStepCount = 4;

  void update_window(size_t backlog_bytes, TimePoint now);

  TimePoint overload_end_time_ = kDistantPast;
  size_t step_count_ = 0;
  TimePoint step_time_;
  size_t peak_bytes_ = 0;
  size_t window_bytes_ = 0;
  TimePoint window_expiry_time_ = kDistantPast;
  TimePoint baseline_time_ = kNoDeadline;  // Since when the session has waited only for the CPU.
  size_t baseline_bytes_ = 0;
};

}  // namespace fstore
