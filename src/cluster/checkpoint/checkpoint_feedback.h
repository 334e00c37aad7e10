#pragma once

#include <set>

#include "cluster/checkpoint/stored_cuts.h"
#include "cluster/checkpoint/tenant_sizes.h"
#include "cluster/checkpoint/write_credits.h"
#include "runtime/base/mutex.h"
#include "storage/format/lease.h"

namespace fstore {

// The leases whose end is sequenced but not committed. Thread-safe.
class EndingLeases {
 public:
  void replace_leases(std::set<LeaseId> leases) {
    const MutexLock lock(mutex_);
    leases_ = std::move(leases);
  }
  [[nodiscard]] bool contains(LeaseId lease) const {
    const MutexLock lock(mutex_);
    return leases_.contains(lease);
  }

 private:
  mutable Mutex mutex_;
  std::set<LeaseId> leases_ ABSL_GUARDED_BY(mutex_);
};

// What the checkpointer and the sequencer, which run on different executors, tell each other.
struct CheckpointFeedback {
  explicit CheckpointFeedback(TenantRegistry& tenants) : tenant_sizes(tenants) {}

  WriteCredits credits;
  TenantSizes tenant_sizes;
  EndingLeases ending_leases;
  StoredCuts stored_cuts;
};

}  // namespace fstore
