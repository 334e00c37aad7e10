#pragma once

#include <atomic>
#include <map>
#include <set>

#include "cluster/checkpoint/stored_cuts.h"
#include "cluster/checkpoint/tenant_sizes.h"
#include "cluster/checkpoint/write_credits.h"
#include "runtime/base/mutex.h"
#include "storage/format/lease.h"

namespace fstore {

// The leases whose end is sequenced, but not in the stored log. Thread-safe.
class EndingLeases {
 public:
  void replace_leases(std::set<LeaseId> leases) {
    const MutexLock lock(mutex_);
    leases_ = std::move(leases);
  }
  // `before` and `after` are the leases around a batch that has committed, and that ends at `position`.
  void add_committed_ends(const Leases& before, const Leases& after, Position position, Position stored_position) {
    const MutexLock lock(mutex_);
    for (const auto& [id, lease] : before) {
      if (lease.state != Lease::State::kImported && !after.contains(id)) end_positions_[id] = position;
    }
    std::erase_if(end_positions_, [&](const auto& entry) { return entry.second <= stored_position; });
  }
  [[nodiscard]] bool contains(LeaseId lease) const {
    const MutexLock lock(mutex_);
    return leases_.contains(lease) || end_positions_.contains(lease);
  }

 private:
  mutable Mutex mutex_;
  std::set<LeaseId> leases_ ABSL_GUARDED_BY(mutex_);  // Their ends have not committed.
  std::map<LeaseId, Position> end_positions_ ABSL_GUARDED_BY(mutex_);
};

// What the checkpointer and the sequencer, which run on different executors, tell each other.
struct CheckpointFeedback {
  explicit CheckpointFeedback(TenantRegistry& tenants) : tenant_sizes(tenants) {}

  WriteCredits credits;
  TenantSizes tenant_sizes;
  EndingLeases ending_leases;
  StoredCuts stored_cuts;
  // When a checkpoint that rewrites sparse packs or releases dropped pages was last published.
  std::atomic<TimePoint> reclamation_time = kDistantPast;
};

}  // namespace fstore
