#include "cluster/checkpoint/step_queue.h"

#include <gtest/gtest.h>

#include "cluster/checkpoint/fair_share.h"

namespace fstore {
namespace {

// Takes `step_count` steps, each of which is queued again. Returns the bytes by table, whose id is its step's size.
std::map<TableId, uint64_t> run_steps(StepQueue& queue, int step_count) {
  std::map<TableId, uint64_t> byte_counts;
  for (int index = 0; index < step_count; ++index) {
    const std::optional<StepQueue::Entry> entry = queue.take_step([](TenantId /*tenant*/) { return true; });
    if (!entry) break;
    queue.add_step(*entry);
    queue.charge_step(*entry, entry->table);
    byte_counts[entry->table] += entry->table;
  }
  return byte_counts;
}

TEST(StepQueueTest, TenantsGetEqualBytesWhateverTheirSteps) {
  StepQueue queue;
  for (int index = 0; index < 100; ++index) queue.add_step({1, 1000, TreeKind::kRun});
  queue.add_step({2, 10, TreeKind::kBase});
  std::map<TableId, uint64_t> byte_counts = run_steps(queue, 1010);
  EXPECT_EQ(byte_counts[1000], 10'000);
  EXPECT_EQ(byte_counts[10], 10'000);
}

TEST(StepQueueTest, MergesIntoBasesGetAQuarterOfTheirTenantsBytes) {
  StepQueue queue;
  queue.add_step({1, 100, TreeKind::kRun});
  queue.add_step({1, 200, TreeKind::kBase});
  std::map<TableId, uint64_t> byte_counts = run_steps(queue, 70);
  EXPECT_EQ(byte_counts[100], 6000);
  EXPECT_EQ(byte_counts[200], 2000);
}

TEST(FairShareTest, SmallDemandsLeaveTheirRestToTheOthers) {
  EXPECT_EQ(compute_fair_share({500, 10, 500}, 100), 45);
  EXPECT_EQ(compute_fair_share({10, 20}, 100), 90);
  EXPECT_EQ(compute_fair_share({}, 100), 100);
}

}  // namespace
}  // namespace fstore
