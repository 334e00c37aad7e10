#pragma once

#include <vector>

#include "router/nodes/affinity.h"
#include "router/nodes/backend.h"

namespace fstore::router {

// For each prefix of LOG.READ, the nodes that have recently refused a request that another node then served. A follower
// that has lost the store stays healthy, and takes seconds for each refusal. A collision only forgets an exclusion.
class FeedExclusions {
 public:
  void exclude_nodes(Affinity affinity, BackendMask nodes, TimePoint now) {
    entries_[affinity.hash % kEntryCount] = {affinity.hash, nodes | get_excluded_nodes(affinity, now), now + kDuration};
  }
  [[nodiscard]] BackendMask get_excluded_nodes(Affinity affinity, TimePoint now) const {
    const Entry& entry = entries_[affinity.hash % kEntryCount];
    return entry.hash == affinity.hash && now < entry.end_time ? entry.nodes : 0;
  }

 private:
  static constexpr size_t kEntryCount = 4096;
  static constexpr Duration kDuration = 1min;

  struct Entry {
    uint64_t hash = 0;
    BackendMask nodes = 0;
    TimePoint end_time = kDistantPast;
  };

  std::vector<Entry> entries_ = std::vector<Entry>(kEntryCount);
};

}  // namespace fstore::router
