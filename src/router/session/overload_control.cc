#include "router/session/overload_control.h"

namespace fstore::router {
namespace {

constexpr size_t kMinGrowthCount = 5;
constexpr size_t kOverloadPeriodCount = 10;
constexpr Duration kLongLatency = 1s;
constexpr Duration kMaxStartDelay = 20ms;
// Lets a tenant be four reads ahead of its share.
constexpr size_t kReadWorkBytes = 64 * kKiB;

// The target latency rises quickly while the throughput is below this share of its peak, or the peak would cover the
// refused reads too. Otherwise it falls slowly.
constexpr double kMinRateShare = 0.75;
constexpr double kRaiseFactor = 1.25;
constexpr double kLowerFactor = 0.97;
constexpr Duration kMaxTargetLatency = 500ms;

}  // namespace

// A latency that levels off is that of the store, not an overload.
void OverloadControl::finish_period(bool is_fleet_full, const Backends& nodes) {
  const Duration latency = std::exchange(total_latency_, {}) / std::max<int64_t>(std::exchange(reply_count_, 0), 1);
  if (growth_count_ == 0) first_latency_ = latency;
  // A long backlog grows by too small a share for the first comparison.
  const bool has_grown =
      latency > previous_latency_ + previous_latency_ / 16 || latency >= std::max(kLongLatency, first_latency_);
  previous_latency_ = latency;
  growth_count_ = has_grown ? growth_count_ + 1 : 0;
  const bool is_full = std::exchange(has_backlog_, false) || is_fleet_full;
  if (is_full && (growth_count_ >= kMinGrowthCount || remaining_period_count_ > 0)) {
    if (std::exchange(remaining_period_count_, kOverloadPeriodCount) == 0) ++overload_index_;
  } else if (remaining_period_count_ > 0) {
    --remaining_period_count_;
  }

  double rate = 0;
  for (const auto& node : nodes) rate += node->limit.update_rate(kPeriod);
  // If even the longest latency does not restore the peak, the capacity has fallen.
  peak_rate_ = remaining_period_count_ > 0 && target_latency_ < kMaxTargetLatency ? std::max(rate, peak_rate_) : rate;
  const double refusal_rate = std::exchange(refusal_count_, 0) / Seconds(kPeriod).count();
  target_latency_ *= rate < peak_rate_ * kMinRateShare || (refusal_rate > 0 && rate + refusal_rate < peak_rate_)
                         ? kRaiseFactor
                         : kLowerFactor;
  target_latency_ = std::clamp<Seconds>(target_latency_, kMinTargetLatency, kMaxTargetLatency);
  for (const auto& node : nodes) {
    node->limit.set_target_latency(remaining_period_count_ > 0 ? target_latency_ + node->round_trip_time : 0s);
  }
}

bool OverloadControl::try_admit_read(Client& client, uint64_t tenant_hash, const Backend& node, Duration delay) {
  if (!is_sheddable(client)) return true;
  client.marked_overload_index = overload_index_;
  // Thousands of tenants that are each within their share can fill a node too.
  if (delay > kMaxStartDelay || node.limit.is_reached(node.outstanding_count * 2 / 3) ||
      !shares_.try_admit_read(tenant_hash, node.is_at_limit())) {
    ++refusal_count_;
    return false;
  }
  shares_.record_work(tenant_hash, 1, kReadWorkBytes);
  return true;
}

}  // namespace fstore::router
