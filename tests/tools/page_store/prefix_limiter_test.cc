#include "tools/page_store/prefix_limiter.h"

#include "support/page_store_fixture.h"

namespace fstore {
namespace {

TEST(PrefixLimiterTest, AdmitsTheRateOfEachPrefix) {
  PrefixLimiter limiter;
  int admitted_count = 0;
  for (TimePoint now(1s); now < TimePoint(2s); now += 10us) {
    admitted_count += limiter.try_admit_request("bucket/packs/1/" + std::to_string(admitted_count), 5500, now) ? 1 : 0;
  }
  EXPECT_NEAR(admitted_count, 5500 + 550, 2);
  EXPECT_TRUE(limiter.try_admit_request("bucket/packs/2/0", 5500, TimePoint(2s)));
}

using ThrottledStoreTest = PageStoreFixture;

TEST_F(ThrottledStoreTest, ExcessGetsSlowDownAndTheClientBacksOff) {
  server_options_.latency.prefix_reads_per_second = 1;
  restart_server();
  ASSERT_TRUE(put_object("a/key", "value"));
  wait_until([&] { return send_request("GET /bucket/prefix/a/key").find("<Code>SlowDown<") != std::string::npos; });
  EXPECT_THAT(send_request("GET /bucket/prefix/b/key"), testing::StartsWith("HTTP/1.1 404"));
  EXPECT_EQ(get_body("a/key"), "value");
}

}  // namespace
}  // namespace fstore
