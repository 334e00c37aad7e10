// Runs consecutive seeds and prints one line for each. scripts/simulate.py runs it in parallel.
#include <CLI/CLI.hpp>
#include <array>
#include <cstdio>

#include "simulation/damage/damage_simulation.h"

// NOLINTNEXTLINE(bugprone-exception-escape): an exception is a failure of the current seed, like a signal.
int main(int argument_count, char** arguments) {
  using fstore::simulation::SimulationResult;
  using fstore::simulation::Violation;
  constexpr std::array kScenarios = {std::pair("transient", &fstore::simulation::run_simulation),
                                     std::pair("log-nodes", &fstore::simulation::run_log_node_simulation),
                                     std::pair("damage", &fstore::simulation::run_damage_simulation)};
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  std::string log_level = "off";
  std::string scenario = "all";
  CLI::App application("Simulates a cluster under faults.");
  application.add_option("seed", first_seed, "The first seed")->required();
  application.add_option("--seed-count", seed_count);
  application.add_option("--log-level", log_level, "info: faults and roles; debug: the store; trace: all replies")
      ->check(CLI::IsMember({"off", "info", "debug", "trace"}));
  application
      .add_option("--scenario", scenario,
                  "transient: the store keeps its objects; log-nodes: the same with log nodes; damage: it does not")
      ->check(CLI::IsMember({"all", "transient", "log-nodes", "damage"}));
  CLI11_PARSE(application, argument_count, arguments);

  std::map<std::string, uint64_t> seed_counts;
  bool has_failed = false;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SimulationResult result;
    for (const auto& [name, run_scenario] : kScenarios) {
      if (result.violation || (scenario != "all" && scenario != name)) continue;
      SimulationResult part = run_scenario(seed, spdlog::level::from_str(log_level));
      result.violation = part.violation;
      result.digest ^= part.digest;
      result.branch_counts.merge(part.branch_counts);
    }
    for (const auto& [branch, count] : result.branch_counts) ++seed_counts[branch];
    if (const std::optional<Violation>& violation = result.violation) {
      has_failed = true;
      fmt::print("seed {} failed {} {}\n", seed, violation->check, violation->message);
    } else {
      fmt::print("seed {} passed {:016x}\n", seed, result.digest);
    }
    static_cast<void>(std::fflush(stdout));  // After a crash, the output identifies the seed.
  }
  for (const auto& [branch, count] : seed_counts) fmt::print("branch {} {}\n", count, branch);
  return has_failed ? 1 : 0;
}
