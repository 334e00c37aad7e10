#include <netinet/in.h>

#include <random>
#include <set>

#include "support/page_store_fixture.h"

namespace fstore {
namespace {

using S3ClientTest = PageStoreFixture;

std::string make_random_bytes(size_t size) {
  std::minstd_rand random(1);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

TEST_F(S3ClientTest, SeesAnUnusedBucketAsEmpty) {
  EXPECT_TRUE(has_error(get_object("key"), ErrorCode::kNotFound, "/bucket/prefix/key: HTTP 404 \"NoSuchKey"));
  EXPECT_TRUE(list_prefix("").value().empty());
  EXPECT_TRUE(wait_for_value(client_->delete_object("key")));
}

TEST_F(S3ClientTest, RoundTripsBodiesOfAnySize) {
  size_t total_size = 0;
  for (const size_t size : {size_t{0}, size_t{1}, 100 * kKiB, 9 * kMiB + 1}) {
    const std::string body = make_random_bytes(size);
    const std::string etag = put_object("key", body).value();
    const StoredObject object = get_object("key").value();
    EXPECT_TRUE(*object.body == body) << size;
    EXPECT_EQ(object.etag, etag);
    total_size += size;
  }
  const StoreTraffic traffic = client_->get_traffic();
  EXPECT_EQ(traffic.request_count, 8);
  EXPECT_EQ(traffic.put_count, 4);
  EXPECT_EQ(traffic.bytes_read, total_size);
  EXPECT_EQ(traffic.bytes_written, total_size);
  ASSERT_TRUE(wait_for_value(client_->delete_object("key")));
  EXPECT_TRUE(has_error(get_object("key"), ErrorCode::kNotFound));
  EXPECT_EQ(client_->get_traffic().bytes_read, total_size);
}

TEST_F(S3ClientTest, ServesMoreConcurrentRangesThanConnections) {
  client_options_.max_connection_count = 64;
  reopen_client();
  const std::string body = make_random_bytes(kMiB);
  ASSERT_TRUE(put_object("pack", body));
  std::vector<Future<Result<StoredObject>>> futures(1000, make_ready_future<Result<StoredObject>>({}));
  for (size_t index = 0; index < futures.size(); ++index) {
    futures[index] = client_->get_object({"pack", ByteRange{index * 1000, index + 1}, Priority::kRead});
  }
  for (size_t index = 0; index < futures.size(); ++index) {
    ASSERT_EQ(*wait_for_value(futures[index]).value().body, body.substr(index * 1000, index + 1));
  }
}

TEST_F(S3ClientTest, RejectsARangePastTheEnd) {
  ASSERT_TRUE(put_object("key", "0123456789"));
  EXPECT_EQ(get_body("key", ByteRange{8, 2}), "89");
  EXPECT_TRUE(has_error(get_object("key", ByteRange{8, 3}), ErrorCode::kCorrupt, "bytes 8-9/10"));
  EXPECT_TRUE(has_error(get_object("key", ByteRange{10, 1}), ErrorCode::kCorrupt, "InvalidRange"));
  EXPECT_TRUE(has_error(get_object("key", ByteRange{0, 0}), ErrorCode::kInvalidArgument));
}

TEST_F(S3ClientTest, EvaluatesPutConditions) {
  EXPECT_TRUE(has_error(put_object("key", "0", false, "\"etag\""), ErrorCode::kPreconditionFailed));
  const std::string etag = put_object("key", "1", true).value();
  EXPECT_TRUE(has_error(put_object("key", "2", true), ErrorCode::kPreconditionFailed));
  EXPECT_TRUE(put_object("key", "3", false, etag));
  EXPECT_TRUE(has_error(put_object("key", "4", false, etag), ErrorCode::kPreconditionFailed));
  EXPECT_EQ(get_body("key"), "3");
}

TEST_F(S3ClientTest, ListsSeveralPagesUnderOnePrefix) {
  std::set<std::string> expected;
  std::vector<Future<Result<std::string>>> puts;
  for (int index = 0; index < 1050; ++index) {
    const std::string& key = *expected.insert(fmt::format("log/<{}> &+%", index)).first;
    puts.push_back(client_->put_object({.key = key, .body = share_bytes("abc")}));
  }
  for (const auto& put : puts) ASSERT_TRUE(wait_for_value(put));
  ASSERT_TRUE(put_object("logs", "other"));

  const uint64_t request_count = client_->get_traffic().request_count;
  const std::vector<ObjectSummary> objects = list_prefix("log/").value();
  EXPECT_EQ(client_->get_traffic().request_count - request_count, 2);
  ASSERT_EQ(objects.size(), 1050);
  EXPECT_EQ(objects.back().size, 3);
  std::set<std::string> listed;
  for (const ObjectSummary& object : objects) listed.insert(object.key);
  EXPECT_EQ(listed, expected);
}

TEST_F(S3ClientTest, SignsRequests) {
  server_options_.credentials = {{"other", "other"}, {"key", "secret"}};
  restart_server();
  EXPECT_TRUE(has_error(get_object("a"), ErrorCode::kPermissionDenied, "not signed"));
  client_options_.credentials = {"unknown", "secret"};
  reopen_client();
  EXPECT_TRUE(has_error(get_object("a"), ErrorCode::kPermissionDenied, "InvalidAccessKeyId"));
  client_options_.credentials = {"key", "incorrect"};
  reopen_client();
  EXPECT_TRUE(has_error(put_object("a", "1"), ErrorCode::kPermissionDenied, "SignatureDoesNotMatch"));

  client_options_.credentials = {"key", "secret", "token"};
  reopen_client();
  ASSERT_TRUE(put_object("a b/=+", "123", true));
  EXPECT_EQ(get_body("a b/=+", ByteRange{1, 2}), "23");
  EXPECT_EQ(list_prefix("a b/").value().size(), 1);
  EXPECT_TRUE(wait_for_value(client_->delete_object("a b/=+")));
}

TEST_F(S3ClientTest, ReportsAnUnreachableStore) {
  // Bound but not listening: connections are refused, and no other process can take the port.
  const FileDescriptor reserved(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_TRUE(reserved.is_open());
  SocketAddress address = *resolve_address("127.0.0.1:0");
  ASSERT_EQ(bind(reserved.get(), address.get(), address.length), 0);
  ASSERT_EQ(getsockname(reserved.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.length), 0);
  const uint16_t port = ntohs(reinterpret_cast<const sockaddr_in*>(address.get())->sin_port);
  client_options_.url = fmt::format("http://127.0.0.1:{}/bucket", port);
  client_options_.request_timeout = 300ms;
  reopen_client();
  EXPECT_TRUE(has_error(get_object("root"), ErrorCode::kUnavailable, "GET " + client_options_.url + "/root: "));
}

}  // namespace
}  // namespace fstore
