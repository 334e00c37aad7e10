#include "router/nodes/affinity.h"

#include <xxhash.h>

namespace fstore::router {
namespace {

// A tenant is hot if it has more than one in this many reads.
constexpr int kHotReadInterval = 128;

}  // namespace

uint64_t hash_name(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }

Affinity AffinityClassifier::classify_read(std::string_view table) {
  if (++total_count_ == 2 * kHalfLifeReadCount) {
    total_count_ /= 2;
    for (uint16_t& count : read_counts_) count /= 2;
  }
  const uint64_t tenant_hash = hash_name(rule_.get_tenant_name(table));
  const bool is_hot = ++read_counts_[tenant_hash % read_counts_.size()] * kHotReadInterval > total_count_;
  return {is_hot ? hash_name(table) : tenant_hash, is_hot, tenant_hash};
}

}  // namespace fstore::router
