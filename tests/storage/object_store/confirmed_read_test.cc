#include "storage/object_store/confirmed_read.h"

#include "support/page_store_fixture.h"

namespace fstore {
namespace {

class ConfirmedReadTest : public PageStoreFixture {
 protected:
  Result<StoredObject> read_key(const std::string& key) {
    return TaskRunner("reader").run_task(get_object_or_confirm_absence(*client_, {key}));
  }
  void deny_existence(const std::string& key_part, int count) {
    set_fault_rule(fmt::format(
        R"({{"fault":"status","status":404,"code":"NoSuchKey","methods":["GET"],"key_contains":"{}","count":{}}})",
        key_part, count));
  }
};

TEST_F(ConfirmedReadTest, ListedObjectIsNeverNotFound) {
  ASSERT_TRUE(put_object("root", "body"));
  deny_existence("/root", 1);
  EXPECT_EQ(*read_key("root").value().body, "body");
  deny_existence("/root", 2);
  EXPECT_TRUE(has_error(read_key("root"), ErrorCode::kUnavailable, "lists object 'root'"));
}

TEST_F(ConfirmedReadTest, ListingFindsExactlyTheStoredKeysInEachNamespace) {
  const std::vector<std::string> keys = {"packs/0000000001/0000000000000000",
                                         "packs/0000000001/0000000000000001",
                                         "packs/0000000001/000000000000000a",
                                         "packs/0000000001/0000000000000100",
                                         "packs/0000000001/00000000ffc00000",
                                         "history/0000000001/0000000000000000.open",
                                         "nodes",
                                         "nodes-backup"};
  for (const uint64_t namespace_id : {0ULL, 500'000'000'000ULL, 200'000'000'000ULL}) {
    client_->set_key_namespace({namespace_id});
    for (const std::string& key : keys) {
      EXPECT_TRUE(has_error(read_key(key), ErrorCode::kNotFound)) << key;
      ASSERT_TRUE(put_object(key, "body"));
    }
    for (const std::string& key : keys) {
      EXPECT_EQ(TaskRunner("listing").run_task(is_object_listed(*client_, key, Priority::kControl)), true) << key;
    }
  }
}

}  // namespace
}  // namespace fstore
