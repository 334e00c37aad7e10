#include "admission/tenant_registry.h"

#include <gtest/gtest.h>

namespace fstore {
namespace {

constexpr TimePoint kStartTime{1h};

TenantSettings make_read_limit(uint64_t rate) {
  TenantSettings settings;
  settings.limits[static_cast<size_t>(TenantLimit::kReads)] = rate;
  return settings;
}

bool try_read(TenantRegistry& registry, TenantId tenant, uint64_t rate, TimePoint now, uint64_t amount = 1) {
  const TenantSettings settings = make_read_limit(rate);
  if (!registry.is_within_rate(tenant, TenantLimit::kReads, settings, now)) return false;
  registry.record_usage(tenant, TenantLimit::kReads, settings, amount, now);
  return true;
}

TEST(TenantRuleTest, CutsTheNameAtTheConfiguredSeparator) {
  EXPECT_EQ(TenantRule(':', 0).get_tenant_name("shop:m1:orders"), "shop:m1");
  EXPECT_EQ(TenantRule().get_tenant_name("m1:orders:2027"), "m1");
  EXPECT_EQ(TenantRule().get_tenant_name("orders"), "orders");
  EXPECT_EQ(TenantRule('/', 2).get_tenant_name("eu/m1/orders"), "eu/m1");
  EXPECT_EQ(TenantRule('/', 3).get_tenant_name("eu/m1"), "eu/m1");
}

TEST(TenantRegistryTest, AllowsTheRateAndABurstOfOneSecond) {
  TenantRegistry registry;
  int admitted_count = 0;
  for (int step = 0; step < 10'000; ++step) {
    admitted_count += try_read(registry, 7, 100, kStartTime + step * 1ms) ? 1 : 0;
    ASSERT_TRUE(try_read(registry, 100 + step, 100, kStartTime + step * 1ms));
  }
  EXPECT_NEAR(admitted_count, 1100, 1);
  EXPECT_FALSE(try_read(registry, 8, 0, kStartTime));
}

TEST(TenantRegistryTest, AdmitsALargeRequestAndDelaysTheNext) {
  TenantRegistry registry;
  EXPECT_TRUE(try_read(registry, 7, 100, kStartTime, 1000));
  EXPECT_FALSE(try_read(registry, 7, 100, kStartTime + 8900ms));
  EXPECT_TRUE(try_read(registry, 7, 100, kStartTime + 9100ms));
}

TEST(TenantRegistryTest, AViewFollowsAReplacedPolicy) {
  TenantRegistry registry;
  TenantView view(registry);
  EXPECT_FALSE(view.limits_any_tenant(TenantLimit::kReads));
  registry.replace_policy({.named_settings = {{7, make_read_limit(5)}}});
  EXPECT_TRUE(view.limits_any_tenant(TenantLimit::kReads));
  EXPECT_EQ(view.get_settings(7).get_limit(TenantLimit::kReads), 5);
  EXPECT_EQ(view.get_settings(8).get_limit(TenantLimit::kReads), kUnlimited);
}

}  // namespace
}  // namespace fstore
