#include "storage/object_store/date_tracker.h"

#include <algorithm>

namespace fstore {
namespace {

using std::chrono::milliseconds;

// A store may take `Date` from a coarse clock, or from any of several machines.
constexpr int64_t kDateMarginMs = 100;

int64_t round_down_ms(TimePoint time) { return std::chrono::floor<milliseconds>(time.time_since_epoch()).count(); }
int64_t round_up_ms(TimePoint time) { return std::chrono::ceil<milliseconds>(time.time_since_epoch()).count(); }

uint64_t add_offset(TimePoint time, int64_t offset_ms) { return std::max<int64_t>(round_down_ms(time) + offset_ms, 0); }

}  // namespace

void DateTracker::record_date(uint64_t date_ms, TimePoint request_time, TimePoint response_time) {
  const int64_t min_ms = static_cast<int64_t>(date_ms) - round_up_ms(response_time) - kDateMarginMs;
  const int64_t exact_max_ms = static_cast<int64_t>(date_ms + kStoreTimeResolutionMs) - round_down_ms(request_time);
  const int64_t max_ms = exact_max_ms + kDateMarginMs;
  const MutexLock lock(mutex_);
  const Offsets old = offsets_.value_or(Offsets{min_ms, max_ms, exact_max_ms});
  const bool has_stepped = min_ms > old.max_ms || max_ms < old.min_ms;
  offsets_ = {has_stepped ? min_ms : std::max(min_ms, old.min_ms), has_stepped ? max_ms : std::min(max_ms, old.max_ms),
              std::min(exact_max_ms, old.lowest_max_ms)};
}

std::optional<TimeRange> DateTracker::find_range(TimePoint time) const {
  const MutexLock lock(mutex_);
  if (!offsets_) return std::nullopt;
  return TimeRange{add_offset(time, offsets_->min_ms), add_offset(time, offsets_->max_ms)};
}

uint64_t DateTracker::get_max_time_ms(TimePoint time) const {
  const MutexLock lock(mutex_);
  return offsets_ ? add_offset(time, offsets_->lowest_max_ms) : UINT64_MAX;
}

}  // namespace fstore
