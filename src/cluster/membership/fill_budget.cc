#include "cluster/membership/fill_budget.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace fstore {
namespace {

// A period ends after the first time if it has enough log writes or none, and otherwise after the second.
constexpr Duration kMinPeriod = 250ms;
constexpr Duration kMaxPeriod = 1s;
constexpr size_t kMinWriteCount = 16;
constexpr double kMaxLatencyRatio = 1.3;
// Less than this is scheduling noise.
constexpr double kLatencyToleranceSeconds = 0.001;
// The sign of congestion while nothing is written.
constexpr Duration kSlowDownloadTime = 1s;
constexpr double kMinDecreaseFactor = 0.7;
constexpr double kIncreaseFactor = 1.125;
constexpr double kMaxLimit = 4096;
// The log's latency also changes with its own load, so a congested budget measures it again at this interval.
constexpr Duration kPauseInterval = 20s;
constexpr double kSmoothingWeight = 0.25;

}  // namespace

void FillBudget::record_log_write(Duration duration) {
  ++period_.write_count;
  period_.write_log_sum += std::log(std::chrono::duration<double>(std::max<Duration>(duration, 1us)).count());
}

void FillBudget::record_download(Duration duration) {
  ++(duration > kSlowDownloadTime ? period_.slow_download_count : period_.fast_download_count);
}

void FillBudget::update_limit(size_t download_count, bool has_queue, TimePoint now) {
  const bool has_few_writes = period_.write_count > 0 && period_.write_count < kMinWriteCount;
  // A pause is measured from the end of the last download.
  const bool has_drained = is_paused_ && period_.max_download_count > 0 && download_count == 0;
  if (has_drained || now - period_start_time_ >= (has_few_writes ? kMaxPeriod : kMinPeriod)) {
    if (!is_paused_ || period_.max_download_count == 0) evaluate_period(now);
    period_ = {};
    period_start_time_ = now;
  }
  period_.max_download_count = std::max(period_.max_download_count, download_count);
  period_.has_queue = period_.has_queue || has_queue;
}

void FillBudget::evaluate_period(TimePoint now) {
  const bool has_writes = period_.write_count > 0;
  const double latency = has_writes ? std::exp(period_.write_log_sum / static_cast<double>(period_.write_count)) : 0;
  if (period_.max_download_count == 0) {
    const bool was_paused = std::exchange(is_paused_, false);
    if (has_writes || was_paused) unloaded_latency_time_ = now;
    if (!has_writes) return;
    unloaded_latency_ = std::lerp(unloaded_latency_.value_or(latency), latency, was_paused ? 1 : kSmoothingWeight);
    return;
  }
  spdlog::debug("fill budget: {} of {:.1f} downloads; {} log writes took {:.1f} ms, and {:.1f} ms without fills",
                period_.max_download_count, limit_, period_.write_count, 1e3 * latency,
                1e3 * unloaded_latency_.value_or(0));
  const double max_latency = unloaded_latency_ ? kMaxLatencyRatio * *unloaded_latency_ + kLatencyToleranceSeconds : 0;
  const bool delays_writes = latency > max_latency;
  is_paused_ = delays_writes && now - unloaded_latency_time_ >= kPauseInterval;
  const bool are_downloads_slow = period_.slow_download_count > period_.fast_download_count;
  if (delays_writes || are_downloads_slow) {
    has_met_congestion_ = true;
    // The mean of one period's writes has an error of about 12%, so a small excess may be noise.
    const double factor = are_downloads_slow ? kMinDecreaseFactor : std::max(kMinDecreaseFactor, max_latency / latency);
    limit_ = std::max(1.0, factor * std::min(limit_, static_cast<double>(period_.max_download_count)));
  } else if (period_.has_queue && period_.fast_download_count > 0) {
    limit_ = std::min(kMaxLimit, has_met_congestion_ ? std::max(limit_ + 0.5, kIncreaseFactor * limit_) : 2 * limit_);
  }
}

}  // namespace fstore
