#include "cluster/membership/member_registry.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace fstore {
namespace {

class MemberRegistryTest : public testing::Test {
 protected:
  static Announcement make_announcement(MemberId id, uint64_t database_bytes = 0) {
    return {.member = {.id = id, .address = fmt::format("node{}", id), .capacity_bytes = 100 * kGiB},
            .database_bytes = database_bytes};
  }
  void announce_members(MemberId count, uint64_t database_bytes) {
    for (MemberId id = 1; id <= count; ++id) registry_.record_announcement(make_announcement(id, database_bytes), now_);
    registry_.advance_time(now_);
  }
  uint64_t get_copy_count() { return registry_.make_list("").copy_count; }

  TimePoint now_;
  MemberRegistry registry_{{}, {}, now_};
};

TEST_F(MemberRegistryTest, AutomaticCopyCountDoesNotAlternateAtAThreshold) {
  announce_members(8, 50 * kGiB);
  EXPECT_EQ(get_copy_count(), 8);
  announce_members(8, 250 * kGiB);
  EXPECT_EQ(get_copy_count(), 2);
  // Three copies need 242 GiB or less.
  for (int round = 0; round < 10; ++round) {
    now_ += 10min;
    announce_members(8, (round % 2 == 0 ? 230 : 250) * kGiB);
    EXPECT_EQ(get_copy_count(), 2);
  }
  announce_members(8, 200 * kGiB);
  EXPECT_EQ(get_copy_count(), 2);
  now_ += 10min;
  announce_members(8, 200 * kGiB);
  EXPECT_EQ(get_copy_count(), 3);
}

TEST_F(MemberRegistryTest, ByteCountsOfManyMembersRarelyChangeTheVersion) {
  constexpr MemberId kMemberCount = 150;
  announce_members(kMemberCount, 4000 * kGiB);
  const uint64_t first_version = registry_.get_version();
  for (uint64_t round = 1; round <= 240; ++round) {
    now_ += kAnnouncementInterval;
    for (MemberId id = 1; id <= kMemberCount; ++id) {
      Announcement announcement = make_announcement(id, 4000 * kGiB);
      announcement.member.covered_bytes = round;
      registry_.record_announcement(announcement, now_);
    }
    registry_.advance_time(now_);
  }
  EXPECT_THAT(registry_.get_version() - first_version, testing::AllOf(testing::Ge(1), testing::Le(10)));
}

TEST_F(MemberRegistryTest, DiskThatFitsTheDatabaseOwnsAllPacksUnlessACopyCountIsRequested) {
  const auto owns_all_packs = [&] { return registry_.make_list("").members.front().owns_all_packs; };
  announce_members(2, 101 * kGiB);
  EXPECT_FALSE(owns_all_packs());
  announce_members(2, 100 * kGiB);
  EXPECT_TRUE(owns_all_packs());
  Announcement announcement = make_announcement(3);
  announcement.requested_copy_count = 1;
  registry_.record_announcement(announcement, now_);
  EXPECT_FALSE(owns_all_packs());
}

TEST_F(MemberRegistryTest, RequestedCopyCountFallsToWhatFits) {
  MemberRegistry registry({.copy_count = 2}, {}, now_);
  const auto count_copies = [&](uint64_t database_bytes) {
    now_ += 10min;
    for (MemberId id = 1; id <= 4; ++id) registry.record_announcement(make_announcement(id, database_bytes), now_);
    EXPECT_EQ(registry.make_list("").requested_copy_count, 2);
    return registry.make_list("").copy_count;
  };
  EXPECT_EQ(count_copies(50 * kGiB), 2);
  EXPECT_EQ(count_copies(198 * kGiB), 2);
  EXPECT_EQ(count_copies(250 * kGiB), 1);
  EXPECT_EQ(count_copies(198 * kGiB), 1);
  EXPECT_EQ(count_copies(180 * kGiB), 2);
}

TEST_F(MemberRegistryTest, RequestedCopyCountAppliesToItsZone) {
  announce_members(4, kGiB);
  Announcement announcement = make_announcement(9);
  announcement.member.zone = "b";
  announcement.requested_copy_count = 2;
  for (const MemberId id : {7, 8, 9}) {
    announcement.member.id = id;
    registry_.record_announcement(announcement, now_);
  }
  EXPECT_EQ(get_copy_count(), 4);
  EXPECT_EQ(registry_.make_list("b").copy_count, 2);
  EXPECT_EQ(registry_.make_list("b").members.size(), 3);
}

TEST_F(MemberRegistryTest, AbsentMemberKeepsItsPlaceUntilTheTimeout) {
  announce_members(3, kGiB);
  now_ += 4min;
  announce_members(2, kGiB);
  EXPECT_EQ(registry_.make_list("").members.size(), 3);
  EXPECT_FALSE(registry_.is_connected(3));
  now_ += 2min;
  announce_members(2, kGiB);
  EXPECT_EQ(registry_.make_list("").members.size(), 2);
}

TEST_F(MemberRegistryTest, StoredMembersReturnOnlyWithOneThatHasData) {
  announce_members(3, kGiB);
  MemberRegistry copy({}, registry_.make_stored_members(), now_);
  copy.record_announcement(make_announcement(1), now_);
  copy.record_announcement(make_announcement(7), now_);
  EXPECT_EQ(copy.make_list("").members.size(), 2);

  MemberRegistry successor({}, registry_.make_stored_members(), now_);
  Announcement announcement = make_announcement(1);
  announcement.member.covered_bytes = kGiB;
  successor.record_announcement(announcement, now_);
  EXPECT_EQ(successor.make_stored_members(), registry_.make_stored_members());
  EXPECT_EQ(successor.make_list("").members[1].address, "");
}

}  // namespace
}  // namespace fstore
