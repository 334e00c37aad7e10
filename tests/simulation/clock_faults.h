#pragma once

#include "simulation/fault_injector.h"
#include "simulation/store_auditor.h"

namespace fstore::simulation {

// Keeps stepping either the nodes' wall clocks or the store's `Date`, and widens the auditor's tolerances by what the
// guarantees allow for those errors.
class ClockFaults {
 public:
  ClockFaults(Cluster& cluster, Workload& workload, FaultInjector& faults, StoreAuditor& store, uint64_t seed)
      : cluster_(cluster), workload_(workload), faults_(faults), store_(store), random_(seed) {}

  void start_faults() { tasks_.spawn(step_clocks()); }
  void stop_faults();
  // Called when a primary's clocks disagree, also without faults.
  void observe_disagreement();

 private:
  Task<> step_clocks();

  Cluster& cluster_;
  Workload& workload_;
  FaultInjector& faults_;
  StoreAuditor& store_;
  Random random_;
  bool has_wrong_clock_ = false;  // Now or earlier.
  Duration max_error_{};          // Of a clock that was ahead.
  TaskGroup tasks_;
};

}  // namespace fstore::simulation
