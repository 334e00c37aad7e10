#include "cache/disk/pack_ranking.h"

#include "cache/disk/disk_fixture.h"

namespace fstore {
namespace {

constexpr PackId kPackCount = 500'000;

class PackRankingTest : public DiskFixture {
 protected:
  struct CountingSupplier final : PackSupplier {
    using PackSupplier::PackSupplier;
    bool is_redundant(PackId /*pack*/) const override { return ++query_count > 0; }

    mutable size_t query_count = 0;
  };

  void add_pack(PackId pack, PackRole role, bool is_stored) {
    index_.edit_pack(pack, [&](PackState& state) {
      state = {.total_bytes = kMiB, .live_bytes = kMiB, .use = PackState::Use::kLive, .role = role};
      state.extents.block_counts[0] = is_stored ? 1 : 0;
    });
  }

  PackIndex index_;
  CountingSupplier supplier_{fill_store_};
  PackRanking ranking_{index_, supplier_};
  Executor::Scope scope_{environment_executor_};
};

TEST_F(PackRankingTest, SamplesAreBoundedAndRotateThroughAllMissingPacks) {
  for (PackId pack = 0; pack < kPackCount; ++pack) add_pack(pack, PackRole::kOwner, false);
  add_pack(kPackCount, PackRole::kFirstCopy, false);
  EXPECT_EQ(ranking_.rank_missing_packs(PackIndex::Group::kMissingFirstCopy).at(0).pack, kPackCount);

  constexpr PackId kHotPack = 3 * PackRanking::kSampleSize + 7;
  index_.locate_pack(kHotPack, /*counts_read=*/true);
  for (size_t index = 0; index < 4; ++index) {
    const std::vector<RankedPack> sample = ranking_.rank_missing_packs(PackIndex::Group::kMissing);
    ASSERT_EQ(sample.size(), PackRanking::kSampleSize);
    EXPECT_EQ(sample.back().pack == kHotPack, index == 3);
  }
}

TEST_F(PackRankingTest, OnlySurplusPackIsFoundWithoutVisitingTheOthers) {
  constexpr PackId kSurplusPack = 123'456;
  for (PackId pack = 0; pack < kPackCount; ++pack)
    add_pack(pack, pack == kSurplusPack ? PackRole::kNone : PackRole::kOwner, true);
  const RankedPack candidate{kPackCount, {.total_bytes = kMiB, .use = PackState::Use::kNew, .role = PackRole::kOwner}};
  EXPECT_EQ(ranking_.select_victim(candidate), kSurplusPack);
  EXPECT_EQ(ranking_.select_victim(candidate), std::nullopt);
  EXPECT_LT(supplier_.query_count, kPackCount / 100);
}

}  // namespace
}  // namespace fstore
