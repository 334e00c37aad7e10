#include "cluster/membership/node_recorder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/format/object_keys.h"
#include "support/memory_object_store.h"
#include "support/scheduler.h"

namespace fstore {
namespace {

using testing::ElementsAre;
using Entry = StoredNodes::Entry;

constexpr MemberId kMemberId = MemberId{5} << 32;

Announcement make_announcement(std::string address, uint64_t disk_id, MemberId member_id = 0) {
  return {.member = {.id = member_id, .address = std::move(address)}, .disk_id = disk_id};
}

class NodeRecorderTest : public testing::Test {
 protected:
  std::vector<Entry> read_entries_after(Duration duration) {
    scheduler_.run_for(duration);
    return decode_object<StoredNodes>(*bucket_.get_object({std::string(kNodesKey)}).value().body).value().entries;
  }

  Scheduler scheduler_;
  Executor::Scope scope_{scheduler_.create_executor()};
  MemoryBucket bucket_{scheduler_.create_executor()};
  MemoryObjectStore store_{bucket_, 10ms};
  NodeRecorder recorder_{store_, true};
};

TEST_F(NodeRecorderTest, PrimariesOfTwoTermsMergeTheirNodes) {
  NodeRecorder successor(store_, true);
  recorder_.record_node(make_announcement("a", 0));
  successor.record_node(make_announcement("b", 0));
  EXPECT_THAT(read_entries_after(1s), ElementsAre(Entry{"a"}, Entry{"b"}));
  recorder_.record_node(make_announcement("a", 7));
  successor.record_node(make_announcement("a", 9));
  EXPECT_THAT(read_entries_after(1s), ElementsAre(Entry{"a", 7}, Entry{"a", 9}, Entry{"b"}));
}

TEST_F(NodeRecorderTest, OnlyNodesWithDisksStayListedAfterTheAbsenceTimeout) {
  recorder_.record_node(make_announcement("a", 7));
  recorder_.record_node(make_announcement("b", 0));
  EXPECT_THAT(read_entries_after(NodeRecorder::kAbsenceTimeout - 1s), ElementsAre(Entry{"a", 7}, Entry{"b"}));
  EXPECT_THAT(read_entries_after(3s), ElementsAre(Entry{"a", 7, true}));
  recorder_.record_node(make_announcement("a", 7));
  EXPECT_THAT(read_entries_after(1s), ElementsAre(Entry{"a", 7}));
}

TEST_F(NodeRecorderTest, DamagedListIsReplaced) {
  ASSERT_TRUE(bucket_.put_object({std::string(kNodesKey), share_bytes("damage")}));
  recorder_.record_node(make_announcement("a", 0));
  EXPECT_THAT(read_entries_after(1s), ElementsAre(Entry{"a"}));
}

TEST_F(NodeRecorderTest, ForgottenDiskStaysForgottenWhenTheListIsLost) {
  recorder_.record_node(make_announcement("a", 7));
  recorder_.record_node(make_announcement("b", 9));
  scheduler_.run_for(3s);
  const auto forget_disk = [](StoredNodes& nodes) { nodes.entries.pop_back(); };
  ASSERT_TRUE(scheduler_.run_task(scheduler_.create_executor(), update_stored_nodes(store_, forget_disk)));
  bucket_.delete_object(std::string(kNodesKey));
  EXPECT_THAT(read_entries_after(20s), ElementsAre(Entry{"a", 7}));
}

TEST_F(NodeRecorderTest, StoredMemberIsListedUntilItsDiskReturns) {
  recorder_.record_stored_members({kMemberId});
  EXPECT_FALSE(recorder_.is_complete());
  EXPECT_THAT(read_entries_after(1s), ElementsAre(Entry{"", kMemberId, true}));
  EXPECT_TRUE(recorder_.is_complete());
  recorder_.record_node(make_announcement("a", kMemberId, kMemberId));
  EXPECT_THAT(read_entries_after(1s), ElementsAre(Entry{"a", kMemberId}));
}

TEST_F(NodeRecorderTest, EmptyDiskDoesNotHideTheStoredMemberThatItReplaces) {
  recorder_.record_stored_members({kMemberId});
  scheduler_.run_for(1s);
  recorder_.record_node(make_announcement("a", kMemberId + 1, kMemberId));
  EXPECT_THAT(read_entries_after(1s), ElementsAre(Entry{"a", kMemberId, true}, Entry{"a", kMemberId + 1}));
}

}  // namespace
}  // namespace fstore
