#include "quorum/quorum_fixture.h"

namespace fstore::quorum {
namespace {

using enum GenerationStatus;
using testing::IsEmpty;

class LogMemberTest : public testing::Test, public QuorumFixture {
 protected:
  LogMemberTest() { open_generation(); }

  bool is_on_disk(std::string_view text) { return nodes[0].disk.bytes.find(text) != std::string::npos; }
};

TEST_F(LogMemberTest, RestartKeepsBatchesAndDiskIdAndSeals) {
  const Batches batches = {"a", "", std::string(10'000, 'c')};
  commit_batches(batches);
  const uint64_t disk_id = nodes[0].member->describe_member().disk_id;
  nodes[0].restart_process();
  EXPECT_EQ(send_request<Probe>(0).state.status, kRestarted);
  commit_batches({"d"});
  EXPECT_EQ(send_request<Read>(0).batches, batches);
  EXPECT_EQ(nodes[0].member->describe_member().disk_id, disk_id);
}

TEST_F(LogMemberTest, BatchesThatArriveDuringASyncShareTheNextOne) {
  for (SimulatedLogNode& node : nodes) node.disk.latency = 200ms;
  const size_t initial_count = nodes[0].disk.frame_write_count;
  for (int count = 0; count < 100; ++count) append_batch("row");
  ASSERT_TRUE(wait_until_committed());
  EXPECT_LE(nodes[0].disk.frame_write_count - initial_count, 2);
}

TEST_F(LogMemberTest, SealWaitsForNoSyncAndFreezesTheEnd) {
  commit_batches({"a"});
  for (SimulatedLogNode& node : nodes) node.disk.latency = 10s;
  append_batch("b");
  EXPECT_EQ(send_request<Seal>(0).state.end_index, 1);
  EXPECT_EQ(send_request<Seal>(1).state.end_index, 1);
  EXPECT_FALSE(wait_until_committed(30s));
  EXPECT_EQ(send_request<Probe>(0).state.end_index, 1);
}

TEST_F(LogMemberTest, ReadSeals) {
  EXPECT_EQ(send_request<Read>(0).state.status, kSealed);
  commit_batches({"a"});
  EXPECT_EQ(send_request<Probe>(0).state.end_index, 0);
}

TEST_F(LogMemberTest, DelayedCreateRevivesNothing) {
  const uint64_t process_id = nodes[0].process_id;
  send_request<Seal>(0);
  EXPECT_EQ(send_request<Create>(0, process_id).state.status, kSealed);
  send_request<Delete>(0);
  EXPECT_EQ(send_request<Create>(0, process_id).state.status, kUnknown);
  nodes[0].restart_process();
  EXPECT_EQ(send_request<Create>(0, process_id).state.status, kUnknown);
  commit_batches({"a"});
  EXPECT_THAT(nodes[0].member->describe_member().generations, IsEmpty());
}

TEST_F(LogMemberTest, TrimErasesRowsAndKeepsTheEndAcrossARestart) {
  commit_batches({"first secret", "second secret"});
  EXPECT_EQ(send_request<Trim>(0, 1).state.first_index, 1);
  EXPECT_FALSE(is_on_disk("first secret"));
  EXPECT_TRUE(is_on_disk("second secret"));
  EXPECT_EQ(send_request<Trim>(0, 100).state.first_index, 2);
  EXPECT_FALSE(is_on_disk("secret"));
  commit_batches({"third secret"});
  EXPECT_TRUE(is_on_disk("third secret"));
  send_request<Trim>(0, 3);
  nodes[0].restart_process();
  const StateReply reply = send_request<Read>(0);
  EXPECT_EQ(reply.state.end_index, 3);
  EXPECT_THAT(reply.batches, IsEmpty());
}

TEST_F(LogMemberTest, DeleteErasesAFrameThatIsBeingWritten) {
  nodes[0].disk.latency = 100ms;
  commit_batches({"secret"});
  send_request<Delete>(0);
  scheduler.run_for(1s);
  EXPECT_FALSE(is_on_disk("secret"));
  EXPECT_EQ(nodes[0].member->describe_member().used_bytes, kBlockBytes);
}

TEST_F(LogMemberTest, DamagedFrameHidesNoOtherAndIsErasedAtTheStart) {
  commit_batches({"first", "second secret", "third"});
  nodes[0].disk.bytes[nodes[0].disk.bytes.find("second")] = 'X';
  EXPECT_EQ(send_request<Read>(0).batches, Batches{"first"});
  nodes[0].restart_process();
  EXPECT_FALSE(is_on_disk("secret"));
  EXPECT_THAT(send_request<Read>(0, 1).batches, IsEmpty());
  EXPECT_EQ(send_request<Read>(0, 2).batches, Batches{"third"});
}

TEST_F(LogMemberTest, UnreadableBlockHidesNoOtherFrameAndIsErasedAtTheStart) {
  commit_batches({"first", "second secret", "third"});
  nodes[0].disk.unreadable_offset = nodes[0].disk.bytes.find("second");
  nodes[0].restart_process();
  ASSERT_TRUE(nodes[0].is_listening());
  EXPECT_FALSE(is_on_disk("secret"));
  EXPECT_EQ(send_request<Read>(0).batches, Batches{"first"});
  EXPECT_EQ(send_request<Read>(0, 2).batches, Batches{"third"});
}

TEST_F(LogMemberTest, OverwriteWaitsForSpace) {
  nodes[0].disk.refuses_overwrites = nodes[1].disk.refuses_overwrites = true;
  append_batch("a");
  EXPECT_FALSE(wait_until_committed());
  EXPECT_FALSE(nodes[0].has_failed());
  EXPECT_TRUE(nodes[0].member->get_file().is_full());
  nodes[0].disk.refuses_overwrites = false;
  EXPECT_TRUE(wait_until_committed());
  EXPECT_FALSE(nodes[0].member->get_file().is_full());
}

TEST_F(LogMemberTest, FullDisksDelayCommitsUntilATrim) {
  const std::string batch(300 * kKiB, 'x');
  commit_batches({batch, batch, batch});
  append_batch(batch);
  EXPECT_FALSE(wait_until_committed());
  EXPECT_TRUE(nodes[0].member->get_file().is_full());
  EXPECT_TRUE(is_generation_confirmed());
  send_request<Trim>(0, 2);
  send_request<Trim>(1, 3);
  EXPECT_TRUE(wait_until_committed());
  EXPECT_FALSE(nodes[0].member->get_file().is_full());
  EXPECT_EQ(nodes[0].disk.bytes.size(), kMiB);
}

TEST_F(LogMemberTest, TrimOfTheLastFrameMakesRoomForAWaitingOne) {
  const std::string batch(600 * kKiB, 'x');
  commit_batches({batch});
  append_batch(batch);
  EXPECT_FALSE(wait_until_committed());
  send_request<Trim>(0, 1);
  send_request<Trim>(1, 1);
  EXPECT_TRUE(wait_until_committed());
}

TEST_F(LogMemberTest, FileGrowsAgainOnceTheFileSystemHasSpace) {
  for (SimulatedLogNode& node : nodes) {
    node.disk.file_system_bytes = 0;
    node.restart_with_disk("");
  }
  scheduler.run_for(5ms);
  EXPECT_FALSE(try_create_generation(2));
  for (SimulatedLogNode& node : nodes) node.disk.file_system_bytes = SIZE_MAX;
  open_generation(3);
  commit_batches({"a"});
}

TEST_F(LogMemberTest, FailedWriteIsFatalAndNeverAcknowledged) {
  nodes[0].disk.fails_writes = nodes[1].disk.fails_writes = true;
  append_batch("a");
  EXPECT_FALSE(wait_until_committed());
  EXPECT_TRUE(nodes[0].member->get_file().get_failure().is_ready());
}

}  // namespace
}  // namespace fstore::quorum
