#pragma once

#include <map>
#include <memory>
#include <vector>

#include "engine/core/snapshot.h"
#include "runtime/base/signal.h"

namespace fstore {

// Bounds the memtables that only the snapshots of clients and their pending reads keep alive. Thread-safe.
//
// A snapshot keeps just the memtables that it began with, so only a new snapshot can add others. The budget is
// therefore enforced when the first snapshot of a checkpoint is added, and is exceeded by at most the overlay of the
// newest such checkpoint, and that of the newest snapshot of a client, which no read expires.
class SnapshotBudget {
 public:
  enum class Holder : uint8_t { kClient, kPendingRead };

  // `memory_limit_bytes` is that of the node. It must outlive this object, and be set before the first snapshot.
  explicit SnapshotBudget(const size_t& memory_limit_bytes) : memory_limit_bytes_(memory_limit_bytes) {}

  [[nodiscard]] size_t get_limit_bytes() const;
  // Returns a signal that is notified once, when the caller has to release `snapshot`. The oldest are notified first.
  std::shared_ptr<Signal> add_snapshot(const Snapshot& snapshot, Holder holder);

 private:
  // The snapshots of one checkpoint.
  struct Group {
    std::weak_ptr<Signal> expiry;
    bool has_client = false;
    std::vector<std::weak_ptr<const Memtable>> memtables;
  };

  void expire_oldest_groups() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const size_t& memory_limit_bytes_;
  Mutex mutex_;
  std::map<uint64_t, Group, std::greater<>> groups_ ABSL_GUARDED_BY(mutex_);  // By checkpoint id, newest first.
};

}  // namespace fstore
