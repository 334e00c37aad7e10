#include <algorithm>
#include <fstream>
#include <thread>

#include "runtime/http/message.h"
#include "support/page_store_fixture.h"
#include "tools/page_store/object_file.h"

namespace fstore {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

using PageStoreTest = PageStoreFixture;

TEST_F(PageStoreTest, RacingConditionalPutsHaveOneWinner) {
  server_options_.latency.write = {1ms, 3ms};
  restart_server();
  std::optional<std::string> etag;
  for (int round = 0; round < 20; ++round) {
    if (round % 2 == 0) etag.reset();
    const std::string key = std::to_string(round / 2);
    std::map<std::string, Future<Result<std::string>>> puts;
    for (int writer = 0; writer < 16; ++writer) {
      const std::string body = fmt::format("{}-{}", round, writer);
      puts.emplace(body, client_->put_object({key, share_bytes(body), !etag, etag, Priority::kControl}));
    }
    std::vector<std::string> winners;
    for (const auto& [body, put] : puts) {
      if (const auto result = wait_for_value(put)) {
        winners.push_back(body);
        etag = *result;
      } else {
        EXPECT_TRUE(has_error(result, ErrorCode::kPreconditionFailed));
      }
    }
    ASSERT_THAT(winners, testing::ElementsAre(get_body(key))) << "round " << round;
  }
}

TEST_F(PageStoreTest, RestartKeepsObjectsAndETagsAndRemovesStagedFiles) {
  const std::string etag = put_object("kept", "body").value();
  ASSERT_TRUE(put_object("deleted", "body"));
  ASSERT_TRUE(wait_for_value(client_->delete_object("deleted")));
  std::ofstream(directory_.get_path() / "staging/1.staged") << "partial";
  restart_server();

  EXPECT_TRUE(fs::is_empty(directory_.get_path() / "staging"));
  EXPECT_EQ(get_body("kept"), "body");
  EXPECT_TRUE(has_error(get_object("deleted"), ErrorCode::kNotFound));
  EXPECT_TRUE(put_object("kept", "longer body", false, etag));
  EXPECT_EQ(get_json_integer("/_stats", "/object_count"), 1);
  EXPECT_EQ(get_json_integer("/_stats", "/stored_bytes"), 11);
  EXPECT_EQ(get_json_integer("/_stats", "/requests/GET"), 2);
}

TEST_F(PageStoreTest, OnlyTheFirstReadAfterARestartIsCold) {
  ASSERT_TRUE(put_object("key", "body"));
  ASSERT_TRUE(get_object("key"));
  EXPECT_EQ(get_json_integer("/_stats", "/cold_read_count"), 0);
  server_options_.latency.read = {30ms, 30ms};
  restart_server();
  const TimePoint start_time = BootClock::now();
  ASSERT_TRUE(get_object("key"));
  EXPECT_GE(BootClock::now() - start_time, 60ms);
  ASSERT_TRUE(get_object("key"));
  EXPECT_EQ(get_json_integer("/_stats", "/cold_read_count"), 1);
}

TEST_F(PageStoreTest, LimitsBandwidthInBothDirections) {
  server_options_.latency.bytes_per_second = 10'000'000;
  restart_server();
  const TimePoint start_time = BootClock::now();
  ASSERT_TRUE(put_object("key", std::string(1'000'000, 'x')));
  const TimePoint put_time = BootClock::now();
  ASSERT_TRUE(get_object("key"));
  EXPECT_GE(put_time - start_time, 100ms);
  EXPECT_GE(BootClock::now() - put_time, 100ms);
}

TEST_F(PageStoreTest, ConnectionsShareTheTotalBandwidth) {
  server_options_.total_bytes_per_second = 10'000'000;
  restart_server();
  const std::string body(500'000, 'x');
  ASSERT_THAT(send_request("PUT /b/key", body), StartsWith("HTTP/1.1 200"));
  const TimePoint start_time = BootClock::now();
  {
    std::vector<std::jthread> clients;
    for (int index = 0; index < 3; ++index) {
      clients.emplace_back([&] { EXPECT_TRUE(send_request("GET /b/key").ends_with(body)); });
      clients.emplace_back([&] { EXPECT_THAT(send_request("PUT /b/other", body), StartsWith("HTTP/1.1 200")); });
    }
  }
  EXPECT_GE(BootClock::now() - start_time, 300ms);
}

TEST_F(PageStoreTest, KeysAreNotFilePaths) {
  const std::vector<std::string> keys = {"../../../escape",     "a", "a/b", "a//b", "a/", "A", std::string("a\0b", 3),
                                         std::string(1000, 'k')};
  for (const std::string& key : keys) ASSERT_TRUE(put_object(key, key));
  restart_server();
  for (const std::string& key : keys) EXPECT_EQ(get_body(key), key);
  EXPECT_EQ(std::ranges::distance(fs::directory_iterator(directory_.get_path() / "objects")), keys.size());
  EXPECT_TRUE(has_error(put_object(std::string(1025, 'k'), ""), ErrorCode::kInvalidArgument, "KeyTooLongError"));
}

TEST_F(PageStoreTest, ServesEachFormOfRange) {
  ASSERT_THAT(send_request("PUT /b/key", "0123456789"), StartsWith("HTTP/1.1 200"));
  for (const auto& [range, expected] : HttpFields{
           {"2-4", "234"}, {"7-", "789"}, {"-2", "89"}, {"8-99", "89"}, {"-99", "0123456789"}, {"4-2", "0123456789"}}) {
    EXPECT_EQ(get_response_body(send_request("GET /b/key", "", "Range: bytes=" + range + "\r\n")), expected) << range;
  }
  EXPECT_THAT(send_request("HEAD /b/key"), AllOf(HasSubstr("content-length: 10\r\n"), EndsWith("\r\n\r\n")));
}

TEST_F(PageStoreTest, GroupsKeysByDelimiterAcrossPages) {
  for (const char* key : {"a/1", "a/2", "b"}) ASSERT_TRUE(put_object(key, ""));
  const std::string list = "GET /bucket?list-type=2&prefix=prefix/&delimiter=/";
  EXPECT_THAT(send_request(list), AllOf(HasSubstr("<CommonPrefixes><Prefix>prefix/a/<"), HasSubstr("<Key>prefix/b<"),
                                        HasSubstr("<KeyCount>2<")));
  EXPECT_THAT(send_request(list + "&max-keys=1"), AllOf(HasSubstr("<IsTruncated>true"), Not(HasSubstr("<Key>"))));
}

TEST_F(PageStoreTest, ARejectedPutChangesNothing) {
  server_options_.max_object_size = 10;
  restart_server();
  ASSERT_TRUE(put_object("key", "0123456789"));
  const std::string put = "PUT /bucket/prefix/key";
  EXPECT_TRUE(has_error(put_object("key", std::string(kMiB, 'x')), ErrorCode::kInvalidArgument, "EntityTooLarge"));
  EXPECT_THAT(send_request(put + "?tagging", "x"), HasSubstr("NotImplemented"));
  EXPECT_THAT(send_request(put, "", "x-amz-copy-source: /b/k\r\n"), HasSubstr("NotImplemented"));
  EXPECT_THAT(send_request(put, "x", "If-None-Match: \"etag\"\r\n"), HasSubstr("NotImplemented"));
  EXPECT_THAT(send_request(put, "x", "If-None-Match: *\r\n"), HasSubstr("PreconditionFailed"));
  EXPECT_THAT(send_request(put, "x", "x-amz-content-sha256: 00\r\n"), HasSubstr("XAmzContentSHA256Mismatch"));
  EXPECT_THAT(exchange_bytes(server_->get_port(), put + " HTTP/1.0\r\n\r\n"), HasSubstr("MissingContentLength"));
  EXPECT_THAT(send_request("POST /bucket/prefix/key", "x"), HasSubstr("MethodNotAllowed"));
  EXPECT_EQ(get_body("key"), "0123456789");
  EXPECT_TRUE(fs::is_empty(directory_.get_path() / "staging"));
}

TEST_F(PageStoreTest, RefusesToStartWithAClearError) {
  EXPECT_TRUE(has_error(PageStore::start_serving(server_options_), ErrorCode::kUnavailable, "locked by another"));
  PageStoreOptions options = server_options_;
  options.listen_address = fmt::format("127.0.0.1:{}", server_->get_port());
  EXPECT_TRUE(has_error(PageStore::start_serving(options), ErrorCode::kUnavailable, "Address already in use"));
  options.listen_address = "0.0.0.0:0";
  EXPECT_TRUE(has_error(PageStore::start_serving(options), ErrorCode::kInvalidArgument, "--allow-anonymous"));
  options = server_options_;
  options.data_directory /= "lock";
  EXPECT_TRUE(has_error(PageStore::start_serving(options), ErrorCode::kInvalidArgument, "cannot use data directory"));
  options.latency.read = {5ms, 1ms};
  EXPECT_TRUE(has_error(PageStore::start_serving(options), ErrorCode::kInvalidArgument, "median <= p99"));
}

TEST_F(PageStoreTest, DoesNotReportADamagedObjectAsMissing) {
  ASSERT_TRUE(put_object("key", "body"));
  server_.reset();
  const std::string name = get_object_file_name("bucket/prefix/key");
  fs::resize_file(directory_.get_path() / "objects" / name, 50);
  EXPECT_TRUE(has_error(PageStore::start_serving(server_options_), ErrorCode::kCorrupt, name));
}

TEST_F(PageStoreTest, CredentialsFromAFileProtectTheControlEndpoints) {
  const fs::path path = directory_.get_path() / "credentials";
  std::ofstream(path) << "key secret\n";
  EXPECT_TRUE(has_error(read_credentials_file(path), ErrorCode::kInvalidArgument, "credentials:1: expected"));
  std::ofstream(path) << "# comment\r\n\r\nkey: secret\r\n";
  server_options_.credentials = read_credentials_file(path).value();
  client_options_.credentials = {"key", "secret"};
  restart_server();
  for (const char* request_line : {"PUT /_faults", "GET /_faults", "DELETE /_faults", "GET /_stats"}) {
    EXPECT_THAT(send_request(request_line, R"({"rules":[{"fault":"reset"}]})"), StartsWith("HTTP/1.1 403"));
  }
  EXPECT_TRUE(put_object("key", "body"));
}

TEST(LatencyProfileTest, SamplesHaveTheConfiguredMedianAndP99) {
  std::mt19937_64 random(1);
  std::vector<Duration> samples(100'000);
  std::ranges::generate(samples, [&] { return get_latency_profiles().at("s3").read.draw_sample(random); });
  std::ranges::sort(samples);
  EXPECT_NEAR(samples[50'000] / 1.0ms, 25, 0.5);
  EXPECT_NEAR(samples[99'000] / 1.0ms, 75, 2);
  EXPECT_GT(samples.back(), 125ms);
}

}  // namespace
}  // namespace fstore
