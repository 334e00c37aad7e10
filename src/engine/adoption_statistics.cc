#include "engine/adoption_statistics.h"

#include <algorithm>
#include <vector>

namespace fstore {
namespace {
constexpr size_t kRecentAdoptionCount = 1024;
}  // namespace

void AdoptionStatistics::record_restart(size_t opened_handle_count) {
  const std::lock_guard lock(mutex_);
  ++figures_.restart_count;
  figures_.opened_handle_count += opened_handle_count;
}

void AdoptionStatistics::record_adoption(Duration lock_time, size_t replaced_handle_count, bool was_rebased) {
  if (recent_lock_times_.size() == kRecentAdoptionCount) recent_lock_times_.pop_front();
  recent_lock_times_.push_back(lock_time);
  std::vector<Duration> times(recent_lock_times_.begin(), recent_lock_times_.end());
  const auto p99 = times.end() - 1 - static_cast<ptrdiff_t>(times.size() / 100);
  std::ranges::nth_element(times, p99);

  const std::lock_guard lock(mutex_);
  ++figures_.adoption_count;
  figures_.rebased_count += was_rebased ? 1 : 0;
  figures_.opened_handle_count += replaced_handle_count;
  figures_.replaced_handle_count += replaced_handle_count;
  figures_.lock_time_total += lock_time;
  figures_.lock_time_p99 = *p99;
  figures_.lock_time_max = std::max(figures_.lock_time_max, lock_time);
}

AdoptionFigures AdoptionStatistics::get_figures() const {
  const std::lock_guard lock(mutex_);
  return figures_;
}

}  // namespace fstore
