#pragma once

#include <algorithm>
#include <atomic>

#include "cluster/replication/messages.h"
#include "engine/core/snapshot.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace fstore {

inline constexpr Duration kProbeInterval = 100ms;

// Decides when a node proves its freshness: periodically, and at once when a read is waiting.
class FreshnessSchedule {
 public:
  // Thread-safe. Asks for a proof that starts at `time` or later.
  void request_proof(TimePoint time);

  // Resumes when the proof after the one started at `previous_time` is due. Returns true if a read is waiting for it.
  Task<bool> wait_until_due(TimePoint previous_time, Duration interval = kProbeInterval);
  // Calls `send_probe` whenever a proof is due, without waiting for replies.
  Task<> send_probes(absl::AnyInvocable<void(const Probe&)> send_probe);

  // When GETs last found the end of the log, unless the last listing has failed. That proves no freshness, but does not
  // depend on how long a listing takes.
  [[nodiscard]] TimePoint get_poll_time() const { return poll_time_; }
  void record_poll(TimePoint time) { poll_time_ = std::max(poll_time_, time); }
  void clear_poll_time() { poll_time_ = kDistantPast; }

  // These four are thread-safe. A verified primary has confirmed its term after get_confirmation_time().
  [[nodiscard]] TimePoint get_confirmation_time() const { return confirmation_time_; }
  void record_confirmation(TimePoint time);
  // True if a verified node has reported a term after `term`, later than `time`.
  [[nodiscard]] bool has_reported_successor(Term term, TimePoint time) const {
    return reported_term_ > term && report_time_.load() > time;
  }
  void record_successor_report(Term term) {
    reported_term_ = term;
    report_time_ = get_current_time();
  }

 private:
  std::atomic<TimePoint> confirmation_time_ = kDistantPast;
  std::atomic<Term> reported_term_ = 0;
  std::atomic<TimePoint> report_time_ = kDistantPast;
  TimePoint poll_time_ = kDistantPast;
  std::atomic<Duration> confirmation_duration_ = kProbeInterval;  // Of the last one.
  std::atomic<TimePoint> requested_time_ = kDistantPast;
  Signal requested_;
};

// Convert Probe::send_time.
inline uint64_t to_probe_time(TimePoint time) { return static_cast<uint64_t>(time.time_since_epoch().count()); }
inline TimePoint from_probe_time(uint64_t send_time) { return TimePoint(Duration(send_time)); }

// `reply` answers a probe of this node.
Freshness get_freshness(const ProbeReply& reply);

}  // namespace fstore
