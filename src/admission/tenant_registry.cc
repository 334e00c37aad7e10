#include "admission/tenant_registry.h"

#include <algorithm>

namespace fstore {

std::shared_ptr<const TenantPolicy> TenantRegistry::get_policy() const {
  const MutexLock lock(mutex_);
  return policy_;
}

void TenantRegistry::replace_policy(TenantPolicy policy) {
  auto replacement = std::make_shared<const TenantPolicy>(std::move(policy));
  const MutexLock lock(mutex_);
  policy_.swap(replacement);
  ++policy_version_;
}

bool TenantRegistry::is_within_rate(TenantId tenant, TenantLimit limit, const TenantSettings& settings, TimePoint now) {
  const uint64_t rate = settings.get_limit(limit);
  if (rate == kUnlimited) return true;
  Shard& shard = get_shard(tenant);
  const MutexLock lock(shard.mutex);
  return shard.get_usage(tenant, limit, rate, now).amount < static_cast<double>(rate);
}

void TenantRegistry::record_usage(TenantId tenant, TenantLimit limit, const TenantSettings& settings, uint64_t amount,
                                  TimePoint now) {
  const uint64_t rate = settings.get_limit(limit);
  if (rate == kUnlimited) return;
  Shard& shard = get_shard(tenant);
  const MutexLock lock(shard.mutex);
  shard.get_usage(tenant, limit, rate, now).amount += static_cast<double>(amount);
}

bool TenantRegistry::try_record_usage(TenantId tenant, TenantLimit limit, const TenantSettings& settings,
                                      uint64_t amount, TimePoint now) {
  const uint64_t rate = settings.get_limit(limit);
  if (rate == kUnlimited) return true;
  Shard& shard = get_shard(tenant);
  const MutexLock lock(shard.mutex);
  Usage& usage = shard.get_usage(tenant, limit, rate, now);
  if (usage.amount >= usage.rate) return false;
  usage.amount += static_cast<double>(amount);
  return true;
}

void TenantRegistry::Usage::advance_time(TimePoint now) {
  if (now <= time) return;  // Threads read the clock before they take the lock.
  amount = std::max(amount - rate * std::chrono::duration<double>(now - time).count(), 0.0);
  time = now;
}

TenantRegistry::Usage& TenantRegistry::Shard::get_usage(TenantId tenant, TenantLimit limit, uint64_t rate,
                                                        TimePoint now) {
  if (usages.size() >= usages.max_load()) {  // Amortized removal of the empty buckets.
    erase_if(usages, [now](auto& entry) {
      entry.second.advance_time(now);
      return entry.second.amount == 0;
    });
    usages.reserve(2 * usages.size() + 1);
  }
  Usage& usage = usages[{tenant, limit}];
  usage.rate = static_cast<double>(rate);
  usage.advance_time(now);
  return usage;
}

void TenantView::load_policy() {
  policy_version_ = registry_.get_policy_version();
  policy_ = registry_.get_policy();
  for (size_t index = 0; index < used_limits_.size(); ++index) {
    used_limits_[index] = policy_->limits_any_tenant(static_cast<TenantLimit>(index));
  }
}

}  // namespace fstore
