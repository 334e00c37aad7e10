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
  NodeRecorder recorder_{store_};
};

TEST_F(NodeRecorderTest, PrimariesOfTwoTermsMergeTheirNodes) {
  NodeRecorder successor(store_);
  recorder_.record_node("a", 0);
  successor.record_node("b", 0);
  EXPECT_THAT(read_entries_after(1s), ElementsAre(Entry{"a"}, Entry{"b"}));
  recorder_.record_node("a", 7);
  successor.record_node("a", 9);
  EXPECT_THAT(read_entries_after(1s), ElementsAre(Entry{"a", 7}, Entry{"a", 9}, Entry{"b"}));
}

TEST_F(NodeRecorderTest, OnlyNodesWithDisksStayListedAfterTheAbsenceTimeout) {
  recorder_.record_node("a", 7);
  recorder_.record_node("b", 0);
  EXPECT_THAT(read_entries_after(NodeRecorder::kAbsenceTimeout - 1s), ElementsAre(Entry{"a", 7}, Entry{"b"}));
  EXPECT_THAT(read_entries_after(3s), ElementsAre(Entry{"a", 7, true}));
  recorder_.record_node("a", 7);
  EXPECT_THAT(read_entries_after(1s), ElementsAre(Entry{"a", 7}));
}

TEST_F(NodeRecorderTest, DamagedListIsReplaced) {
  ASSERT_TRUE(bucket_.put_object({std::string(kNodesKey), share_bytes("damage")}));
  recorder_.record_node("a", 0);
  EXPECT_THAT(read_entries_after(1s), ElementsAre(Entry{"a"}));
}

}  // namespace
}  // namespace fstore
