#include "simulation/simulation.h"

#include <gtest/gtest.h>

#include <array>
#include <iostream>
#include <set>

#include "simulation/damage/damage_simulation.h"

namespace fstore::simulation {
namespace {

constexpr uint64_t kSeedCount = FSTORE_IS_SANITIZED ? 30 : 800;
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
    "transaction validated in slices",
    "write suspended for a page",
    "write waits for a large transaction",
    "write waits for a merge",
    "write waits for its share of the overlay",
    "writes refused because the store is full",
    "writes refused because the store is full during a compaction",
};

TEST(SimulationTest, SeedsPassAndReachEveryRareBranch) {
  std::set<std::string> reached_branches;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    std::cout << "seed " << seed << ' ' << std::flush;  // Identifies the seed after a crash.
    const SimulationResult result = run_simulation(seed);
    if (const std::optional<Violation>& violation = result.violation) {
      FAIL() << violation->check << ": " << violation->message << "\nReplay: fstore_simulator " << seed
             << " --log-level debug";
    }
    for (const auto& [branch, count] : result.branch_counts) reached_branches.insert(branch);
  }
  if (FSTORE_IS_SANITIZED) return;  // Too few seeds for the rarest branches.
  for (const char* branch : kExpectedBranches) EXPECT_TRUE(reached_branches.contains(branch)) << branch;
}

TEST(SimulationTest, SeedsWithRoutersPassAndReachTheirRareBranches) {
  std::set<std::string> reached_branches;
  for (uint64_t seed = kSeedBlockSize; seed < kSeedBlockSize + kSeedCount / 5; ++seed) {
    std::cout << "seed " << seed << ' ' << std::flush;
    const SimulationResult result = run_simulation(seed);
    ASSERT_FALSE(result.violation) << result.violation->check << ": " << result.violation->message;
    if (seed < kSeedBlockSize + 3) {
      EXPECT_EQ(run_simulation(seed).digest, result.digest);
    }
    for (const auto& [branch, count] : result.branch_counts) reached_branches.insert(branch);
  }
  if (FSTORE_IS_SANITIZED) return;
  for (const std::string branch :
       {"answered a write with INDETERMINATE", "ejected a node", "hedged a read", "lost a snapshot",
        "reached another process than it had verified", "refused an unverified seed", "repeated a read after a failure",
        "repeated a read that became stale", "repeated a read that went backward", "repeated a refused read",
        "repeated a refused write"}) {
    EXPECT_TRUE(reached_branches.contains("router " + branch)) << branch;
  }
}

TEST(SimulationTest, SeedsWithLogNodesPassAndReachTheirRareBranches) {
  std::set<std::string> reached_branches;
  for (uint64_t index = 0; index < kSeedCount / 4; ++index) {
    const uint64_t seed = index % 4 == 3 ? kSeedBlockSize + index : index;
    std::cout << "seed " << seed << ' ' << std::flush;
    const SimulationResult result = run_log_node_simulation(seed);
    ASSERT_FALSE(result.violation) << result.violation->check << ": " << result.violation->message;
    for (const auto& [branch, count] : result.branch_counts) reached_branches.insert(branch);
    if (index >= 4) continue;
    EXPECT_EQ(run_log_node_simulation(seed).digest, result.digest);
  }
  for (const char* branch :
       {"batch committed on log nodes", "commits and fresh reads during an outage of the store", "generation closed",
        "generation of two members opened", "generation replaced without a pause", "log disk damaged",
        "log node exits after a failed write", "log node trimmed", "store commit after the loss of two log nodes",
        "switch repeated after another update of the root", "tail of a generation stored",
        "takeover while a log node hangs", "feed waits for the batches of log nodes to reach the store"}) {
    EXPECT_TRUE(FSTORE_IS_SANITIZED || reached_branches.contains(branch)) << branch;
  }
}

TEST(SimulationTest, SeedsWithDamagePassAndReachTheirRareBranches) {
  std::set<std::string> reached_branches;
  for (uint64_t seed = 0; seed < kSeedCount / 3; ++seed) {
    const SimulationResult result = run_damage_simulation(seed);
    ASSERT_FALSE(result.violation) << "seed " << seed << ": " << result.violation->message;
    for (const auto& [branch, count] : result.branch_counts) reached_branches.insert(branch);
    if (seed >= 10) continue;
    EXPECT_EQ(run_damage_simulation(seed).digest, result.digest) << "seed " << seed;
  }
  for (const char* branch : {"lost segment restored from a node", "repair discards writes", "repair keeps all writes",
                             "token of a lost write refused", "generation recovered with an accepted loss",
                             "members have trimmed beyond the root"}) {
    EXPECT_TRUE(FSTORE_IS_SANITIZED || reached_branches.contains(branch)) << branch;
  }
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
