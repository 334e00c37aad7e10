#include "engine/core/adoption_statistics.h"

namespace fstore {

void AdoptionStatistics::record_restart(size_t opened_handle_count) {
  const MutexLock lock(mutex_);
  ++summary_.restart_count;
  summary_.opened_handle_count += opened_handle_count;
}

void AdoptionStatistics::record_adoption(Duration lock_time, size_t replaced_handle_count, bool was_rebased) {
  lock_times_.record_duration(lock_time);
  const DurationSummary lock_times = lock_times_.get_summary();

  const MutexLock lock(mutex_);
  ++summary_.adoption_count;
  summary_.rebased_count += was_rebased ? 1 : 0;
  summary_.opened_handle_count += replaced_handle_count;
  summary_.replaced_handle_count += replaced_handle_count;
  summary_.lock_time_total = lock_times.total;
  summary_.lock_time_p99 = lock_times.p99;
  summary_.lock_time_max = lock_times.max;
}

AdoptionSummary AdoptionStatistics::get_summary() const {
  const MutexLock lock(mutex_);
  return summary_;
}

}  // namespace fstore
