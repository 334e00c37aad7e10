#include "admission/tenant_usage.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <utility>

#include "runtime/base/bytes.h"

namespace fstore {
namespace {

using Amounts = TenantUsage::Amounts;
using UsageMap = boost::unordered_flat_map<std::string_view, Amounts>;

constexpr Duration kInterval = 1s;
constexpr size_t kSamplesPerDoubling = 256;
// By each amount. One that is busy for a whole window is among them in nearly every interval.
constexpr size_t kKeptCountPerInterval = 32;

void add_usages(const std::vector<TenantUsage>& usages, double factor, UsageMap& sums) {
  for (const TenantUsage& usage : usages) {
    Amounts& sum = sums[usage.name];
    for (size_t index = 0; index < sum.size(); ++index) sum[index] += factor * usage.amounts[index];
  }
}

std::vector<TenantUsage> select_top_tenants(const UsageMap& sums, size_t count) {
  std::vector<std::pair<std::string_view, Amounts>> candidates(sums.begin(), sums.end());
  const auto end = candidates.begin() + static_cast<ptrdiff_t>(std::min(count, candidates.size()));
  UsageMap selected;
  for (size_t index = 0; index < kUsageNames.size(); ++index) {
    std::ranges::partial_sort(candidates, end, std::greater(), [&](const auto& entry) { return entry.second[index]; });
    for (auto entry = candidates.begin(); entry != end && entry->second[index] > 0; ++entry) selected.insert(*entry);
  }
  std::vector<TenantUsage> usages;
  usages.reserve(selected.size());
  for (const auto& [name, amounts] : selected) usages.push_back({std::string(name), amounts});
  return usages;
}

}  // namespace

UsageSampler::~UsageSampler() {
  if (timer_) executor_.cancel_timer(*timer_);
}

// The intervals are exponential, so that no periodic pipeline can alias with them.
void UsageSampler::add_sample(std::optional<TenantUsage> usage, size_t cost_bytes) {
  if (!timer_) timer_ = executor_.start_timer(executor_.get_time() + kInterval, [this] { publish_samples(); });
  if (usage) {
    const double probability =
        mean_interval_bytes_ > 0 ? -std::expm1(-static_cast<double>(cost_bytes) / mean_interval_bytes_) : 1;
    for (double& amount : usage->amounts) amount /= probability;
    samples_.push_back(std::move(*usage));
  }
  const auto doubling_count = static_cast<int>(++sample_count_ / kSamplesPerDoubling);
  mean_interval_bytes_ = doubling_count > 0 ? std::ldexp(kKiB, doubling_count) : 0;
  remaining_bytes_ = static_cast<int64_t>(mean_interval_bytes_ * std::exponential_distribution()(random_));
}

void UsageSampler::publish_samples() {
  timer_.reset();
  remaining_bytes_ = 0;
  mean_interval_bytes_ = 0;
  sample_count_ = 0;
  if (!samples_.empty()) consume_samples_(std::exchange(samples_, {}));
}

void UsageHistory::add_samples(const std::vector<TenantUsage>& samples, TimePoint now) {
  remove_old_intervals(now);
  UsageMap sums;
  add_usages(samples, 1, sums);
  intervals_.push_back({now, select_top_tenants(sums, kKeptCountPerInterval)});
  busiest_tenants_.reset();
}

const std::vector<TenantUsage>& UsageHistory::get_busiest_tenants(TimePoint now) {
  remove_old_intervals(now);
  if (busiest_tenants_) return *busiest_tenants_;
  UsageMap sums;
  for (const Interval& interval : intervals_)
    add_usages(interval.usages, std::chrono::duration<double>(1) / kWindow, sums);
  std::vector<TenantUsage>& usages = busiest_tenants_.emplace(select_top_tenants(sums, kTopCount));
  std::ranges::sort(usages, std::greater(),
                    [](const TenantUsage& usage) { return usage.amounts[0] + usage.amounts[1]; });
  return usages;
}

void UsageHistory::remove_old_intervals(TimePoint now) {
  for (; !intervals_.empty() && now - intervals_.front().end_time >= kWindow; intervals_.pop_front()) {
    busiest_tenants_.reset();
  }
}

}  // namespace fstore
