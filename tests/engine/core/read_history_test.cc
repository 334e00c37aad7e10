#include "engine/core/read_history.h"

#include <gtest/gtest.h>

namespace fstore {
namespace {

TEST(ReadHistoryTest, CountsEachRecentCheckpointOnce) {
  for (const uint64_t first_id : {uint64_t{0}, uint64_t{1} << 31, (uint64_t{1} << 32) - 3, uint64_t{7} << 40}) {
    ReadHistory history;
    EXPECT_EQ(history.count_checkpoints_with_reads(first_id), 0);
    for (const uint64_t offset : {0, 0, 1, 5, 5}) history.record_read(first_id + offset);
    EXPECT_EQ(history.count_checkpoints_with_reads(first_id + 5), 3);
    EXPECT_EQ(ReadHistory(history).count_checkpoints_with_reads(first_id + ReadHistory::kCheckpointCount), 2);
    EXPECT_EQ(history.count_checkpoints_with_reads(first_id + 5 + ReadHistory::kCheckpointCount), 0);
  }
}

TEST(ReadHistoryTest, ReadInOlderSnapshotChangesNothing) {
  ReadHistory history;
  history.record_read(100);
  history.record_read(20);
  EXPECT_EQ(history.count_checkpoints_with_reads(100), 1);
  EXPECT_EQ(history.count_checkpoints_with_reads(131), 1);
}

}  // namespace
}  // namespace fstore
