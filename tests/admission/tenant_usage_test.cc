#include "admission/tenant_usage.h"

#include <gtest/gtest.h>

#include "support/scheduler.h"

namespace fstore {
namespace {

// A periodic stream of a million requests a second: half are small reads of one tenant, a hundredth are large writes of
// another, and the rest belong to 100,000 others.
TEST(TenantUsageTest, EstimatesRatesFromFewSamplesAndForgetsThem) {
  Scheduler scheduler;
  Executor& executor = scheduler.create_executor();
  UsageHistory history;
  UsageSampler sampler(executor, [&](const std::vector<TenantUsage>& samples) {
    EXPECT_LT(samples.size(), 5000);
    history.add_samples(samples, executor.get_time());
  });
  for (int second = 0; second < 10; ++second, scheduler.run_for(1s)) {
    for (int index = 0; index < 1'000'000; ++index) {
      const bool is_write = index % 100 == 1;
      const size_t cost_bytes = is_write ? 100'000 : 1500;
      if (!sampler.should_sample(cost_bytes)) continue;
      const std::string name = index % 2 == 0 ? "reader" : std::to_string(index % 200'000);
      sampler.add_sample(is_write ? TenantUsage{"writer", {0, 1}} : TenantUsage{name, {1}}, cost_bytes);
    }
  }
  const std::vector<TenantUsage> tenants = history.get_busiest_tenants(executor.get_time());
  ASSERT_EQ(tenants.size(), UsageHistory::kTopCount + 1);
  EXPECT_EQ(tenants[0].name, "reader");
  EXPECT_NEAR(tenants[0].amounts[0], 500'000, 50'000);
  EXPECT_EQ(tenants[1].name, "writer");
  EXPECT_NEAR(tenants[1].amounts[1], 10'000, 1000);
  EXPECT_TRUE(history.get_busiest_tenants(executor.get_time() + UsageHistory::kWindow).empty());
}

}  // namespace
}  // namespace fstore
