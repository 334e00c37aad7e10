#pragma once

#include "admission/tenant_policy.h"
#include "cluster/checkpoint/catalog_tables.h"
#include "runtime/base/mutex.h"

namespace fstore {

// The bytes of each tenant's pages in the newest checkpoint, before compression. Thread-safe.
class TenantSizes {
 public:
  explicit TenantSizes(const TenantRule& rule) : rule_(rule) {}

  [[nodiscard]] uint64_t get_byte_count(TenantId tenant) const;
  // `old_tables` are those before the manifest.
  void apply_manifest(const Manifest& manifest, const CatalogTables& old_tables);
  void clear_tenants();

 private:
  void add_table(const CatalogEntry& table, int64_t sign);

  const TenantRule rule_;
  mutable Mutex mutex_;
  boost::unordered_flat_map<TenantId, int64_t> byte_counts_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
