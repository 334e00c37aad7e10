#include "engine/core/duration_statistics.h"

#include <algorithm>
#include <vector>

namespace fstore {
namespace {
constexpr size_t kRecentDurationCount = 1024;
}  // namespace

void DurationStatistics::record_duration(Duration duration) {
  if (recent_durations_.size() == kRecentDurationCount) recent_durations_.pop_front();
  recent_durations_.push_back(duration);
  std::vector<Duration> durations(recent_durations_.begin(), recent_durations_.end());
  const auto p99 = durations.end() - 1 - static_cast<ptrdiff_t>(durations.size() / 100);
  std::ranges::nth_element(durations, p99);

  const MutexLock lock(mutex_);
  summary_ = {summary_.count + 1, summary_.total + duration, duration, *p99, std::max(summary_.max, duration),
              summary_.histogram};
  summary_.histogram.add_duration(duration);
}

DurationSummary DurationStatistics::get_summary() const {
  const MutexLock lock(mutex_);
  return summary_;
}

}  // namespace fstore
