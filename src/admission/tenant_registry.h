#pragma once

#include <bitset>
#include <memory>

#include "admission/tenant_policy.h"
#include "runtime/base/mutex.h"

namespace fstore {

// A node's tenant rule, its current policy, and how much of their rate limits the tenants have used. Thread-safe.
class TenantRegistry {
 public:
  explicit TenantRegistry(TenantRule rule = {}) : rule_(rule) {}

  [[nodiscard]] const TenantRule& get_rule() const { return rule_; }
  [[nodiscard]] std::shared_ptr<const TenantPolicy> get_policy() const;
  [[nodiscard]] uint64_t get_policy_version() const { return policy_version_.load(std::memory_order_acquire); }
  void replace_policy(TenantPolicy policy);

  // A tenant may be ahead of a rate limit by what it allows in one second. The request that passes this point succeeds
  // whatever its size, and delays the following ones accordingly.
  [[nodiscard]] bool is_within_rate(TenantId tenant, TenantLimit limit, const TenantSettings& settings, TimePoint now);
  void record_usage(TenantId tenant, TenantLimit limit, const TenantSettings& settings, uint64_t amount, TimePoint now);
  // Both in one step. It records nothing if it returns false.
  [[nodiscard]] bool try_record_usage(TenantId tenant, TenantLimit limit, const TenantSettings& settings,
                                      uint64_t amount, TimePoint now);

 private:
  // A leaky bucket.
  struct Usage {
    void advance_time(TimePoint now);

    double amount = 0;
    double rate = 0;
    TimePoint time = kDistantPast;
  };
  struct alignas(64) Shard {
    Usage& get_usage(TenantId tenant, TenantLimit limit, uint64_t rate, TimePoint now)
        ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);

    Mutex mutex;
    boost::unordered_flat_map<std::pair<TenantId, TenantLimit>, Usage> usages ABSL_GUARDED_BY(mutex);
  };

  Shard& get_shard(TenantId tenant) { return shards_[tenant % shards_.size()]; }

  std::array<Shard, 16> shards_;
  const TenantRule rule_;
  std::atomic<uint64_t> policy_version_ = 1;
  mutable Mutex mutex_;
  std::shared_ptr<const TenantPolicy> policy_ ABSL_GUARDED_BY(mutex_) = std::make_shared<TenantPolicy>();
};

// One executor's access to a TenantRegistry. It takes a lock only after the policy has changed.
class TenantView {
 public:
  explicit TenantView(TenantRegistry& registry) : registry_(registry) {}

  TenantRegistry& get_registry() { return registry_; }
  [[nodiscard]] std::string_view get_tenant_name(std::string_view table) const {
    return registry_.get_rule().get_tenant_name(table);
  }
  [[nodiscard]] TenantSettings get_settings(TenantId tenant) {
    refresh_policy();
    return policy_->get_settings(tenant);
  }
  [[nodiscard]] bool limits_any_tenant(TenantLimit limit) {
    refresh_policy();
    return used_limits_[static_cast<size_t>(limit)];
  }

 private:
  void refresh_policy() {
    if (registry_.get_policy_version() != policy_version_) [[unlikely]] {
      load_policy();
    }
  }
  void load_policy();

  TenantRegistry& registry_;
  uint64_t policy_version_ = 0;
  std::bitset<kTenantLimitNames.size()> used_limits_;
  std::shared_ptr<const TenantPolicy> policy_;
};

}  // namespace fstore
