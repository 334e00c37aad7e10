// What callers of ObjectStore may assume, on the mock and through the S3 client. tests/faults/test_store_contract.py
// repeats it on other servers, by setting FSTORE_TEST_STORE_URL and FSTORE_TEST_STORE_DIRECTORY.
#include <cstdlib>

#include "runtime/base/event_loop.h"
#include "support/memory_object_store.h"
#include "support/page_store_fixture.h"

namespace fstore {
namespace {

enum class StoreKind : uint8_t { kMock, kServer };

class StoreContractTest : public PageStoreFixture, public testing::WithParamInterface<StoreKind> {
 protected:
  static constexpr size_t kLargeObjectBytes = 2 * kMiB;

  void SetUp() override {
    PageStoreFixture::SetUp();
    loop_.start_thread("mock-store");
    if (GetParam() == StoreKind::kMock) {
      client_ = std::make_unique<MemoryObjectStore>(bucket_);
    } else if (external_url_ != nullptr) {
      client_options_.url = external_url_;
      client_options_.use_environment = true;
      reopen_client();
    }
  }
  void TearDown() override { loop_.stop(); }

  Result<StoredObject> get_short_range(ByteRange range) {
    return wait_for_value(client_->get_object({.key = "key", .range = range, .allows_short_range = true}));
  }

  void damage_large_object(const std::string& key) {
    if (GetParam() == StoreKind::kMock) return get_mock().add_fault_rule({StoreOperation::kGet, key});
    for (const auto& file : std::filesystem::recursive_directory_iterator(
             external_directory_ != nullptr ? external_directory_ : directory_.get_path())) {
      if (file.is_regular_file() && file.file_size() >= kLargeObjectBytes) std::filesystem::resize_file(file, 1000);
    }
  }

  // The page store has every bucket, so it needs a fault rule.
  void remove_bucket() {
    if (GetParam() == StoreKind::kMock) return get_mock().add_fault_rule({});
    if (external_directory_ == nullptr)
      return set_fault_rule(R"({"fault":"status","status":404,"code":"NoSuchBucket"})");
    std::filesystem::remove_all(external_directory_);
  }

 private:
  MemoryObjectStore& get_mock() { return dynamic_cast<MemoryObjectStore&>(*client_); }

  // NOLINTBEGIN(concurrency-mt-unsafe): no thread changes the environment.
  const char* external_url_ = std::getenv("FSTORE_TEST_STORE_URL");
  const char* external_directory_ = std::getenv("FSTORE_TEST_STORE_DIRECTORY");
  // NOLINTEND(concurrency-mt-unsafe)
  EventLoop loop_;
  MemoryBucket bucket_{loop_};
};

TEST_P(StoreContractTest, RangePastTheEndFailsUnlessItMayBeShort) {
  ASSERT_TRUE(put_object("key", "0123456789"));
  EXPECT_EQ(get_body("key", ByteRange{8, 2}), "89");
  EXPECT_TRUE(has_error(get_object("key", ByteRange{8, 3}), ErrorCode::kCorrupt));
  EXPECT_TRUE(has_error(get_object("key", ByteRange{10, 1}), ErrorCode::kCorrupt));
  EXPECT_TRUE(has_error(get_object("key", ByteRange{0, 0}), ErrorCode::kInvalidArgument));
  EXPECT_EQ(*get_short_range({2, 3}).value().body, "234");
  EXPECT_EQ(*get_short_range({8, kMiB}).value().body, "89");
  EXPECT_TRUE(has_error(get_short_range({10, 1}), ErrorCode::kCorrupt));
  EXPECT_TRUE(has_error(get_object("absent", ByteRange{0, 1}), ErrorCode::kNotFound));
}

TEST_P(StoreContractTest, DamagedObjectIsUnavailableAndNotAbsent) {
  ASSERT_TRUE(put_object("large", std::string(kLargeObjectBytes, 'x')));
  ASSERT_TRUE(put_object("small", "intact"));
  damage_large_object("large");
  EXPECT_TRUE(has_error(get_object("large"), ErrorCode::kUnavailable));
  EXPECT_EQ(get_body("small"), "intact");
}

TEST_P(StoreContractTest, BucketThatDisappearsIsUnavailableAndNotEmpty) {
  ASSERT_TRUE(put_object("key", "body"));
  remove_bucket();
  const auto deletion = client_->delete_object("key");
  EXPECT_TRUE(has_error(get_object("key"), ErrorCode::kUnavailable));
  EXPECT_TRUE(has_error(list_prefix(""), ErrorCode::kUnavailable));
  EXPECT_TRUE(has_error(wait_for_value(deletion), ErrorCode::kUnavailable));
}

INSTANTIATE_TEST_SUITE_P(Stores, StoreContractTest, testing::Values(StoreKind::kMock, StoreKind::kServer),
                         [](const auto& parameter) { return parameter.param == StoreKind::kMock ? "Mock" : "Server"; });

}  // namespace
}  // namespace fstore
