#include "engine/core/adoption_statistics.h"

namespace fstore {

void AdoptionStatistics::record_restart(size_t opened_handle_count) {
  const MutexLock lock(mutex_);
  ++figures_.restart_count;
  figures_.opened_handle_count += opened_handle_count;
}

void AdoptionStatistics::record_adoption(Duration lock_time, size_t replaced_handle_count, bool was_rebased) {
  lock_times_.record_duration(lock_time);
  const DurationFigures lock_times = lock_times_.get_figures();

  const MutexLock lock(mutex_);
  ++figures_.adoption_count;
  figures_.rebased_count += was_rebased ? 1 : 0;
  figures_.opened_handle_count += replaced_handle_count;
  figures_.replaced_handle_count += replaced_handle_count;
  figures_.lock_time_total = lock_times.total;
  figures_.lock_time_p99 = lock_times.p99;
  figures_.lock_time_max = lock_times.max;
}

AdoptionFigures AdoptionStatistics::get_figures() const {
  const MutexLock lock(mutex_);
  return figures_;
}

}  // namespace fstore
