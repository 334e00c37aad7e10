#include "cluster/primary/log_clock.h"

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

using std::chrono::milliseconds;

// If both clocks are further ahead than this, the monotonic clock has missed a suspension of the machine.
constexpr Duration kMinStep = 2s;
// The monotonic clock drifts by at most this fraction, as in NTP.
constexpr int kDriftDivisor = 2000;
// The width of the store's bounds after one fast response.
constexpr uint64_t kMaxAgreementDistanceMs = 1200;
// The calibration ends once the store's bounds are this close, or after the duration if its replies are too slow.
constexpr uint64_t kMaxCalibratedWidthMs = 350;
constexpr Duration kMaxCalibrationDuration = 2s;
// In the year 2191. A later time could overflow a Duration.
constexpr uint64_t kMaxReadingMs = 7'000'000'000'000;

// The store's clock is only known to about a second, so the wall clock counts as right if it is proven to be that close
// and may be equal.
TimeRange combine_readings(uint64_t wall_ms, const std::optional<TimeRange>& store) {
  if (!store || (store->min_ms <= wall_ms && wall_ms <= store->max_ms &&
                 std::max(wall_ms - store->min_ms, store->max_ms - wall_ms) <= kMaxAgreementDistanceMs)) {
    return {wall_ms, wall_ms};
  }
  record_rare_branch("clocks disagree");
  return {std::min(wall_ms, store->min_ms), std::max(wall_ms, store->max_ms)};
}

}  // namespace

WriteTime LogClock::read_time(const ClockReadings& readings) {
  TimeRange measured = combine_readings(readings.wall_ms, readings.store);
  calibration_end_time_ = std::min(calibration_end_time_, readings.time + kMaxCalibrationDuration);
  if (!readings.store || readings.store->max_ms - readings.store->min_ms <= kMaxCalibratedWidthMs)
    calibration_end_time_ = kDistantPast;
  is_calibrating_ = readings.time < calibration_end_time_ && measured.min_ms == measured.max_ms;
  if (is_calibrating_) measured.min_ms = readings.store->min_ms;
  const Duration measured_min = milliseconds(std::min(measured.min_ms, kMaxReadingMs));
  const Duration measured_max = milliseconds(std::min(measured.max_ms, kMaxReadingMs));
  Duration lower_bound = min_time_;
  Duration upper_bound = Duration::max();
  if (!is_in_use_ && measured_min == measured_max) {
    lower_bound = {};
  } else if (last_reading_time_) {
    const Duration elapsed = readings.time - *last_reading_time_;
    lower_bound += elapsed - elapsed / kDriftDivisor;
    upper_bound = max_time_ + elapsed + elapsed / kDriftDivisor;
    if (measured_min > upper_bound + kMinStep) upper_bound = Duration::max();
  }
  last_reading_time_ = readings.time;
  min_time_ = std::clamp(measured_min, lower_bound, upper_bound);
  max_time_ = std::clamp(measured_max, lower_bound, upper_bound);
  return {static_cast<uint64_t>(to_milliseconds(min_time_)), static_cast<uint64_t>(to_milliseconds(max_time_))};
}

}  // namespace fstore
