#include "cluster/checkpoint/tenant_sizes.h"

#include "engine/table/merge_policy.h"

namespace fstore {

uint64_t TenantSizes::get_byte_count(TenantId tenant, uint64_t published_checkpoint_id) const {
  const MutexLock lock(mutex_);
  const auto entry = byte_counts_.find(tenant);
  if (entry == byte_counts_.end()) return 0;
  const auto change = last_changes_.find(tenant);
  if (change == last_changes_.end() || last_checkpoint_id_ <= published_checkpoint_id) return entry->second;
  return entry->second - std::max<int64_t>(change->second, 0);
}

void TenantSizes::apply_manifest(const Manifest& manifest, const CatalogTables& old_tables,
                                 absl::FunctionRef<uint64_t(TableId)> get_copied_bytes) {
  {
    const MutexLock lock(mutex_);
    last_checkpoint_id_ = manifest.checkpoint.id;
    last_changes_.clear();
  }
  const auto remove_table = [&](TableId table) {
    const auto copied = copied_bytes_.find(table);
    const uint64_t copied_bytes = copied != copied_bytes_.end() ? copied->second : 0;
    if (copied != copied_bytes_.end()) copied_bytes_.erase(copied);
    if (const std::optional<CatalogEntry> entry = old_tables.find_entry(table)) add_table(*entry, copied_bytes, -1);
  };
  for (const CatalogEntry& entry : manifest.tables) {
    remove_table(entry.id);  // First, so that no write is refused for a size that never existed.
    const uint64_t copied_bytes = get_copied_bytes(entry.id);
    if (copied_bytes > 0) copied_bytes_.emplace(entry.id, copied_bytes);
    add_table(entry, copied_bytes, 1);
  }
  std::ranges::for_each(manifest.dropped_tables, remove_table);
}

std::vector<TableId> TenantSizes::list_tables_to_merge() {
  std::vector<TableId> tables;
  if (!tenants_.limits_any_tenant(TenantLimit::kStoredBytes)) return tables;
  for (auto entry = tables_with_runs_.begin(); entry != tables_with_runs_.end();) {
    const TenantId tenant = entry->first;
    const auto end = tables_with_runs_.upper_bound({tenant, UINT64_MAX});
    if (get_byte_count(tenant) < tenants_.get_settings(tenant).get_limit(TenantLimit::kStoredBytes)) entry = end;
    for (; entry != end; ++entry) tables.push_back(entry->second);
  }
  return tables;
}

void TenantSizes::clear_tenants() {
  is_complete_ = false;
  tables_with_runs_.clear();
  copied_bytes_.clear();
  const MutexLock lock(mutex_);
  byte_counts_.clear();
}

void TenantSizes::add_table(const CatalogEntry& table, uint64_t copied_bytes, int64_t sign) {
  const auto byte_count =
      static_cast<int64_t>(table.descriptor.base.byte_count + count_run_bytes(table.descriptor) - copied_bytes);
  const TenantId tenant = get_tenant_id(tenants_.get_tenant_name(table.name));
  if (!table.descriptor.runs.empty() && sign > 0) tables_with_runs_.emplace(tenant, table.id);
  if (!table.descriptor.runs.empty() && sign < 0) tables_with_runs_.erase({tenant, table.id});
  const MutexLock lock(mutex_);
  last_changes_[tenant] += sign * byte_count;
  const int64_t total_bytes = byte_counts_[tenant] += sign * byte_count;
  if (total_bytes == 0) byte_counts_.erase(tenant);
}

}  // namespace fstore
