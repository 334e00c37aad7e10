#pragma once

#include <map>
#include <set>

#include "router/nodes/delivered_positions.h"
#include "router/nodes/node_report.h"
#include "runtime/base/mutex.h"
#include "runtime/base/signal.h"

namespace fstore::router {

// Decides which processes belong to the database, for all threads of a router. Thread-safe.
//
// A duplicate of the database can have the same database id, a reused address and a higher term. So a process is
// trusted only if a trusted one has proven through the store that both use the same, in either direction. The chain
// starts at a seed. It starts again, there or at a restarted node, only once no trusted process can extend it, and
// only with a --store that a trusted process has had.
class TrustRegistry {
 public:
  // Returns whether the sender of `report` is trusted. If so, the processes that it names are too.
  bool record_report(const NodeReport& report, bool may_start_chain);
  // The process `node_id` has ended.
  void record_exit(NodeId node_id);

  [[nodiscard]] bool is_trusted(const NodeReport& report) const;
  // True if the sender of `report` cannot start a chain, because no trusted process has had its --store.
  [[nodiscard]] bool has_foreign_store(const NodeReport& report) const;
  // Empty until a chain has started, and constant afterwards.
  [[nodiscard]] std::string get_database_id() const;

  Signal chain_started;                    // The processes of the previous chain are no longer trusted.
  DeliveredPositions delivered_positions;  // Of the trusted processes' history.

 private:
  struct Process {
    TimePoint mention_time = kDistantPast;  // Of the last report by it or about it.
    // Of its last report in which it served reads. kDistantPast once it has ended.
    TimePoint contact_time = kDistantPast;
    TimePoint proof_time = kDistantPast;
    bool has_ended = false;
  };

  // A process was trusted without a link at `time`, so its history may lack the positions delivered before.
  struct UnlinkedStart {
    TimePoint time;
    Position delivered_position;
  };

  void reconcile_positions(const NodeReport& report, bool was_linked) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] bool is_linked(const NodeReport& report) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] bool is_store_foreign(uint64_t store_id) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return !store_ids_.empty() && !store_ids_.contains(store_id);
  }
  [[nodiscard]] bool can_start_chain(const NodeReport& report) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  std::map<NodeId, Process> processes_ ABSL_GUARDED_BY(mutex_);
  std::string database_id_ ABSL_GUARDED_BY(mutex_);
  std::set<uint64_t> store_ids_ ABSL_GUARDED_BY(mutex_);  // Of the processes of all chains that have had a primary.
  std::optional<UnlinkedStart> unlinked_start_ ABSL_GUARDED_BY(mutex_);
  Term term_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t claim_id_ ABSL_GUARDED_BY(mutex_) = 0;  // Of `term_`, as a process of this chain has read it from the root.
  NodeId primary_id_ ABSL_GUARDED_BY(mutex_) = 0;  // The last trusted one that has reported.
  bool has_known_primary_ ABSL_GUARDED_BY(mutex_) = false;  // A trusted process has named one since the chain started.
};

}  // namespace fstore::router
