#include <gtest/gtest.h>

#include "storage/object_store/object_store.h"

namespace fstore {
namespace {

constexpr KeyNamespace kNamespace{123456789012};

TEST(KeyNamespaceTest, QualifiesAndSplitsKeysWithADirectory) {
  for (const auto& [key, stored_key] : std::vector<std::pair<std::string, std::string>>{
           {"log/0000000001/0000000000000007", "log/0000000001/1234567890120000000000000007"},
           {"checkpoints/0000000002/0000000000000003.catalog-0",
            "checkpoints/0000000002/1234567890120000000000000003.catalog-0"},
           {"hot-sets/139b4ad08cd8fd4e", "hot-sets/123456789012139b4ad08cd8fd4e"}}) {
    EXPECT_EQ(kNamespace.qualify_key(key), stored_key);
    EXPECT_EQ(KeyNamespace().qualify_key(key), key);
    EXPECT_EQ(KeyNamespace::split_key(stored_key), std::pair(kNamespace, key));
    EXPECT_EQ(KeyNamespace::split_key(key), std::pair(KeyNamespace(), key));
    EXPECT_EQ(kNamespace.qualify_keys_in_text(fmt::format("'{}': GET /bucket/{}", key, stored_key)),
              fmt::format("'{0}': GET /bucket/{0}", stored_key));
  }
}

TEST(KeyNamespaceTest, KeepsSharedAndRandomKeys) {
  for (const char* key : {"root", "copy", "challenges/139b4ad08cd8fd4e", "log/0000000000/0000000000000007"}) {
    EXPECT_EQ(kNamespace.qualify_key(key), key);
  }
  EXPECT_EQ(kNamespace.qualify_key("members"), "members.123456789012");
}

TEST(KeyNamespaceTest, ListingOmitsTheObjectsOfOtherDatabases) {
  ObjectListing listing{{{"log/0000000000/0000000000000001", 1},
                         {"log/0000000001/0000000000000002", 2},
                         {"log/0000000001/1234567890120000000000000003", 3},
                         {"log/0000000001/9234567890120000000000000004", 4}}};
  listing.select_namespace(kNamespace);
  ASSERT_EQ(listing.objects.size(), 2);
  EXPECT_EQ(listing.objects[0].key, "log/0000000000/0000000000000001");
  EXPECT_EQ(listing.objects[1].key, "log/0000000001/0000000000000003");
  EXPECT_EQ(listing.objects[1].size, 3);
}

}  // namespace
}  // namespace fstore
