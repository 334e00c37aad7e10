#include "cluster/checkpoint/sparse_packs.h"

#include <gtest/gtest.h>

namespace fstore {
namespace {

constexpr uint32_t kPackBytes = 8 * kMiB;

void append_packs(Catalog& catalog, size_t pack_count, uint32_t live_bytes) {
  for (size_t index = 0; index < pack_count; ++index) {
    const PackId pack = catalog.packs.size();
    catalog.packs[pack] = {pack, kPackBytes, live_bytes};
  }
}

TEST(SparsePacksTest, YoungPacksAreExemptWhileTheirGarbageIsSmallRelativeToTheDatabase) {
  Catalog catalog;
  append_packs(catalog, 1000, kPackBytes / 4 * 3);
  append_packs(catalog, 50, kPackBytes / 8);
  EXPECT_TRUE(choose_sparse_packs(catalog, 1000, {}, kPackBytes, 0).empty());
}

TEST(SparsePacksTest, TheOldestYoungPacksAreRewrittenWhenTheirGarbageExceedsItsLimit) {
  Catalog catalog;
  append_packs(catalog, 20, kPackBytes);
  append_packs(catalog, 50, kPackBytes / 8);
  const std::vector<PackUsage> chosen = choose_sparse_packs(catalog, 20, {}, kPackBytes, 0);
  ASSERT_FALSE(chosen.empty());
  EXPECT_EQ(chosen.front().pack, 20);
}

TEST(SparsePacksTest, TheReadLimitFollowsTheSizeOfTheLastCheckpoint) {
  Catalog catalog;
  append_packs(catalog, 200, kPackBytes / 8);
  EXPECT_EQ(choose_sparse_packs(catalog, 200, {}, kPackBytes, 0).size(), 16);
  EXPECT_EQ(choose_sparse_packs(catalog, 200, {}, kPackBytes, 40).size(), 40);
  EXPECT_EQ(choose_sparse_packs(catalog, 200, {}, kPackBytes, 1000).size(), 64);
}

TEST(SparsePacksTest, TheNewestPacksOfASmallDatabaseStayExempt) {
  Catalog catalog;
  append_packs(catalog, 4, kPackBytes / 8);
  EXPECT_TRUE(choose_sparse_packs(catalog, 0, {}, kPackBytes, 0).empty());
}

}  // namespace
}  // namespace fstore
