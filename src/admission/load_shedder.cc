#include "admission/load_shedder.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "runtime/base/bytes.h"

namespace fstore {
namespace {

// A backlog stands if it is this old. It is overload if it has not shrunk within the interval, and is half that old.
constexpr Duration kStandingDelay = 50ms;
constexpr Duration kOverloadInterval = 400ms;
// A node that has just started has less capacity while its memory cache fills, and then catches up.
constexpr Duration kStartupExemptTime = 5s;
constexpr Duration kStartupTime = 30s;
constexpr Duration kStartupOverloadDelay = 2500ms;
constexpr Duration kOverloadHoldTime = 1s;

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
  if ((delay < kStandingDelay && !is_full) || now - start_time_ < kStartupExemptTime) return;
  // Time without turns is a stall. Its backlog is measured once the sockets have delivered it, and then has to shrink.
  if (now - std::exchange(report_time_, now) > kOverloadInterval / 2) {
    baseline_time_ = now;
    baseline_bytes_ = 0;
  }
  if (now - baseline_time_ < kStandingDelay) baseline_bytes_ = std::max(baseline_bytes_, backlog_bytes_);
  if (now - baseline_time_ < kOverloadInterval) return;
  const Duration overload_delay = now - start_time_ < kStartupTime ? kStartupOverloadDelay : kOverloadInterval / 2;
  if (backlog_bytes_ >= baseline_bytes_ && (delay >= overload_delay || is_full)) {
    overload_end_time_ = now + kOverloadHoldTime;
  }
  baseline_time_ = now - kStandingDelay;
  baseline_bytes_ = backlog_bytes_;
}

void LoadShedder::extend_overload(TimePoint refusal_time) {
  if (is_overloaded(refusal_time)) overload_end_time_ = std::max(overload_end_time_, refusal_time + kOverloadHoldTime);
}

bool LoadShedder::is_within_share(TenantId tenant, TimePoint now) {
  advance_time(now);
  const auto tag = tags_.find(tenant);
  return tag == tags_.end() || tag->second < virtual_time_ + std::min(kBurstBytes, kBurstSeconds * fair_rate_);
}

void LoadShedder::record_work(TenantId tenant, float weight, size_t work_bytes) {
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
