#include "storage/object_store/concurrency_limit.h"
#include "storage/object_store/download_monitor.h"
#include "support/page_store_fixture.h"

namespace fstore {
namespace {

using S3ClientFaultTest = PageStoreFixture;

TEST_F(S3ClientFaultTest, RetriesAPutThatHadNoEffect) {
  for (const std::string fault : {"status_503", "status_409", "reset"}) {
    set_fault_rule(fmt::format(R"({{"fault":"{}","count":3}})", fault));
    EXPECT_TRUE(put_object(fault, "body", /*if_absent=*/true)) << fault;
    EXPECT_EQ(get_injected_count(), 3);
    EXPECT_EQ(get_body(fault), "body");
  }
}

TEST_F(S3ClientFaultTest, RetriesReads) {
  const std::string body(600 * kKiB, 'x');
  ASSERT_TRUE(put_object("key", body));
  for (const char* fault : {"status_503", "reset", "lose_reply", "truncate_body"}) {
    const std::string rule = fmt::format(R"({{"fault":"{}","count":2}})", fault);
    set_fault_rule(rule);
    EXPECT_TRUE(get_body("key") == body) << fault;
    EXPECT_EQ(get_injected_count(), 2);
    set_fault_rule(rule);
    EXPECT_EQ(list_prefix("").value().size(), 1) << fault;
    EXPECT_EQ(get_injected_count(), 2);
  }
}

// As after a pause of the process between its decision and the signing.
TEST_F(S3ClientFaultTest, DoesNotSendAnExpiredDeletion) {
  ASSERT_TRUE(put_object("key", "body"));
  EXPECT_TRUE(has_error(wait_for_value(client_->submit_deletion({"key", BootClock::now()})), ErrorCode::kUnavailable,
                        "expired before it was sent"));
  EXPECT_EQ(get_body("key"), "body");
}

TEST_F(S3ClientFaultTest, StopsAfterTenAttempts) {
  set_fault_rule(R"({"fault":"status_503"})");
  EXPECT_TRUE(has_error(put_object("key", "body"), ErrorCode::kUnavailable, "HTTP 503 \"SlowDown"));
  EXPECT_EQ(get_injected_count(), 10);
}

TEST_F(S3ClientFaultTest, ALostReplyMakesTheRetryFailItsOwnCondition) {
  set_fault_rule(R"({"fault":"lose_reply","count":1})");
  EXPECT_TRUE(has_error(put_object("key", "body", /*if_absent=*/true), ErrorCode::kPreconditionFailed));
  EXPECT_EQ(get_body("key"), "body");
}

TEST_F(S3ClientFaultTest, RetriesAStalledPut) {
  client_options_.stall_timeout = 100ms;
  reopen_client();
  for (const char* rule : {R"({"fault":"stall","count":1})", R"({"fault":"reset","hang":true,"count":1})"}) {
    set_fault_rule(rule);
    EXPECT_TRUE(put_object(rule, "body"));
    EXPECT_EQ(get_injected_count(), 1);
    EXPECT_EQ(get_body(rule), "body");
  }
}

TEST_F(S3ClientFaultTest, RetriesADownloadThatStopsHalfway) {
  ASSERT_TRUE(put_object("key", "0123456789"));
  client_options_.stall_timeout = 100ms;
  reopen_client();
  set_fault_rule(R"({"fault":"truncate_body","hang":true,"count":1})");
  EXPECT_EQ(get_body("key"), "0123456789");
  EXPECT_EQ(get_injected_count(), 1);
}

TEST_F(S3ClientFaultTest, TimesOutWhileTheStoreIsStalled) {
  client_options_.stall_timeout = 50ms;
  client_options_.request_timeout = 300ms;
  reopen_client();
  set_fault_rule(R"({"fault":"stall"})");
  EXPECT_TRUE(has_error(get_object("key"), ErrorCode::kUnavailable, "timed out"));
}

TEST_F(S3ClientFaultTest, RepeatedUploadsThatShareASlowLinkComplete) {
  server_options_.total_bytes_per_second = 2 * kMiB;
  client_options_.stall_timeout = 50ms;
  client_options_.request_timeout = 300ms;
  restart_server();
  const SharedBytes body = share_bytes(std::string(256 * kKiB, 'x'));
  size_t remaining_count = 8;
  for (int round = 0; round < 12 && remaining_count > 0; ++round) {
    std::vector<Future<Result<std::string>>> puts;
    while (puts.size() < remaining_count) {
      puts.push_back(client_->put_object({.key = "key", .body = body, .priority = Priority::kControl}));
    }
    remaining_count = std::ranges::count_if(puts, [](const auto& put) { return !wait_for_value(put); });
  }
  EXPECT_EQ(remaining_count, 0);
}

TEST_F(S3ClientFaultTest, SlowDownloadThatProgressesIsNotAbandoned) {
  ASSERT_TRUE(put_object("key", std::string(2 * kMiB, 'x')));
  server_options_.total_bytes_per_second = 256 * kKiB;
  client_options_.stall_timeout = 5s;
  client_options_.request_timeout = 4s;
  restart_server();
  EXPECT_TRUE(get_object("key"));
}

// Timeouts that doubled with each call would exceed the limit of wait_for_value().
TEST_F(S3ClientFaultTest, UploadsWithoutReplyKeepTheirTimeout) {
  client_options_.stall_timeout = 20ms;
  client_options_.request_timeout = 100ms;
  reopen_client();
  set_fault_rule(R"({"fault":"stall"})");
  for (int round = 0; round < 15; ++round) {
    ASSERT_TRUE(has_error(put_object("key", std::string(128 * kKiB, 'x')), ErrorCode::kUnavailable, "timed out"));
  }
}

TEST(ConcurrencyLimitTest, HalvesOncePerRoundOfStallsAndGrowsOnFastResponses) {
  ConcurrencyLimit limit({.min_count = 3, .initial_count = 12, .max_count = 12, .target_latency = 100ms});
  const TimePoint start_time = BootClock::now();
  limit.record_stall(start_time, start_time + 1s, 8);
  limit.record_stall(start_time, start_time + 2s, 8);
  EXPECT_EQ(limit.get_count(), 4);
  limit.record_stall(start_time + 1s, start_time + 3s, 8);
  limit.record_response(101ms, 3);
  EXPECT_EQ(limit.get_count(), 3);
  for (int index = 0; index < 10; ++index) limit.record_response(100ms, 3);
  EXPECT_EQ(limit.get_count(), 12);
}

TEST(ConcurrencyLimitTest, ConvergesToTheTargetLatencyDespiteATailAndResetsAnUnusedLimit) {
  ConcurrencyLimit limit({.min_count = 4, .initial_count = 16, .max_count = 1000, .target_latency = 100ms});
  // The store completes one request per millisecond, and every tenth takes a second longer.
  for (int index = 0; index < 1000; ++index) {
    limit.record_response(1ms * limit.get_count() + (index % 10 == 0 ? 1s : 0s), limit.get_count());
  }
  EXPECT_NEAR(static_cast<double>(limit.get_count()), 100, 2);
  limit.record_response(1ms, 1);
  EXPECT_EQ(limit.get_count(), 16);
}

TEST(DownloadMonitorTest, OnlyAPathThatWasFasterIsCongested) {
  DownloadMonitor monitor;
  monitor.record_download(kKiB, 1us);
  monitor.record_download(kMiB, 1s);
  EXPECT_FALSE(monitor.is_slow(kMiB, 2s));
  monitor.record_download(kMiB, 10ms);
  EXPECT_TRUE(monitor.is_slow(kMiB, 2s));
  EXPECT_FALSE(monitor.is_slow(kKiB, 250ms));
  EXPECT_FALSE(monitor.is_slow(16 * kMiB, 2s));
}

TEST_F(S3ClientFaultTest, CountsThrottledAttempts) {
  ASSERT_TRUE(put_object("key", "body"));
  set_fault_rule(R"({"fault":"status_503","count":2})");
  EXPECT_EQ(get_body("key"), "body");
  EXPECT_EQ(client_->get_throttled_count(), 2);
}

TEST_F(S3ClientFaultTest, HedgesASlowRead) {
  client_options_.use_hedging = true;
  client_options_.stall_timeout = client_options_.request_timeout = 1h;
  reopen_client();
  ASSERT_TRUE(put_object("key", "body"));
  const auto read_object = [&] { return wait_for_value(client_->get_object({"key", {}, Priority::kControl})); };
  // Exactly the samples that enable hedging, so that none of these reads spends the budget.
  for (int index = 0; index < 32; ++index) ASSERT_TRUE(read_object());
  set_fault_rule(R"({"fault":"stall","count":1})");
  EXPECT_EQ(*read_object().value().body, "body");
  EXPECT_EQ(get_injected_count(), 1);
}

TEST_F(S3ClientFaultTest, AFullBackgroundQueueDoesNotAffectOtherPriorities) {
  client_options_.max_connection_count = 8;
  client_options_.max_queue_length = 4;
  reopen_client();
  set_fault_rule(R"({"fault":"stall","key_contains":"pack"})");
  std::vector<Future<Result<StoredObject>>> futures;
  while (futures.size() < 20) futures.push_back(client_->get_object({.key = "pack"}));
  EXPECT_TRUE(put_object("root", "body"));
  EXPECT_EQ(get_body("root"), "body");

  client_.reset();
  size_t rejected_count = 0;
  for (auto& future : futures) {
    const auto result = future.take_value();
    if (has_error(result, ErrorCode::kUnavailable, "already queued")) {
      ++rejected_count;
    } else {
      EXPECT_TRUE(has_error(result, ErrorCode::kUnavailable, "closed"));
    }
  }
  EXPECT_GE(rejected_count, 14);
  EXPECT_LT(rejected_count, futures.size());
}

}  // namespace
}  // namespace fstore
