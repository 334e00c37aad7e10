#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "admission/tenant_registry.h"
#include "cluster/checkpoint/catalog_tables.h"
#include "runtime/base/mutex.h"

namespace fstore {

// The bytes of each tenant's pages in the newest checkpoint, before compression. Rows that a compaction has copied
// count once. Its const methods are thread-safe.
class TenantSizes {
 public:
  explicit TenantSizes(TenantRegistry& tenants) : tenants_(tenants) {}

  [[nodiscard]] const TenantRule& get_tenant_rule() { return tenants_.get_registry().get_rule(); }
  // False at first, and from clear_tenants() to mark_complete().
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  void mark_complete() { is_complete_ = true; }
  // Omits the growth in a checkpoint after `published_checkpoint_id`, which a successor would not see.
  [[nodiscard]] uint64_t get_byte_count(TenantId tenant, uint64_t published_checkpoint_id = UINT64_MAX) const;
  // `old_tables` are those before the manifest. See MergeBacklog::get_copied_bytes().
  void apply_manifest(const Manifest& manifest, const CatalogTables& old_tables,
                      absl::FunctionRef<uint64_t(TableId)> get_copied_bytes);
  void clear_tenants();
  // The tables with runs of the tenants that have reached `stored-bytes`. Their deleted rows count until they are
  // merged, and without further puts that might never be due.
  std::vector<TableId> list_tables_to_merge();

 private:
  void add_table(const CatalogEntry& table, uint64_t copied_bytes, int64_t sign);

  std::atomic<bool> is_complete_ = false;
  TenantView tenants_;
  absl::btree_set<std::pair<TenantId, TableId>> tables_with_runs_;
  boost::unordered_flat_map<TableId, uint64_t> copied_bytes_;  // As deducted. No value is 0.
  mutable Mutex mutex_;
  boost::unordered_flat_map<TenantId, int64_t> byte_counts_ ABSL_GUARDED_BY(mutex_);
  // These two are of the last manifest.
  uint64_t last_checkpoint_id_ ABSL_GUARDED_BY(mutex_) = 0;
  boost::unordered_flat_map<TenantId, int64_t> last_changes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
