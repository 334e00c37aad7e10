#pragma once

#include <algorithm>
#include <vector>

#include "runtime/base/mutex.h"
#include "storage/metadata/store_challenge.h"

namespace fstore {

// The processes that are known to use this node's store: the node itself, and the primaries that passed its challenge.
// Two nodes that have one of them in common use the same store. A copy of the prefix has the same database id and
// member list, but its nodes have verified none of the original's. Thread-safe.
class PeerIdentity {
 public:
  void set_own_id(NodeId id) {
    const MutexLock lock(mutex_);
    ids_.front() = id;
  }
  void add_verified_primary(NodeId id) {
    const MutexLock lock(mutex_);
    if (std::ranges::count(ids_, id) > 0) return;
    if (ids_.size() == kMaxIdCount) ids_.erase(ids_.begin() + 1);
    ids_.push_back(id);
  }

  // The node's own id is first.
  [[nodiscard]] std::vector<NodeId> list_verified_ids() const {
    const MutexLock lock(mutex_);
    return ids_;
  }

 private:
  static constexpr size_t kMaxIdCount = 8;

  mutable Mutex mutex_;
  std::vector<NodeId> ids_ ABSL_GUARDED_BY(mutex_) = {0};
};

}  // namespace fstore
