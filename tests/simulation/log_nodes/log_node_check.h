#pragma once

#include "simulation/fault_injector.h"

namespace fstore::simulation {

// Checks what log nodes promise about availability, in a cluster that has recovered from its faults.
class LogNodeCheck {
 public:
  LogNodeCheck(Cluster& cluster, Workload& workload, StoreAuditor& store, FaultInjector& faults, uint64_t seed)
      : cluster_(cluster), workload_(workload), store_(store), faults_(faults), random_(seed) {}

  // Succeeds once the generation has the chosen log nodes, and no disk holds a batch or another generation. A write
  // must then reach the store within a second.
  Task<Status> check_steady_state();
  // Follows check_steady_state(). Injects one fault during which the cluster must work, and ends it.
  Task<Status> check_availability();

 private:
  [[nodiscard]] Status check_members() const;
  Task<Status> lose_one_member();
  Task<Status> lose_quorum();
  Task<Status> cut_off_store();
  Task<Status> depose_primary();
  // Returns once the root names a generation on other log nodes, while the primary still waits for that reply.
  Task<> start_unconfirmed_switch(size_t primary_index);
  // Fails unless one write, and then a LATEST read on each node, succeed at the first attempt.
  Task<Status> check_requests_succeed(std::string_view situation, bool allows_full_overlay = false);
  Task<Status> wait_for_commit(std::string_view situation);
  [[nodiscard]] std::vector<SimulatedLogNode*> list_members() const;

  Cluster& cluster_;
  Workload& workload_;
  StoreAuditor& store_;
  FaultInjector& faults_;
  Random random_;
};

}  // namespace fstore::simulation
