#include "storage/object_store/signature_v4.h"
#include "storage/object_store/store_clock_estimator.h"
#include "support/page_store_fixture.h"

namespace fstore {
namespace {

// The example in S3's documentation of query parameter authentication.
TEST(PresigningTest, MatchesDocumentedSignatureAndExpires) {
  const std::vector<Credentials> credentials{{"AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}};
  const std::chrono::sys_seconds time(1'369'353'600s);
  HttpRequestHead head{.method = "GET", .path = "/test.txt", .headers = {{"host", "examplebucket.s3.amazonaws.com"}}};
  RequestSigner(credentials[0], "us-east-1").presign_request(head, time, 24h);
  EXPECT_EQ(head.query["X-Amz-Signature"], "aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404");
  EXPECT_TRUE(verify_signature(head, "", credentials, time + 1h));
  EXPECT_FALSE(verify_signature(head, "", credentials, time - 1h));
  EXPECT_TRUE(verify_expiry(head, time + 24h - 1s));
  EXPECT_FALSE(verify_expiry(head, time + 24h));
  head.query["X-Amz-Expires"] = "86401";
  EXPECT_FALSE(verify_signature(head, "", credentials, time));
}

constexpr uint64_t kStoreTimeMs = 1'800'000'000'000;
constexpr uint64_t kErrorMs = 600'000;
constexpr TimePoint kNow(1h);

TEST(StoreClockEstimatorTest, IgnoresOneClockThatIsAhead) {
  StoreClockEstimator clock;
  clock.record_date(kStoreTimeMs + kErrorMs, kNow);
  EXPECT_EQ(clock.estimate_time_ms(kStoreTimeMs, kNow), kStoreTimeMs);
  clock.record_date(kStoreTimeMs - 900, kNow);
  // A request that was late only just does not prove `Date` wrong.
  clock.record_refusal(kStoreTimeMs, kNow);
  EXPECT_EQ(clock.estimate_time_ms(kStoreTimeMs + kErrorMs, kNow), kStoreTimeMs);
}

TEST(StoreClockEstimatorTest, OneRefusalExcludesOneClockThatIsBehind) {
  StoreClockEstimator clock;
  clock.record_date(kStoreTimeMs, kNow);
  clock.record_refusal(kStoreTimeMs - kErrorMs + 4000, kNow);
  EXPECT_EQ(clock.estimate_time_ms(kStoreTimeMs - kErrorMs, kNow), kStoreTimeMs);
}

TEST(StoreClockEstimatorTest, RefusalOverridesBothClocksTemporarily) {
  StoreClockEstimator clock;
  clock.record_date(kStoreTimeMs, kNow);
  clock.record_refusal(kStoreTimeMs + kErrorMs, kNow);
  EXPECT_EQ(clock.estimate_time_ms(kStoreTimeMs, kNow), kStoreTimeMs + kErrorMs);
  EXPECT_EQ(clock.estimate_time_ms(kStoreTimeMs + 3'600'000, kNow + 1h), kStoreTimeMs + 3'600'000);
}

TEST(StoreClockEstimatorTest, SignsWithTheDateOfASkewRefusalUntilThatIsRefusedToo) {
  constexpr uint64_t kWrongTimeMs = kStoreTimeMs + 2 * kErrorMs;
  StoreClockEstimator clock;
  clock.record_date(kWrongTimeMs, kNow);
  EXPECT_EQ(clock.get_signing_time_ms(kStoreTimeMs, kNow), kStoreTimeMs);
  clock.record_skew_refusal(kWrongTimeMs, kStoreTimeMs, kNow);
  for (const uint64_t wall_time_ms : {kWrongTimeMs, kStoreTimeMs, uint64_t{0}})
    EXPECT_EQ(clock.get_signing_time_ms(wall_time_ms, kNow + 1s), kStoreTimeMs + 1000);
  clock.record_skew_refusal(kStoreTimeMs, kStoreTimeMs - 900, kNow);
  EXPECT_EQ(clock.get_signing_time_ms(kWrongTimeMs, kNow), kWrongTimeMs);
}

}  // namespace
}  // namespace fstore
