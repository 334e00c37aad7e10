#include "cache/peer/placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

namespace fstore {
namespace {

using testing::ElementsAre;

constexpr PackId kPackCount = 20'000;

std::vector<Member> make_members(size_t count) {
  std::vector<Member> members;
  for (MemberId id = 1; id <= count; ++id) {
    members.push_back({.id = id, .capacity_bytes = kGiB, .is_connected = true, .is_filled = true});
  }
  return members;
}

std::vector<MemberId> list_ids(const Placement::Members& members) {
  std::vector<MemberId> ids;
  for (const Member* member : members) ids.push_back(member->id);
  return ids;
}

TEST(PlacementTest, EveryPackHasExactlyItsCopies) {
  for (PackId pack = 0; pack < 500; ++pack) {
    std::vector<MemberId> owners;
    for (MemberId id = 1; id <= 8; ++id) {
      if (Placement(make_members(8), 3, id).owns_pack(pack)) owners.push_back(id);
    }
    const std::vector<MemberId> sources = list_ids(Placement(make_members(8), 3, 0).list_sources(pack));
    ASSERT_THAT(owners, testing::UnorderedElementsAreArray(sources));
    ASSERT_EQ(owners.size(), 3);
  }
}

TEST(PlacementTest, SharesFollowTheCapacities) {
  std::vector<Member> members = make_members(4);
  members[0].capacity_bytes = 5 * kGiB;
  const Placement placement(members, 1, 0);
  std::map<MemberId, double> shares;
  for (uint32_t serial = 0; serial < kPackCount; ++serial) {
    shares[placement.rank_members(make_pack_id(3, serial)).front()->id] += 1.0 / kPackCount;
  }
  EXPECT_NEAR(shares[1], 5.0 / 8, 0.015);
  for (const MemberId id : {2, 3, 4}) EXPECT_NEAR(shares[id], 1.0 / 8, 0.015);
}

TEST(PlacementTest, NewMemberTakesPacksAndNoOtherDoes) {
  const Placement before(make_members(8), 2, 1);
  const Placement after(make_members(9), 2, 1);
  size_t lost_count = 0;
  for (PackId pack = 0; pack < kPackCount; ++pack) {
    ASSERT_LE(after.owns_pack(pack), before.owns_pack(pack));
    lost_count += after.owns_pack(pack) != before.owns_pack(pack) ? 1 : 0;
  }
  EXPECT_NEAR(static_cast<double>(lost_count) / kPackCount, 2.0 / 8 - 2.0 / 9, 0.005);
}

TEST(PlacementTest, SourcesAreTheMembersThatHoldThePack) {
  constexpr PackId kPack = 7;
  PlacementHolder holder;
  holder.set_placement({make_members(6), 2, 0});
  const std::vector<MemberId> ranking = list_ids(holder.get_placement()->rank_members(kPack));
  const auto list_sources = [&] { return list_ids(holder.get_placement()->list_sources(kPack)); };
  std::map<MemberId, PeerView> views;
  for (const MemberId id : ranking) views[id] = {static_cast<HolderSlot>(40 * id), true};
  holder.set_peer_views(views);
  EXPECT_THAT(list_sources(), testing::IsEmpty());

  holder.get_holder_index().set_pack(
      kPack, {HolderMask().set(views[ranking[4]].holder_slot).set(views[ranking[5]].holder_slot)});
  EXPECT_THAT(list_sources(), testing::UnorderedElementsAre(ranking[4], ranking[5]));
  views[ranking[4]].is_readable = false;
  holder.set_peer_views(views);
  EXPECT_THAT(list_sources(), ElementsAre(ranking[5]));
  views[ranking[5]].is_readable = false;
  holder.set_peer_views(views);
  EXPECT_EQ(list_sources().size(), 2);
  EXPECT_FALSE(holder.get_placement()->has_filled_source(kPack));
}

TEST(PlacementTest, MemberThatOwnsAllPacksIsASourceOfEachAndMovesNone) {
  std::vector<Member> members = make_members(4);
  members[0].owns_all_packs = true;
  for (PackId pack = 0; pack < 500; ++pack) {
    ASSERT_TRUE(Placement(members, 1, 1).owns_pack(pack));
    ASSERT_THAT(list_ids(Placement(members, 1, 2).list_sources(pack)), testing::Contains(1));
    ASSERT_EQ(Placement(members, 1, 2).owns_pack(pack), Placement(make_members(4), 1, 2).owns_pack(pack));
  }
}

}  // namespace
}  // namespace fstore
