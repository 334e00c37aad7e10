#include "cluster/checkpoint/pack_selector.h"

#include <gtest/gtest.h>

#include <random>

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
  EXPECT_TRUE(PackSelector(catalog, kPackBytes).choose_packs(1000, {}, 0).empty());
}

TEST(SparsePacksTest, TheOldestYoungPacksAreRewrittenWhenTheirGarbageExceedsItsLimit) {
  Catalog catalog;
  append_packs(catalog, 20, kPackBytes);
  append_packs(catalog, 50, kPackBytes / 8);
  const std::vector<PackUsage> chosen = PackSelector(catalog, kPackBytes).choose_packs(20, {}, 0);
  ASSERT_FALSE(chosen.empty());
  EXPECT_EQ(chosen.front().pack, 20);
}

TEST(SparsePacksTest, AnOldPackPrecedesASomewhatSparserOneThatIsStillLosingPages) {
  Catalog catalog;
  append_packs(catalog, 400, kPackBytes / 2);
  append_packs(catalog, 4, kPackBytes / 4);
  append_packs(catalog, 1, kPackBytes / 25);
  const std::vector<PackUsage> chosen = PackSelector(catalog, kPackBytes).choose_packs(405, {}, 0);
  ASSERT_EQ(chosen.size(), 16);
  EXPECT_EQ(chosen.front().pack, 404);
  EXPECT_EQ(chosen.back().pack, 14);
}

TEST(SparsePacksTest, TheReadLimitFollowsTheSizeOfTheLastCheckpoint) {
  Catalog catalog;
  append_packs(catalog, 200, kPackBytes / 8);
  EXPECT_EQ(PackSelector(catalog, kPackBytes).choose_packs(200, {}, 0).size(), 16);
  EXPECT_EQ(PackSelector(catalog, kPackBytes).choose_packs(200, {}, 40).size(), 40);
  EXPECT_EQ(PackSelector(catalog, kPackBytes).choose_packs(200, {}, 1000).size(), 64);
}

TEST(SparsePacksTest, RelocationThatReclaimsNothingStopsUntilTheNextWrite) {
  Catalog catalog;
  append_packs(catalog, 200, kPackBytes / 8);
  PackSelector selector(catalog, kPackBytes);
  for (int count = 0; count < 100; ++count) {
    const PackUsage usage = selector.choose_packs(200, {}, 0).at(0);
    catalog.packs.erase(usage.pack);
    selector.replace_packs({&usage, 1}, {});
    selector.record_checkpoint(/*only_relocates=*/true);
  }
  for (int count = 0; count < 100; ++count) selector.record_checkpoint(/*only_relocates=*/true);
  EXPECT_TRUE(selector.choose_packs(200, {}, 0).empty());
  selector.record_checkpoint(/*only_relocates=*/false);
  EXPECT_FALSE(selector.choose_packs(200, {}, 0).empty());
}

TEST(SparsePacksTest, TheNewestPacksOfASmallDatabaseStayExempt) {
  Catalog catalog;
  append_packs(catalog, 4, kPackBytes / 8);
  EXPECT_TRUE(PackSelector(catalog, kPackBytes).choose_packs(0, {}, 0).empty());
}

TEST(SparsePacksTest, WorkOfAChoiceDoesNotDependOnThePackCount) {
  const auto count_visited_packs = [](size_t pack_count) {
    Catalog catalog;
    append_packs(catalog, pack_count / 2, kPackBytes / 2);
    append_packs(catalog, pack_count / 2, kPackBytes / 64);
    PackSelector selector(catalog, kPackBytes);
    EXPECT_EQ(selector.choose_packs(pack_count - 4, {}, 0).size(), 16);
    return selector.get_visited_pack_count();
  };
  EXPECT_EQ(count_visited_packs(500'000), count_visited_packs(1000));
}

TEST(SparsePacksTest, UpdatedSelectorChoosesAsANewOneDoes) {
  std::mt19937 random(1);
  Catalog catalog;
  append_packs(catalog, 300, kPackBytes);
  PackSelector selector(catalog, kPackBytes);
  size_t chosen_count = 0;
  for (int round = 0; round < 2000; ++round) {
    const PackId pack = random() % 400;
    const PackUsage old_usage = catalog.packs.contains(pack) ? catalog.packs.at(pack) : PackUsage{pack};
    const PackUsage new_usage{pack, kPackBytes, static_cast<uint32_t>(random() % 64) * (kPackBytes / 64)};
    catalog.apply_manifest({.packs = {new_usage}});
    selector.replace_packs({&old_usage, 1}, {&new_usage, 1});
    const std::vector<PackUsage> chosen = selector.choose_packs(380, {7}, 0);
    ASSERT_EQ(encode_value(chosen), encode_value(PackSelector(catalog, kPackBytes).choose_packs(380, {7}, 0)));
    chosen_count += chosen.size();
  }
  EXPECT_GT(chosen_count, 0);
}

}  // namespace
}  // namespace fstore
