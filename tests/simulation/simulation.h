// One seeded run of a whole cluster under faults. docs/testing.md lists the faults and the checks.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "simulation/verdict.h"

namespace fstore::simulation {

struct SimulationResult {
  std::optional<Violation> violation;
  uint64_t digest = 0;  // Of the number of callbacks and every reply with its time.
  std::map<std::string, uint64_t, std::less<>> branch_counts;
};

// Every other block of this many seeds has routers, starting with the second.
inline constexpr uint64_t kSeedBlockSize = 1000;

// The result depends only on `seed`. It sets the level and the format of the default logger.
SimulationResult run_simulation(uint64_t seed, spdlog::level::level_enum log_level = spdlog::level::off);
// The same with log nodes and their faults.
SimulationResult run_log_node_simulation(uint64_t seed, spdlog::level::level_enum log_level = spdlog::level::off);

}  // namespace fstore::simulation
