#include "storage/object_store/hedging_policy.h"
#include "storage/object_store/s3_response.h"
#include "storage/object_store/s3_url.h"
#include "storage/object_store/signature_v4.h"
#include "support/page_store_fixture.h"

namespace fstore {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

HttpResponse make_error_response(int status, std::string_view code) {
  return {.status = status, .body = fmt::format("<Error><Code>{}</Code><Token>secret</Token></Error>", code)};
}

TEST(S3UrlTest, ParsesHostBucketAndPrefix) {
  const S3Url url = parse_s3_url("HTTPS://store.test:443/bucket/a/b%20c").value();
  EXPECT_EQ(url.get_origin(), "https://store.test");
  EXPECT_EQ(url.bucket, "bucket");
  EXPECT_EQ(url.prefix, "a/b c/");
  EXPECT_EQ(parse_s3_url("http://[::1]:9000/bucket/").value().host, "[::1]:9000");
  EXPECT_EQ(parse_s3_url("http://store.test/bucket").value().prefix, "");
}

TEST(S3UrlTest, AddressesAmazonAsItsDocumentationDoes) {
  const auto describe_url = [](const std::string& text, const S3Defaults& defaults = {}) {
    const S3Url url = parse_s3_url(text, defaults).value();
    return fmt::format("{}{} {} {}", url.get_origin(), url.get_path(url.prefix + "root"), url.region, url.is_amazon);
  };
  const std::string virtual_hosted = "https://shop.s3.eu-west-1.amazonaws.com/a/root eu-west-1 true";
  EXPECT_EQ(describe_url("s3://shop/a", {.region = "eu-west-1"}), virtual_hosted);
  EXPECT_EQ(describe_url("s3://shop/a/?region=eu-west-1", {.region = "us-east-2"}), virtual_hosted);
  EXPECT_EQ(describe_url("https://shop.s3.eu-west-1.amazonaws.com/a", {.region = "us-east-2"}), virtual_hosted);
  EXPECT_EQ(describe_url("s3://shop"), "https://shop.s3.amazonaws.com/root  true");
  EXPECT_EQ(describe_url("s3://my.shop?region=cn-north-1"),
            "https://s3.cn-north-1.amazonaws.com.cn/my.shop/root cn-north-1 true");
  EXPECT_EQ(describe_url("https://a.s3-fips.dualstack.us-gov-west-1.amazonaws.com"),
            "https://a.s3-fips.dualstack.us-gov-west-1.amazonaws.com/root us-gov-west-1 true");
  EXPECT_EQ(parse_s3_url("https://bucket.vpce-1.s3.us-east-1.vpce.amazonaws.com/shop/a")->bucket, "shop");
  EXPECT_EQ(describe_url("s3://shop/a%20b", {.endpoint = "http://store.test:9000/"}),
            "http://store.test:9000/shop/a%20b/root  false");
  EXPECT_TRUE(parse_s3_url("https://bucket.vpce-1.s3.us-east-1.vpce.amazonaws.com/shop")->is_amazon);
  EXPECT_FALSE(parse_s3_url("https://s3-1.us-east-1.elb.amazonaws.com/shop")->is_amazon);
  EXPECT_FALSE(parse_s3_url("https://s3.amazonaws.com.test/shop")->is_amazon);
}

TEST(S3UrlTest, NamesTheCauseOfARejection) {
  for (const auto& [url, cause] : std::map<std::string, std::string>{{"ftp://store.test/bucket", "scheme"},
                                                                     {"s3://a--use1-az4--x-s3", "S3 Express"},
                                                                     {"s3://a?encryption=secret", "AES256"},
                                                                     {"s3://a?kms-key=a%0d%0asecret", "ARN"},
                                                                     {"s3://a?region=secret/", "region"},
                                                                     {"s3://a:1/b", "bucket name"},
                                                                     {"http://store.test", "bucket is missing"},
                                                                     {"http://store.test:99999/bucket", "Port"},
                                                                     {"http://store.test/_bucket", "bucket name"},
                                                                     {"http://store.test/a//b", "empty segment"},
                                                                     {"http://store.test/a?b=secret", "query"},
                                                                     {"http://a:secret@store.test/a", "AWS_"}}) {
    const auto result = parse_s3_url(url);
    ASSERT_TRUE(has_error(result, ErrorCode::kInvalidArgument, cause)) << url;
    EXPECT_THAT(result.error().message, Not(HasSubstr("secret")));
  }
}

class SignatureTest : public testing::Test {
 protected:
  SignatureTest() { RequestSigner(credentials_, "eu-west-1").sign_request(head_, time_); }

  std::string get_error_code() {
    const auto result = verify_signature(head_, kUnsignedPayload, std::span(&credentials_, 1), time_);
    return result ? "" : result.error().code;
  }

