#pragma once

#include "simulation/workload.h"

namespace fstore::simulation {

// Gives one member of a healthy cluster a slow or hung disk, a slow link or a slow processor, while rows are written.
class SlowMemberCheck {
 public:
  SlowMemberCheck(Cluster& cluster, Workload& workload, StoreAuditor& store, uint64_t seed)
      : cluster_(cluster), workload_(workload), store_(store), random_(seed) {}

  // Fails if that delays the adoption of a checkpoint on another node by more than the time that detection takes.
  Task<Status> run();

 private:
  // Returns a description of the fault.
  std::string_view start_fault(SimulatedNode& node);
  // Returns the longest time from the publication of a checkpoint to its adoption, or 0 after a takeover.
  Task<Duration> measure_adoption_delay(const SimulatedNode& excluded_node, Duration duration);

  Cluster& cluster_;
  Workload& workload_;
  StoreAuditor& store_;
  Random random_;
};

}  // namespace fstore::simulation
