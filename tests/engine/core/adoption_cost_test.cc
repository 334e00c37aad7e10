// The work of adoption, measured in allocations: every copied map node and every opened handle is one.
#include <gtest/gtest.h>

#include "engine/core/engine.h"
#include "support/scheduler.h"

namespace fstore {

namespace {
thread_local size_t allocation_count = 0;
}  // namespace

// The linker option --wrap routes operator new through this pair, which leaves the sanitizers' allocators in use.
void* allocate_uncounted(size_t byte_count) asm("__real__Znwm");  // NOLINT(misc-use-internal-linkage)
void* allocate_counted(size_t byte_count) asm("__wrap__Znwm");    // NOLINT(misc-use-internal-linkage)
void* allocate_counted(size_t byte_count) {
  ++allocation_count;
  return allocate_uncounted(byte_count);
}

namespace {

struct AllocationCounts {
  size_t drop;
  size_t prepare;
  size_t commit;
};

// Adopts a checkpoint that changes `changed_count` tables, with one table dropped between the phases.
AllocationCounts count_allocations(TableId table_count, TableId changed_count) {
  Scheduler scheduler;
  Reclaimer reclaimer;
  Engine engine(reclaimer, scheduler.create_executor());
  Catalog catalog{.checkpoint = {1}};
  for (TableId id = 1; id <= table_count; ++id) catalog.tables[id] = {id, std::to_string(id), {{.row_count = 1}}};
  engine.restart_from_checkpoint(catalog);
  Catalog changes{.checkpoint = {2}};
  for (TableId id = 1; id <= changed_count; ++id) changes.tables[id] = {id, std::to_string(id), {{.row_count = 2}}};
  SegmentBuilder builder;
  builder.add_record({{OperationType::kDropTable, 1, "1"}});
  const Segment segment = decode_segment(builder.finish_segment({})).value();

  AllocationCounts counts{};
  allocation_count = 0;
  AdoptionPlan plan = AdoptionPlan::prepare(*engine.get_snapshot(), changes);
  counts.prepare = std::exchange(allocation_count, 0);
  EXPECT_TRUE(engine.apply_segment(segment));
  counts.drop = std::exchange(allocation_count, 0);
  EXPECT_TRUE(engine.commit_adoption(std::move(plan)));
  counts.commit = allocation_count;
  EXPECT_EQ(engine.get_snapshot()->handles.size(), table_count - 1);
  return counts;
}

TEST(AdoptionCostTest, WorkGrowsOnlyWithMapDepthNotWithTableCount) {
  constexpr size_t kAddedLevelCount = 2;
  const AllocationCounts small = count_allocations(250, 10);
  const AllocationCounts large = count_allocations(64000, 10);
  EXPECT_GE(small.prepare, 10);
  EXPECT_LE(large.prepare, small.prepare + kAddedLevelCount);
  EXPECT_LE(large.commit, small.commit + kAddedLevelCount);
  EXPECT_LE(large.drop, small.drop + 3 * kAddedLevelCount);  // A drop edits three maps.
}

TEST(AdoptionCostTest, CommitWorkDoesNotGrowWithChangedTableCount) {
  EXPECT_LE(count_allocations(16000, 16000).commit, count_allocations(16000, 1).commit);
}

}  // namespace
}  // namespace fstore
