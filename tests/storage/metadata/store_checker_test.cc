#include "storage/metadata/store_checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "runtime/base/task_group.h"
#include "support/memory_object_store.h"
#include "support/scheduler.h"

namespace fstore {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kRetention = 4s;
constexpr Duration kLatency = 10ms;

// A client whose PUTs and listings a test can change, as a deviating store would.
class DeviatingStore final : public ObjectStore {
 public:
  explicit DeviatingStore(MemoryBucket& bucket) : client(bucket, kLatency), bucket_(bucket) {}

  Future<Result<StoredObject>> get_object(GetRequest request) override { return client.get_object(request); }
  Future<Result<std::string>> put_object(PutRequest request) override {
    if (change_put) change_put(request);
    return client.put_object(request);
  }
  Future<Result<ObjectListing>> list_page(ListRequest request) override {
    ObjectListing listing = bucket_.list_objects(request.prefix, request.continuation_token);
    for (ObjectSummary& object : listing.objects) object.size += listed_overhead_bytes;
    return make_ready_future<Result<ObjectListing>>(listing);
  }
  Future<Status> submit_deletion(DeleteRequest request) override { return client.submit_deletion(request); }
  [[nodiscard]] StoreTraffic get_traffic() const override { return client.get_traffic(); }

  MemoryObjectStore client;
  std::function<void(PutRequest&)> change_put;
  size_t listed_overhead_bytes = 0;

 private:
  MemoryBucket& bucket_;
};

class StoreCheckerTest : public testing::Test {
 protected:
  Future<Status> start_check(bool is_required = true) {
    tasks_.spawn(checker_.run(is_required));
    return tasks_.spawn(checker_.wait_for_result());
  }
  void expect_violation(const std::string& cause) {
    const Status status = scheduler_.wait_for_future(start_check());
    ASSERT_TRUE(has_error_code(status, ErrorCode::kUnsupported));
    EXPECT_THAT(status.error().message, HasSubstr(cause));
    EXPECT_THAT(bucket_.get_keys(), IsEmpty());
    scheduler_.run_for(1h);
    EXPECT_THAT(get_recent_error(), HasSubstr(cause));
  }
  std::string get_recent_error() { return errors_.get_recent_error(scheduler_.get_time()); }

