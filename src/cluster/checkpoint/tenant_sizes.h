#pragma once

#include "admission/tenant_policy.h"
#include "cluster/checkpoint/catalog_tables.h"
#include "runtime/base/mutex.h"

namespace fstore {

// The bytes of each tenant's pages in the newest checkpoint, before compression. Thread-safe.
class TenantSizes {
 public:
  explicit TenantSizes(const TenantRule& rule) : rule_(rule) {}

  // False at first, and from clear_tenants() to mark_complete().
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  void mark_complete() { is_complete_ = true; }
  [[nodiscard]] uint64_t get_byte_count(TenantId tenant) const;
  // `old_tables` are those before the manifest.
  void apply_manifest(const Manifest& manifest, const CatalogTables& old_tables);
  void clear_tenants();

 private:
  void add_table(const CatalogEntry& table, int64_t sign);

  const TenantRule rule_;
  std::atomic<bool> is_complete_ = false;
  mutable Mutex mutex_;
  boost::unordered_flat_map<TenantId, int64_t> byte_counts_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
