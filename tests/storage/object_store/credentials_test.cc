// No test here runs the provider chain.
#include "storage/object_store/request_authorizer.h"
#include "support/page_store_fixture.h"

namespace fstore {
namespace {

TEST(CredentialChainTest, OtherStoresNeverUseAMetadataServiceBeyondLoopback) {
  Environment environment = {{"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "/role"},
                             {"AWS_CONTAINER_CREDENTIALS_FULL_URI", "http://localhost@metadata.test/"},
                             {"AWS_EC2_METADATA_SERVICE_ENDPOINT", "http://127.0.0.1.metadata.test/"},
                             {"AWS_EC2_METADATA_DISABLED", "false"}};
  EXPECT_EQ(select_chain_environment({}, false), std::nullopt);
  EXPECT_EQ(select_chain_environment(environment, false), std::nullopt);
  EXPECT_EQ(select_chain_environment(environment, true), environment);
  environment["AWS_PROFILE"] = "shop";
  EXPECT_EQ(select_chain_environment(environment, false),
            Environment({{"AWS_PROFILE", "shop"}, {"AWS_EC2_METADATA_DISABLED", "true"}}));
}

TEST(RequestAuthorizerTest, SendsChecksumsAlsoWithoutCredentials) {
  RequestAuthorizer authorizer(std::make_shared<CredentialSource>(std::nullopt, nullptr), "us-east-1", true);
  HttpRequestHead head;
  const std::string body = "abc";
  authorizer.authorize_request(head, &body, {});
  EXPECT_EQ(head.headers,
            HttpFields({{"x-amz-checksum-sha256", "ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0="},
                        {"x-amz-content-sha256", "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"}}));
}

TEST(RequestAuthorizerTest, RejectionReplacesTheCredentialsAndAMissingRightDoesNot) {
  const auto source = std::make_shared<CredentialSource>(
      ExpiringCredentials{{"old", "secret", "token"}},
      [](const std::stop_token& /*stop_token*/) { return ExpiringCredentials{{"new", "secret"}}; });
  RequestAuthorizer authorizer(source, "us-east-1", false);
  HttpRequestHead head;
  authorizer.authorize_request(head, nullptr, {});
  EXPECT_FALSE(authorizer.observe_response({403, {}, "<Error><Code>AccessDenied</Code></Error>"}, TimePoint(1s)));
  for (const Duration time : {2s, 5s}) {
    EXPECT_TRUE(authorizer.observe_response({400, {}, "<Error><Code>ExpiredToken</Code></Error>"}, TimePoint(time)));
  }
  EXPECT_EQ(source->get_rejection_duration(), 3s);

  wait_until([&] { return source->get_version() > 1; });
  authorizer.authorize_request(head, nullptr, {});
  EXPECT_THAT(head.headers["authorization"], testing::HasSubstr("Credential=new/"));
  EXPECT_FALSE(head.headers.contains("x-amz-security-token"));
  authorizer.observe_response({200}, TimePoint(6s));
  EXPECT_EQ(source->get_rejection_duration(), 0s);
}

}  // namespace
}  // namespace fstore