  Credentials credentials_{"key", "secret", "token"};
  std::chrono::system_clock::time_point time_ = std::chrono::system_clock::from_time_t(1'700'000'000);
  HttpRequestHead head_{
      .method = "GET",
      .path = "/bucket/a b=c",
      .query = {{"prefix", "x/y"}},
      .headers = {{"host", "store.test"}, {"range", "bytes=0-9"}, {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"}}};
};

TEST_F(SignatureTest, MatchesTheSignatureThatBotocoreComputes) {
  EXPECT_THAT(head_.headers["authorization"],
              EndsWith("Signature=b89503a267ddc97f0c033e2460876aa0a6f289be69b272810f26fa955ed4c8a2"));
  EXPECT_EQ(get_error_code(), "");
}

TEST_F(SignatureTest, RejectsAModifiedRequest) {
  head_.headers["range"] = "bytes=0-10";
  EXPECT_EQ(get_error_code(), "SignatureDoesNotMatch");
  head_.headers["authorization"] = "AWS key:signature";
  EXPECT_EQ(get_error_code(), "AccessDenied");
}

TEST_F(SignatureTest, RejectsAnOldTimestamp) {
  time_ += 14min;
  EXPECT_EQ(get_error_code(), "");
  time_ += 2min;
  EXPECT_EQ(get_error_code(), "RequestTimeTooSkewed");
}

TEST(S3ResponseTest, ReturnsOnlyTheRequestedRange) {
  const auto parse = [](int status, const char* content_range, const char* body) {
    return parse_get_response({status, {{"etag", "1"}, {"content-range", content_range}}, body}, ByteRange{2, 3});
  };
  EXPECT_EQ(*parse(206, "bytes 2-4/9", "abc").value().body, "abc");
  EXPECT_TRUE(has_error(parse(200, "", "abc"), ErrorCode::kInvalidArgument, "ignored the Range"));
  EXPECT_TRUE(has_error(parse(206, "bytes 0-2/9", "abc"), ErrorCode::kCorrupt));
  EXPECT_TRUE(has_error(parse(206, "bytes 2-3/4", "ab"), ErrorCode::kCorrupt));
  EXPECT_TRUE(has_error(parse(206, "bytes 2-4/9", "ab"), ErrorCode::kUnavailable));
}

TEST(S3ResponseTest, DoesNotTakeAMissingBucketAsProofOfAbsence) {
  const HttpResponse response = make_error_response(404, "NoSuchBucket");
  EXPECT_TRUE(has_error(parse_get_response(response, std::nullopt), ErrorCode::kUnavailable));
  EXPECT_TRUE(has_error(parse_list_response(response, ""), ErrorCode::kUnavailable));
  EXPECT_TRUE(has_error(parse_delete_response(response), ErrorCode::kUnavailable));
  EXPECT_TRUE(has_error(parse_put_response(response, true), ErrorCode::kUnavailable));
}

TEST(S3ResponseTest, DoesNotTakeABare404AsProofOfAbsence) {
  const HttpResponse response{.status = 404, .body = "<html>not found</html>"};
  EXPECT_TRUE(has_error(parse_get_response(response, std::nullopt), ErrorCode::kInvalidArgument, "no S3 error code"));
}

TEST(S3ResponseTest, ClassifiesErrorsWithoutQuotingOtherElements) {
  for (const auto& [status, s3_code, expected] : {std::tuple{404, "NoSuchKey", ErrorCode::kPreconditionFailed},
                                                  {412, "PreconditionFailed", ErrorCode::kPreconditionFailed},
                                                  {409, "ConditionalRequestConflict", ErrorCode::kUnavailable},
                                                  {429, "TooManyRequests", ErrorCode::kUnavailable},
                                                  {499, "ClientDisconnected", ErrorCode::kUnavailable},
                                                  {500, "InternalError", ErrorCode::kUnavailable},
                                                  {400, "RequestTimeout", ErrorCode::kUnavailable},
                                                  {507, "XMinioStorageFull", ErrorCode::kStoreFull},
                                                  {403, "QuotaExceeded", ErrorCode::kStoreFull},
                                                  {400, "ExpiredToken", ErrorCode::kPermissionDenied},
                                                  {301, "PermanentRedirect", ErrorCode::kInvalidArgument},
                                                  {501, "NotImplemented", ErrorCode::kInvalidArgument}}) {
    const auto result = parse_put_response(make_error_response(status, s3_code), /*has_if_match=*/true);
    ASSERT_TRUE(has_error(result, expected, fmt::format("HTTP {} \"{}", status, s3_code)));
    EXPECT_THAT(result.error().message, Not(HasSubstr("secret")));
  }
}

TEST(S3ResponseTest, OnlyAPutFailsItsPrecondition) {
  const HttpResponse response = make_error_response(412, "PreconditionFailed");
  EXPECT_TRUE(has_error(parse_get_response(response, std::nullopt), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(parse_put_response(response, /*has_if_match=*/false), ErrorCode::kPreconditionFailed));
}

TEST(S3ResponseTest, RejectsAnIncompleteListing) {
  EXPECT_TRUE(has_error(parse_list_response({.body = "<ListBucketResult><Contents>"}, ""), ErrorCode::kUnavailable));
  const HttpResponse without_token{.body = "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"};
  EXPECT_TRUE(has_error(parse_list_response(without_token, ""), ErrorCode::kInvalidArgument));
}

TEST(HedgingPolicyTest, FollowsRecentLatenciesAndLimitsTheRate) {
  HedgingPolicy policy;
  EXPECT_EQ(policy.get_delay(), std::nullopt);
  int hedge_count = 0;
  for (int index = 0; index < 1000; ++index) {
    policy.record_latency(index % 50 == 0 ? 1s : 20ms);
    if (policy.try_acquire_hedge()) ++hedge_count;
  }
  EXPECT_EQ(hedge_count, 100);
  EXPECT_EQ(policy.get_delay(), 20ms);
  for (int index = 0; index < 300; ++index) policy.record_latency(5ms);
  EXPECT_EQ(policy.get_delay(), 5ms);
}

}  // namespace
}  // namespace fstore
