// Decides when a reader thread refuses reads, and whose. See journal/admission.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "runtime/base/request_context.h"

namespace fstore {

// Only open-loop sessions, which send without waiting for replies, take part. Others slow down by themselves.
//
// The thread is overloaded once they have waited long and its backlog does not shrink, whatever that waits for. Their
// reads are then sheddable: every FairQueue refuses them instead of keeping them. A read that has reached such a queue
// has had much of its CPU time, so the CPU's excess is refused here, before it starts. All tenants may do the same
// amount of work, times their weights. That amount, the virtual time, rises only while the CPU is not congested.
class LoadShedder {
 public:
  explicit LoadShedder(TimePoint start_time) : start_time_(start_time) {}

  // The unfinished work of the thread, as the size of its requests.
  void replace_backlog_bytes(size_t old_bytes, size_t new_bytes) { backlog_bytes_ += new_bytes - old_bytes; }
  // An open-loop session has had a turn. `delay` is the age of its oldest request, of which it has too many to receive
  // more if `is_full`.
  void record_backlog(Duration delay, bool is_full, TimePoint now);
  [[nodiscard]] bool is_overloaded(TimePoint now) const { return now < overload_end_time_; }
  // Overload lasts while a significant fraction of the sheddable reads is refused.
  void record_refusal(TimePoint arrival_time);

  // These are for sheddable reads.
  [[nodiscard]] bool try_admit_read(TenantId tenant, bool is_congested);
  void record_work(TenantId tenant, float weight, size_t work_bytes);

 private:
  void start_overload_interval(TimePoint now);

  const TimePoint start_time_;
  TimePoint overload_end_time_ = kDistantPast;
  size_t refusal_count_ = 0;  // Since the overload was last extended, like the next.
  size_t served_count_ = 0;
  size_t backlog_bytes_ = 0;
  size_t baseline_bytes_ = 0;
  TimePoint baseline_time_;
  Duration max_delay_{};                  // Since baseline_time_.
  TimePoint standing_time_;               // Since when the backlog has stood.
  TimePoint report_time_ = kDistantPast;  // Of the last standing backlog.

  double virtual_time_ = 0;
  // When each tenant will have earned the work that it has had, in virtual time.
  boost::unordered_flat_map<TenantId, double> tags_;
  // Those that have reached their share, in a period of the virtual time.
  boost::unordered_flat_set<TenantId> limited_tenants_;
  size_t previous_limited_count_ = 0;
  double count_end_time_ = 0;
};

}  // namespace fstore
