#include "admission/tenant_totals.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "support/scheduler.h"

namespace fstore {
namespace {

// The tenants cause rehashes of the counter's map, and more than one publication before its timer.
TEST(TenantCounter, CountsRepeatedAndAlternatingTenantsExactly) {
  constexpr size_t kTenantCount = 10'000;
  Scheduler scheduler;
  Executor& executor = scheduler.create_executor();
  const Executor::Scope scope(executor);
  TenantTotals totals;
  TenantCounter counter(executor,
                        [&](const TenantCounter::Increments& increments) { totals.add_increments(increments); });
  for (int round = 0; round < 2; ++round) {
    counter.count_read("frequent", 0);
    for (size_t index = 0; index < kTenantCount; ++index) {
      const std::string tenant = fmt::format("tenant{}", index);
      counter.count_read(tenant, 10);
      counter.count_write(tenant, 3, 20);
      counter.count_read("frequent", 1);
    }
    const TimePoint end_time = executor.get_time() + 1s;
    ASSERT_TRUE(scheduler.run_until([&] { return executor.get_time() >= end_time; }));
  }
  auto tenants = totals.list_tenants();
  EXPECT_EQ(tenants["frequent"], (TenantCounts{2 * kTenantCount + 2, 2 * kTenantCount, 0, 0}));
  tenants.erase("frequent");
  ASSERT_EQ(tenants.size(), kTenantCount);
  for (const auto& [name, counts] : tenants) ASSERT_EQ(counts, (TenantCounts{2, 20, 6, 40})) << name;
}

}  // namespace
}  // namespace fstore
