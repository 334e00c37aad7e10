#include "cluster/primary/tenant_limiter.h"

#include <algorithm>
#include <map>

namespace fstore {
namespace {

using enum TenantLimit;

constexpr std::array kLimits = {kWrites, kWriteBytes, kSchemaChanges, kStoredBytes};

struct Usage {
  uint64_t& get_amount(TenantLimit limit) { return amounts[static_cast<size_t>(limit)]; }

  std::array<uint64_t, kTenantLimitNames.size()> amounts{};  // For kStoredBytes, only whether it is 0 matters.
  bool is_replaced = false;  // The transaction is a restore that drops all present tables of the tenant.
};

// By the tenant's name.
std::map<std::string_view, Usage> collect_usages(const Transaction& transaction, const TenantView& tenants) {
  using enum Mutation::Type;
  std::map<std::string_view, Usage> usages;
  Usage* usage = nullptr;
  for (const Mutation& mutation : transaction) {
    if (!mutation.table.empty()) usage = &usages[tenants.get_tenant_name(mutation.table)];
    if (usage == nullptr || (mutation.type >= kChangeLease && !mutation.is_attachment())) continue;
    if (mutation.type == kReplaceTable && transaction.back().type == kDropOtherTables) {
      const std::string_view table = mutation.table;
      usage->is_replaced |=
          table.substr(0, tenants.get_tenant_name(table).size() + 1).starts_with(transaction.back().key);
    }
    if (mutation.changes_schema()) {
      ++usage->get_amount(kSchemaChanges);
    } else if (mutation.counts_as_write()) {
      ++usage->get_amount(kWrites);
      const bool is_increment =
          mutation.type == kIncrementRow || mutation.update.action == RowUpdate::Action::kIncrement;
      usage->get_amount(kWriteBytes) += mutation.key.size() + (is_increment ? 0 : mutation.value.size());
    }
    if (mutation.can_add_row() || mutation.is_attachment()) {
      ++usage->get_amount(kStoredBytes);
    } else if (mutation.type == kRenameTable) {
      Usage& target = usages[tenants.get_tenant_name(mutation.value)];
      if (&target != usage) ++target.get_amount(kStoredBytes);
    }
  }
  return usages;
}

}  // namespace

bool needs_tenant_sizes(const Transaction& transaction, TenantView& tenants) {
  if (!tenants.limits_any_tenant(kStoredBytes)) return false;
  return std::ranges::any_of(collect_usages(transaction, tenants), [&](auto& entry) {
    return entry.second.get_amount(kStoredBytes) > 0 &&
           tenants.get_settings(get_tenant_id(entry.first)).get_limit(kStoredBytes) != kUnlimited;
  });
}

std::optional<std::string> charge_tenant_limits(const Transaction& transaction, TenantView& tenants,
                                                const TenantSizes& sizes, uint64_t published_checkpoint_id,
                                                TimePoint now) {
  if (std::ranges::none_of(kLimits, [&](TenantLimit limit) { return tenants.limits_any_tenant(limit); }))
    return std::nullopt;
  std::map<std::string_view, Usage> usages = collect_usages(transaction, tenants);
  TenantRegistry& registry = tenants.get_registry();
  for (auto& [name, usage] : usages) {
    const TenantId tenant = get_tenant_id(name);
    const TenantSettings settings = tenants.get_settings(tenant);
    const uint64_t stored_bytes = usage.is_replaced ? 0 : sizes.get_byte_count(tenant, published_checkpoint_id);
    for (const TenantLimit limit : kLimits) {
      // The old values that a write copies count toward kWriteBytes too, once its validation has found them.
      if (usage.get_amount(limit == kWriteBytes ? kWrites : limit) == 0) continue;
      const bool is_within_limit = limit == kStoredBytes ? stored_bytes < settings.get_limit(limit)
                                                         : registry.is_within_rate(tenant, limit, settings, now);
      if (!is_within_limit) return describe_exceeded_limit(name, limit, settings);
    }
  }
  for (auto& [name, usage] : usages) {
    const TenantId tenant = get_tenant_id(name);
    for (const TenantLimit limit : {kWrites, kWriteBytes, kSchemaChanges}) {
      registry.record_usage(tenant, limit, tenants.get_settings(tenant), usage.get_amount(limit), now);
    }
  }
  return std::nullopt;
}

}  // namespace fstore