  Scheduler scheduler_;
  Executor::Scope scope_{scheduler_.create_executor()};
  MemoryBucket bucket_{scheduler_.create_executor()};
  DeviatingStore store_{bucket_};
  ErrorReporter errors_;
  RootTracker roots_{store_, errors_};
  StoreChecker checker_{store_, roots_, errors_, kRetention, 1};
  TaskGroup tasks_;
};

TEST_F(StoreCheckerTest, PassesInFiveRoundTripsAndDeletesItsObjects) {
  const TimePoint start_time = scheduler_.get_time();
  EXPECT_TRUE(scheduler_.wait_for_future(start_check()));
  EXPECT_LT(scheduler_.get_time() - start_time, 6 * kLatency);
  scheduler_.run_for(kLatency);
  EXPECT_THAT(bucket_.get_keys(), IsEmpty());
  EXPECT_EQ(get_recent_error(), "");
}

TEST_F(StoreCheckerTest, DetectsIgnoredIfNoneMatch) {
  store_.change_put = [](PutRequest& request) { request.if_absent = false; };
  expect_violation("ignores If-None-Match");
}

TEST_F(StoreCheckerTest, DetectsIgnoredIfMatch) {
  store_.change_put = [](PutRequest& request) { request.if_match_etag.reset(); };
  expect_violation("ignores If-Match");
}

TEST_F(StoreCheckerTest, DetectsNonAtomicCreation) {
  store_.change_put = [&](PutRequest& request) { request.if_absent &= bucket_.get_object({request.key}).has_value(); };
  expect_violation("4 of 4 concurrent PUTs with the same If-None-Match");
}

TEST_F(StoreCheckerTest, DetectsNonAtomicReplacement) {
  store_.change_put = [&](PutRequest& request) {
    if (request.if_match_etag && request.if_match_etag == bucket_.get_object({request.key})->etag) {
      request.if_match_etag.reset();
    }
  };
  expect_violation("4 of 4 concurrent PUTs with the same If-Match");
}

TEST_F(StoreCheckerTest, DetectsCachedAbsence) {
  store_.client.add_fault_rule({StoreOperation::kGet, "", StoreFault::kFailRequest, ErrorCode::kNotFound});
  expect_violation("did not find the object");
}

TEST_F(StoreCheckerTest, DetectsWrongSizesInListings) {
  store_.listed_overhead_bytes = 32;
  expect_violation("lists an object");
}

TEST_F(StoreCheckerTest, ChecksTheUnquotedFormThatItSelects) {
  store_.change_put = [](PutRequest& request) {
    if (request.if_match_etag) {
      request.if_match_etag = request.if_match_etag->starts_with('"') ? std::optional("other") : std::nullopt;
    }
  };
  expect_violation("ignores If-Match");
}

TEST_F(StoreCheckerTest, RootUpdatesUseUnquotedEtagsWhereTheStoreRequiresThem) {
  store_.change_put = [](PutRequest& request) {
    if (request.if_match_etag) request.if_match_etag = '"' + *request.if_match_etag + '"';
  };
  ASSERT_TRUE(scheduler_.wait_for_future(start_check()));
  ASSERT_TRUE(bucket_.put_object({std::string(kRootKey), share_bytes(encode_object(Root{.database_id = 1}))}));
  const StoredRoot stored = *scheduler_.wait_for_future(tasks_.spawn(roots_.read_root()));
  EXPECT_TRUE(scheduler_.wait_for_future(tasks_.spawn(roots_.replace_root(stored, stored.root))));
  EXPECT_EQ(get_recent_error(), "");
}

TEST_F(StoreCheckerTest, FaultsOfACorrectStoreAreNoViolation) {
  std::mt19937 random(1);
  store_.client.set_request_hook([&](const StoreRequest& request, RequestBehavior& behavior) {
    using enum StoreFault;
    constexpr std::array kFaults = {kFailRequest, kFailResponse, kFailAndDelay, kCorruptResponse, kTruncateResponse};
    if (random() % 5 == 0) behavior.fault = kFaults[random() % kFaults.size()];
    if (request.operation == StoreOperation::kPut && random() % 2 == 0) {
      behavior.error_code = ErrorCode::kPreconditionFailed;
    }
    behavior.request_latency = kLatency * (random() % 100) / 100;
    behavior.effect_delay = kLatency * (random() % 10);
  });
  for (uint64_t seed = 0; seed < 200; ++seed) {
    StoreChecker checker(store_, roots_, errors_, kRetention, seed);
    scheduler_.run_task(Executor::get_current(), checker.run(/*is_required=*/true));
    ASSERT_FALSE(checker.get_violation()) << checker.get_violation()->message;
  }
}

TEST_F(StoreCheckerTest, CollectionDuringAStalledCheckIsNoViolation) {
  store_.client.add_fault_rule({StoreOperation::kPut, "", StoreFault::kHoldResponse});
  const Future<Status> result = start_check();
  scheduler_.run_for(kRetention + 2 * kLatency);
  ASSERT_THAT(bucket_.get_keys(), testing::Not(IsEmpty()));
  for (const std::string& key : bucket_.get_keys()) bucket_.delete_object(key);
  store_.client.clear_fault_rules();
  store_.client.release_held_requests();
  EXPECT_TRUE(scheduler_.wait_for_future(result));
}

TEST_F(StoreCheckerTest, DeniedWritesAreReportedAndEndNoFollower) {
  store_.client.add_fault_rule({StoreOperation::kPut, "", StoreFault::kFailRequest, ErrorCode::kPermissionDenied});
  const Future<Status> result = start_check(/*is_required=*/false);
  scheduler_.run_for(100s);
  EXPECT_THAT(get_recent_error(), HasSubstr("checking the store"));
  EXPECT_FALSE(result.is_ready() || errors_.get_fatal_error().is_ready());
  EXPECT_LT(store_.get_traffic().put_count, 1000);
  store_.client.clear_fault_rules();
  EXPECT_TRUE(scheduler_.wait_for_future(result));
}

TEST_F(StoreCheckerTest, ShortPeriodOfNotFoundRepliesIsNoViolation) {
  store_.client.add_fault_rule({StoreOperation::kGet, "", StoreFault::kFailRequest, ErrorCode::kNotFound});
  const Future<Status> result = start_check();
  scheduler_.run_for(3 * kLatency);
  store_.client.clear_fault_rules();
  EXPECT_TRUE(scheduler_.wait_for_future(result));
}

}  // namespace
}  // namespace fstore
