#include "storage/object_store/store_clock_estimator.h"

#include <algorithm>
#include <cstdlib>

namespace fstore {
namespace {

// A correct `Date` is behind by its truncation to seconds, and by the transit time.
constexpr int64_t kToleranceMs = 2000;
// The store's clock may be set back, so a refusal counts only for this long.
constexpr Duration kRefusalLifetime = 10min;
// Stores allow at least 5 minutes, so a `Date` this close to a refused signature's time is wrong too.
constexpr int64_t kAcceptedSkewMs = 60'000;

int64_t compute_offset_ms(uint64_t time_ms, TimePoint now) {
  return static_cast<int64_t>(time_ms) - to_milliseconds(now.time_since_epoch());
}

}  // namespace

void StoreClockEstimator::record_date(uint64_t date_ms, TimePoint now) {
  const MutexLock lock(mutex_);
  date_offset_ms_ = compute_offset_ms(date_ms, now);
}

void StoreClockEstimator::record_refusal(uint64_t expiry_time_ms, TimePoint now) {
  const MutexLock lock(mutex_);
  const int64_t offset_ms = compute_offset_ms(expiry_time_ms, now);
  if (now < min_offset_expiry_time_ && offset_ms <= min_offset_ms_) return;
  min_offset_ms_ = offset_ms;
  min_offset_expiry_time_ = now + kRefusalLifetime;
}

uint64_t StoreClockEstimator::estimate_time_ms(uint64_t wall_time_ms, TimePoint now) const {
  const MutexLock lock(mutex_);
  const int64_t wall_offset_ms = compute_offset_ms(wall_time_ms, now);
  const auto [low_ms, high_ms] = std::minmax({wall_offset_ms, date_offset_ms_.value_or(wall_offset_ms)});
  int64_t offset_ms = low_ms;
  if (now < min_offset_expiry_time_) {
    offset_ms = std::max(min_offset_ms_, low_ms + kToleranceMs >= min_offset_ms_ ? low_ms : high_ms);
  }
  return wall_time_ms + static_cast<uint64_t>(offset_ms - wall_offset_ms);
}

void StoreClockEstimator::record_skew_refusal(uint64_t signing_time_ms, std::optional<uint64_t> date_ms,
                                              TimePoint now) {
  const bool is_explained = date_ms && std::abs(static_cast<int64_t>(*date_ms - signing_time_ms)) > kAcceptedSkewMs;
  const MutexLock lock(mutex_);
  signing_offset_ms_ = is_explained ? std::optional(compute_offset_ms(*date_ms, now)) : std::nullopt;
}

uint64_t StoreClockEstimator::get_signing_time_ms(uint64_t wall_time_ms, TimePoint now) const {
  const MutexLock lock(mutex_);
  return signing_offset_ms_ ? *signing_offset_ms_ + to_milliseconds(now.time_since_epoch()) : wall_time_ms;
}

}  // namespace fstore
