#include "simulation/simulation.h"

#include <absl/functional/function_ref.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <iostream>
#include <set>

#include "simulation/damage/damage_simulation.h"

namespace fstore::simulation {
namespace {

constexpr uint64_t kSeedCount = FSTORE_IS_SANITIZED ? 30 : 800;
constexpr uint64_t kMaxSeedFactor = 5;
constexpr uint64_t kReplayedSeedCount = FSTORE_IS_SANITIZED ? 3 : 30;

constexpr std::array kExpectedBranches = {
    "absent cache member removed",
    "adoption does not wait for the disk",
    "adoption from the full catalog",
    "adoption rebased outside the lock",
    "adoption rebased under the lock",
    "adoption skips checkpoints",
    "adoption waits for a peer",
    "cache members restored",
    "cached rows updated",
    "candidate lost the root update",
    "candidate superseded while sealing",
    "checkpoint held for an export",
    "checkpoint waits for the log",
    "clocks disagree",
    "compact index decoded",
    "compact index searched",
    "compressed leaf decoded",
    "compressed leaf searched",
    "compressed row decoded",
    "checkpoints adopted beside a slow member",
    "copy kept packs of an earlier run",
    "copy killed",
    "corrupt page",
    "corrupt reply from a peer",
    "damaged copy from a peer rejected",
    "damaged pack on the disk",
    "deposed primary failed to publish a checkpoint",
    "deposed primary refused to certify freshness",
    "disk covers the database",
    "disk records overlap",
    "disk suspended",
    "downloader did not pass a pack on",
    "empty slot below the log floor",
    "expired rows deleted",
    "feed cursor expired",
    "feed read before the newest checkpoint",
    "feed tail restarted",
    "full overlay adopts an earlier checkpoint",
    "gap in the replication stream",
    "garbage collected on a full store",
    "history replayed across a seal",
    "history replayed again for a renamed table",
    "history thinned",
    "hot entry decoded",
    "import committed in a later term",
    "import refused after its expiry",
    "lease expired",
    "lease released without a log record",
    "log application paused for adoption",
    "log writer met a seal",
    "merge deferred",
    "merge forced by a purge",
    "merge in several steps",
    "merge postponed because a page is unreadable",
    "merge waits while compactions are busy",
    "compaction finished below another one",
    "runs merged into a run",
    "object collected",
    "pack copied from a peer",
    "pack displaced from the disk",
    "pack held for an export",
    "pack held for an export during a compaction",
    "pack held for the history",
    "pack held for the history during a compaction",
    "pack rewritten for a purge",
    "page compressed",
    "page read from a peer",
    "page relocated",
    "pages fetched because their inputs are not cached",
    "past position compared with the model",
    "past time compared with the model",
    "peer challenged",
    "peer of another database contacted",
    "peers cover the database",
    "peers timed out",
    "primary could not be verified",
    "primary of a copy rejected",
    "primary stepped down",
    "purge finished in a later term",
    "read failed its final check",
    "restart from a checkpoint",
    "root update confirmed by reading it back",
    "root update repeated after the format was raised",
    "run written because a page is unreadable",
    "seal filled a hole among segments",
    "seal landed in a collected slot",
    "seal read from the store",
    "segment confirmed by reading it back",
    "slot filled before it was sealed",
    "slow copy from a peer abandoned",
    "slow download reassigned",
    "string write matches several records",
    "sweep suspended for a page",
    "takeover from a primary that has exited",
    "takeover from a silent primary",
    "takeover from a stalled primary",
    "takeover on request during a compaction",
    "checkpoint adopted while a segment is applied",
    "segment applied in slices",
    "time to live has a lower bound",
    "transaction validated in slices",
    "write suspended for a page",
    "write waits for a large transaction",
    "write waits for a merge",
    "write waits for its share of the overlay",
    "writes refused because the store is full",
    "writes refused because the store is full during a compaction",
};

// Any change of the code gives the seeds other executions, so a fixed set of seeds can miss a branch by chance. Further
// seeds therefore run while one is missing. `get_seed` takes consecutive indexes.
void check_seeds(absl::FunctionRef<SimulationResult(uint64_t, spdlog::level::level_enum)> run_seed,
                 absl::FunctionRef<uint64_t(uint64_t)> get_seed, uint64_t seed_count, uint64_t replayed_count,
                 std::set<std::string> missing_branches) {
  if (FSTORE_IS_SANITIZED) missing_branches.clear();  // Too few seeds for the rarest branches.
  std::map<std::string, uint64_t> seed_counts;        // By branch.
  for (uint64_t index = 0; index < (missing_branches.empty() ? 1 : kMaxSeedFactor) * seed_count; ++index) {
    const uint64_t seed = get_seed(index);
    std::cout << "seed " << seed << ' ' << std::flush;  // Identifies the seed after a crash.
    const SimulationResult result = run_seed(seed, spdlog::level::off);
    if (const std::optional<Violation>& violation = result.violation) {
      FAIL() << violation->check << ": " << violation->message << "\nReplay: fstore_simulator " << seed
             << " --log-level debug";
    }
    for (const auto& [branch, count] : result.branch_counts) {
      missing_branches.erase(branch);
      ++seed_counts[branch];
    }
    if (index >= replayed_count) continue;
    EXPECT_EQ(run_seed(seed, spdlog::level::off).digest, result.digest) << "seed " << seed;
  }
  EXPECT_THAT(missing_branches, testing::IsEmpty());
  EXPECT_LE(seed_counts["time to live is below its lower bound"],
            3 + seed_counts["time to live has a lower bound"] / 5);
}

// The even blocks of seeds have no routers, and the odd ones have.
uint64_t get_direct_seed(uint64_t index) { return index + index / kSeedBlockSize * kSeedBlockSize; }
uint64_t get_routed_seed(uint64_t index) { return get_direct_seed(index) + kSeedBlockSize; }

TEST(SimulationTest, SeedsPassAndReachEveryRareBranch) {
  check_seeds(run_simulation, get_direct_seed, kSeedCount, 0, {kExpectedBranches.begin(), kExpectedBranches.end()});
}

TEST(SimulationTest, SeedsWithRoutersPassAndReachTheirRareBranches) {
  std::set<std::string> branches;
  for (const std::string branch :
       {"answered a write with INDETERMINATE", "ejected a node", "hedged a read", "lost a snapshot",
        "reached another process than it had verified", "refused an unverified seed", "repeated a read after a failure",
        "repeated a read that became stale", "repeated a read that went backward", "repeated a refused read",
        "repeated a refused write"}) {
    branches.insert("router " + branch);
  }
  check_seeds(run_simulation, get_routed_seed, kSeedCount / 5, 3, branches);
}

TEST(SimulationTest, SeedsWithLogNodesPassAndReachTheirRareBranches) {
  const auto get_seed = [](uint64_t index) { return index % 4 == 3 ? get_routed_seed(index) : get_direct_seed(index); };
  check_seeds(
      run_log_node_simulation, get_seed, kSeedCount / 4, 4,
      {"batch committed on log nodes", "commits and fresh reads during an outage of the store", "generation closed",
       "generation of two members opened", "generation replaced without a pause", "log disk damaged",
       "log node exits after a failed write", "log node trimmed", "store commit after the loss of two log nodes",
       "switch repeated after another update of the root", "tail of a generation stored",
       "takeover while a log node hangs", "feed waits for the batches of log nodes to reach the store"});
}

TEST(SimulationTest, SeedsWithDamagePassAndReachTheirRareBranches) {
  check_seeds(run_damage_simulation, std::identity(), kSeedCount / 3, 10,
              {"lost segment restored from a node", "repair discards writes", "repair keeps all writes",
               "token of a lost write refused", "generation recovered with an accepted loss",
               "members have trimmed beyond the root", "hidden generation restored", "switch stopped by a seal",
               "replaced segment read from its copy"});
}

TEST(SimulationTest, SeedReplaysExactly) {
  std::vector<SimulationResult> results;
  std::set<uint64_t> digests;
  for (uint64_t seed = 0; seed < kReplayedSeedCount; ++seed) {
    digests.insert(results.emplace_back(run_simulation(seed)).digest);
  }
  EXPECT_EQ(digests.size(), kReplayedSeedCount);
  // The reverse order gives each seed other heap addresses and other predecessors.
  for (uint64_t seed = kReplayedSeedCount; seed-- > 0;) {
    const SimulationResult replay = run_simulation(seed);
    EXPECT_EQ(replay.digest, results[seed].digest) << "seed " << seed;
    EXPECT_EQ(replay.branch_counts, results[seed].branch_counts) << "seed " << seed;
  }
}

}  // namespace
}  // namespace fstore::simulation
