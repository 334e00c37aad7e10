#include "storage/format/position_gaps.h"

#include <gmock/gmock.h>

#include "storage/format/catalog.h"
#include "storage/format/root.h"

namespace fstore {
namespace {

using ::testing::ElementsAre;

constexpr uint64_t kTimeMs = 1'800'000'000'000;

TEST(PositionGapsTest, SkipsOnlyThePositionsBetweenStartAndEnd) {
  PositionGaps gaps;
  for (const PositionGap gap : {PositionGap{6, 9}, {2, 6}, {6, 9}, {12, 14}, {20, 20}}) gaps.add_gap(gap);
  std::vector<Position> skipped_positions;
  for (Position position = 0; position < 30; ++position) {
    if (gaps.find_gap(position) != nullptr) skipped_positions.push_back(position);
  }
  EXPECT_THAT(skipped_positions, ElementsAre(3, 4, 5, 7, 8, 13));
  EXPECT_EQ(gaps.get_total_length(), 9);
  EXPECT_THAT(gaps.list_gaps(6, 12), ElementsAre(PositionGap{6, 9}));
}

TEST(PositionGapsTest, MergesOverlappingGaps) {
  PositionGaps gaps;
  for (const PositionGap gap : {PositionGap{1, 3}, {5, 7}, {8, 9}, {20, 22}, {4, 20}, {5, 7}}) gaps.add_gap(gap);
  EXPECT_THAT(gaps.list_gaps(), ElementsAre(PositionGap{1, 3}, PositionGap{4, 20}, PositionGap{20, 22}));
  EXPECT_EQ(gaps.get_total_length(), 20);
  for (Position position = 5; position < 20; ++position) EXPECT_NE(gaps.find_gap(position), nullptr);
}

TEST(PositionGapsTest, FullCatalogKeepsTheGaps) {
  Catalog catalog;
  catalog.position_gaps.add_gap({2, 6});
  Catalog loaded;
  for (const Manifest& shard : catalog.split_into_shards(1)) {
    loaded.apply_manifest(decode_object<Manifest>(encode_object(shard)).value());
  }
  EXPECT_THAT(loaded.position_gaps.list_gaps(), ElementsAre(PositionGap{2, 6}));
}

TEST(PositionGapsTest, TermBeginsAtTheTimeInMicroseconds) {
  Root root{.term = 2, .stored_format = StoredFormat::k5};
  EXPECT_EQ(7 + root.choose_term_gap_length(7, kTimeMs), kTimeMs * 1000);
  root.origins.push_back({.source_position = 2, .first_position = 5, .first_term = 2});
  EXPECT_EQ(7 + root.choose_term_gap_length(7, kTimeMs), kTimeMs * 1000 + 3);
  root.stored_format = StoredFormat::k4;
  EXPECT_EQ(root.choose_term_gap_length(7, kTimeMs), 0);
}

TEST(PositionGapsTest, OriginThatHasCaughtUpWithTheClockDoesNotDoubleThePositions) {
  Root root{.term = 2, .stored_format = StoredFormat::k5};
  const Position first_position = kTimeMs * 1000 + kMinCopyPositionGap;
  root.origins.push_back({.source_position = 2, .first_position = first_position, .first_term = 2});
  EXPECT_EQ(root.choose_term_gap_length(first_position, kTimeMs),
            kMinCopyPositionGap + (first_position - 2) % kMinCopyPositionGap);
  // A primary of release 0.5.0 has begun a term 1 ms earlier.
  EXPECT_EQ(root.choose_term_gap_length(kTimeMs * 1000 + first_position - 2, kTimeMs + 1), 1000);
}

TEST(PositionGapsTest, CrashLoopWithWrongClocksStaysWithin53Bits) {
  constexpr uint64_t kLatestTimeMs = (uint64_t{1} << 52) / 1000;
  Root root{.stored_format = StoredFormat::k5};
  Position position = 0;
  uint64_t min_length = UINT64_MAX;
  for (root.term = 2; root.term < 10'000'000; ++root.term) {
    root.primary_nonce = root.term * 0x9e3779b97f4a7c15;
    const uint64_t length = root.choose_term_gap_length(position, root.term % 4 * kLatestTimeMs);
    min_length = std::min(min_length, length);
    position += length + 1;
  }
  EXPECT_GT(min_length, 100'000);
  EXPECT_LT(position, (Position{1} << 52) + (Position{1} << 46));
}

}  // namespace
}  // namespace fstore
