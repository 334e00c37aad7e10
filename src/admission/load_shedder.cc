#include "admission/load_shedder.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "runtime/base/bytes.h"

namespace fstore {
namespace {

// A backlog stands if it is this old.
constexpr Duration kStandingDelay = 50ms;
// A standing backlog is measured at this interval. It is overload if it is this old and has not shrunk since the last
// measurement. Overload then lasts this long, unless refusals extend it.
constexpr Duration kOverloadInterval = 1s;
// A backlog that has shrunk by less than 1 in this many bytes has only fluctuated.
constexpr size_t kMinDrainDivisor = 128;
// Stalls and bursts cause a few refusals at any load, so fewer than one per this many served reads extend no overload.
constexpr size_t kMaxServedPerRefusal = 16;
// A node that has just started has less capacity while its memory cache fills, and then catches up.
constexpr Duration kStartupTime = 30s;
constexpr Duration kStartupOverloadDelay = 2500ms;

// The fair rate is divided by e for this much delayed work, and multiplied by e in this time. So it settles where about
// a tenth of the work is delayed.
constexpr double kDecreaseBytes = 24 * kMiB;
constexpr Duration kIncreaseTime = 250ms;
constexpr double kMinFairRate = 4 * kKiB;
// A tenant may be ahead of the fair rate by the smaller of these.
constexpr double kBurstSeconds = 0.5;
constexpr double kBurstBytes = kMiB;

double divide_durations(Duration dividend, Duration divisor) {
  return std::chrono::duration<double>(dividend) / divisor;
}

}  // namespace

void LoadShedder::record_backlog(Duration delay, bool is_full, TimePoint now) {
  if (delay < kStandingDelay && !is_full) return;
  // Time without turns is a stall, whose backlog counts as a new one. The sockets deliver it in the first interval.
  if (now - std::exchange(report_time_, now) > kOverloadInterval / 5) {
    standing_time_ = baseline_time_ = now;
    baseline_bytes_ = SIZE_MAX;
  }
  // The age of requests that are still in a socket is unknown.
  max_delay_ = std::max(max_delay_, is_full ? now - standing_time_ : std::min(delay, now - standing_time_));
  if (now - baseline_time_ < kOverloadInterval) return;
  const Duration overload_delay = now - start_time_ < kStartupTime ? kStartupOverloadDelay : kOverloadInterval;
  if (backlog_bytes_ >= baseline_bytes_ - baseline_bytes_ / kMinDrainDivisor && max_delay_ >= overload_delay) {
    start_overload_interval(now);
  }
  baseline_time_ = now;
  baseline_bytes_ = backlog_bytes_;
  max_delay_ = {};
}

void LoadShedder::record_refusal(TimePoint arrival_time) {
  if (++refusal_count_ * kMaxServedPerRefusal >= served_count_ && is_overloaded(arrival_time) &&
      !is_overloaded(arrival_time + kOverloadInterval / 4 * 3)) {
    start_overload_interval(arrival_time);
  }
}

void LoadShedder::start_overload_interval(TimePoint now) {
  overload_end_time_ = now + kOverloadInterval;
  refusal_count_ = served_count_ = 0;
}

bool LoadShedder::is_within_share(TenantId tenant, TimePoint now) {
  advance_time(now);
  const auto tag = tags_.find(tenant);
  return tag == tags_.end() || tag->second < virtual_time_ + std::min(kBurstBytes, kBurstSeconds * fair_rate_);
}

void LoadShedder::record_work(TenantId tenant, float weight, size_t work_bytes) {
  ++served_count_;
  if (fair_rate_ >= kMaxFairRate) return;
  if (tags_.size() >= tags_.max_load()) {  // Amortized removal of the tenants that are not ahead.
    erase_if(tags_, [this](const auto& entry) { return entry.second <= virtual_time_; });
    tags_.reserve(2 * tags_.size() + 1);
  }
  double& tag = tags_[tenant];
  tag = std::max(tag, virtual_time_) + static_cast<double>(work_bytes) / weight;
}

void LoadShedder::record_congestion(size_t work_bytes, TimePoint now) {
  advance_time(now);
  congestion_time_ = now;
  fair_rate_ = std::max(fair_rate_ / (1 + static_cast<double>(work_bytes) / kDecreaseBytes), kMinFairRate);
}

void LoadShedder::advance_time(TimePoint now) {
  if (now <= update_time_) return;
  const Duration elapsed = now - std::exchange(update_time_, now);
  virtual_time_ += fair_rate_ * divide_durations(elapsed, 1s);
  // Without any congestion, the CPU has spare time and the rate is far too low.
  const Duration increase_time = now - congestion_time_ > kStandingDelay ? kStandingDelay / 2 : kIncreaseTime;
  fair_rate_ = std::min(fair_rate_ * std::exp(divide_durations(elapsed, increase_time)), kMaxFairRate);
  if (fair_rate_ < kMaxFairRate) return;
  virtual_time_ = 0;
  if (!tags_.empty()) tags_.clear();
}

}  // namespace fstore
