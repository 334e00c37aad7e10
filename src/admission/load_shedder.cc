#include "admission/load_shedder.h"

#include <algorithm>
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

// By how much work a tenant may be ahead of the virtual time.
constexpr double kBurstBytes = 256 * kKiB;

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
    if (!is_overloaded(now)) tags_ = {};
    start_overload_interval(now);
  }
  baseline_time_ = now;
  baseline_bytes_ = backlog_bytes_;
  max_delay_ = {};
}

void LoadShedder::record_refusal(TimePoint arrival_time) {
  if (++refusal_count_ * kMaxServedPerRefusal >= served_count_ && is_overloaded(arrival_time) &&
      !is_overloaded(arrival_time + kOverloadInterval / 10 * 9)) {
    start_overload_interval(arrival_time);
  }
}

void LoadShedder::start_overload_interval(TimePoint now) {
  overload_end_time_ = now + kOverloadInterval;
  refusal_count_ = served_count_ = 0;
}

bool LoadShedder::try_admit_read(TenantId tenant, bool is_congested) {
  const auto tag = tags_.find(tenant);
  if (tag == tags_.end() || tag->second - kBurstBytes < virtual_time_) return true;
  limited_tenants_.insert(tenant);
  if (is_congested) return false;
  // Each limited tenant uses the step at once, so the step is divided among them.
  const auto limited_count = static_cast<double>(std::max(limited_tenants_.size(), previous_limited_count_));
  virtual_time_ = std::min(tag->second - kBurstBytes, virtual_time_ + kBurstBytes / 4 / limited_count);
  if (virtual_time_ >= count_end_time_) {
    count_end_time_ = virtual_time_ + kBurstBytes;
    previous_limited_count_ = limited_tenants_.size();
    limited_tenants_.clear();
  }
  return true;
}

void LoadShedder::record_work(TenantId tenant, float weight, size_t work_bytes) {
  ++served_count_;
  if (tags_.size() >= tags_.max_load()) {  // Amortized removal of the tenants that are not ahead.
    erase_if(tags_, [this](const auto& entry) { return entry.second <= virtual_time_; });
    tags_.reserve(2 * tags_.size() + 1);
  }
  double& tag = tags_[tenant];
  tag = std::clamp(tag, virtual_time_, virtual_time_ + 4 * kBurstBytes) + static_cast<double>(work_bytes) / weight;
}

}  // namespace fstore
