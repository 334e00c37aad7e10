// Which reads should meet in one follower's memory. See journal/router-affinity.md.
#pragma once

#include <array>
#include <string_view>

#include "admission/tenant_policy.h"

namespace fstore::router {

// Equal in all processes, so that all routers prefer the same nodes for a name.
uint64_t hash_name(std::string_view name);

struct Affinity {
  uint64_t hash = 0;    // Reads with the same one prefer the same nodes.
  bool is_hot = false;  // The rows are read so often that caching them on many nodes costs little.
  uint64_t tenant_hash = 0;
};

// A multi-get reads several tables of one tenant, so they share an affinity. The tables of a hot tenant each have their
// own, since it would otherwise overload one node.
class AffinityClassifier {
 public:
  explicit AffinityClassifier(TenantRule rule) : rule_(rule) {}

  // Also counts the read.
  Affinity classify_read(std::string_view table);

 private:
  static constexpr uint16_t kHalfLifeReadCount = 8192;

  TenantRule rule_;
  uint16_t total_count_ = kHalfLifeReadCount;
  std::array<uint16_t, 2048> read_counts_{};  // By the tenant's hash. A collision can only make a cold tenant hot.
};

}  // namespace fstore::router
