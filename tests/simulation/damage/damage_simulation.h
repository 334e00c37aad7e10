#pragma once

#include "simulation/simulation.h"

namespace fstore::simulation {

// Like run_simulation(), for a cluster whose store loses, damages or rolls back objects, or ignores a condition.
SimulationResult run_damage_simulation(uint64_t seed, spdlog::level::level_enum log_level = spdlog::level::off);

}  // namespace fstore::simulation
