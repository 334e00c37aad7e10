#include "runtime/base/pacer.h"

#include <algorithm>
#include <utility>

namespace fstore {
namespace {

// Also ends slices on a clock that does not advance during work, such as the simulation's.
constexpr size_t kMaxStepsPerSlice = 256;
constexpr Duration kMaxScheduleInterval = 1s;
constexpr int kPacedPercent = 35;

}  // namespace

bool Pacer::count_step() {
  return ++step_index_ % kMaxStepsPerSlice == 0 || get_current_time() - slice_start_time_ >= kSliceDuration;
}

Task<> Pacer::end_slice() {
  const TimePoint now = get_current_time();
  const double progress = std::min(1.0, static_cast<double>(step_index_) / static_cast<double>(step_count_));
  const bool is_ahead = now + kPauseDuration <= start_time_ + std::chrono::duration_cast<Duration>(period_ * progress);
  co_await (is_ahead ? sleep_until(now + kPauseDuration) : yield_to_executor());
  slice_start_time_ = get_current_time();
}

Duration PacingSchedule::start_run() {
  const TimePoint now = get_current_time();
  return std::min(now - std::exchange(previous_start_time_, now), kMaxScheduleInterval) * kPacedPercent / 100;
}

}  // namespace fstore
