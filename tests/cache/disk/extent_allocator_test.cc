#include "cache/disk/extent_allocator.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "runtime/base/result.h"

namespace fstore {
namespace {

TEST(ExtentAllocatorTest, MixedPacksFillTheFileUnderChurnWithoutSharingABlock) {
  constexpr uint32_t kBlockCount = 60'000;
  for (uint64_t seed = 0; seed < 3; ++seed) {
    std::mt19937_64 random(seed);
    ExtentAllocator allocator;
    allocator.add_free_blocks(0, kBlockCount);
    std::vector<bool> is_used(kBlockCount);
    std::vector<Extents> packs;
    uint64_t used_count = 0;
    uint64_t min_used_count = kBlockCount;  // When an allocation failed.
    const auto mark_blocks = [&](const Extents& extents, bool value) {
      extents.visit_range(0, extents.get_byte_count(), [&](uint64_t offset, uint64_t length) {
        for (uint64_t block = offset / kDiskBlockBytes; block < (offset + length) / kDiskBlockBytes; ++block) {
          FSTORE_CHECK(is_used.at(block) != value);
          is_used[block] = value;
          value ? ++used_count : --used_count;
        }
      });
    };
    for (int step = 0; step < 20'000; ++step) {
      // Half are full packs, and the others are log-uniform from 1 KiB.
      const auto byte_count = random() % 2 == 0 ? 8 * kMiB + random() % (64 * kKiB)
                                                : static_cast<uint64_t>(std::exp2(10 + 0.013 * (random() % 1000)));
      std::optional<Extents> extents;
      while (!(extents = allocator.allocate_extents(byte_count))) {
        min_used_count = std::min(min_used_count, used_count);
        std::swap(packs[random() % packs.size()], packs.back());
        mark_blocks(packs.back(), false);
        allocator.release_extents(packs.back());
        packs.pop_back();
      }
      ASSERT_EQ(extents->get_byte_count(), round_up(byte_count, kDiskBlockBytes));
      mark_blocks(packs.emplace_back(*extents), true);
    }
    std::cout << "seed " << seed << ": at least " << min_used_count << " of " << kBlockCount << " blocks used\n";
    EXPECT_GE(min_used_count, kBlockCount * 95 / 100);

    for (const Extents& extents : packs) allocator.release_extents(extents);
    EXPECT_EQ(allocator.allocate_extents(kBlockCount * kDiskBlockBytes), (Extents{{0}, {kBlockCount}}));
  }
}

TEST(ExtentAllocatorTest, FailedAllocationKeepsTheFreeBlocks) {
  ExtentAllocator allocator;
  for (uint32_t index = 0; index <= Extents::kMaxCount; ++index) allocator.add_free_blocks(2 * index, 1);
  EXPECT_FALSE(allocator.allocate_extents(0));
  EXPECT_FALSE(allocator.allocate_extents(Extents::kMaxCount * kDiskBlockBytes + 1));
  EXPECT_TRUE(allocator.allocate_extents(Extents::kMaxCount * kDiskBlockBytes));
  EXPECT_TRUE(allocator.allocate_extents(1));
  EXPECT_FALSE(allocator.allocate_extents(1));
}

}  // namespace
}  // namespace fstore
