#pragma once

#include "simulation/random.h"
#include "simulation/simulated_router.h"

namespace fstore::simulation {

// The routers of a simulation, and their own faults: crashes, pauses, partitions and resets.
class RouterFleet {
 public:
  RouterFleet(Cluster& cluster, size_t router_count, uint64_t seed);

  // These two also start the routers that are not running.
  void start_faults();
  void stop_faults();
  std::deque<SimulatedRouter>& get_routers() { return routers_; }

 private:
  Task<> run_faults(SimulatedRouter& router);

  Cluster& cluster_;
  Random random_;
  std::deque<SimulatedRouter> routers_;
  TaskGroup tasks_;
};

}  // namespace fstore::simulation
