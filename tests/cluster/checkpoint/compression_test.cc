#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

using testing::IsEmpty;

class CompressionTest : public ClusterFixture {
 protected:
  static constexpr size_t kRowCount = 2000;

  CompressionTest() { options_.node.primary.checkpoint.compresses_pages = true; }

  const Tree& get_base(size_t index) {
    snapshot_ = get_snapshot(index);
    return snapshot_->handles.find(1)->descriptor.base;
  }

 private:
  std::shared_ptr<const Snapshot> snapshot_;
};

TEST_F(CompressionTest, FollowerRebuildsCompressedPagesWithoutFetchingPacks) {
  options_.node.primary.checkpoint.retention = 10min;  // No relocation, whose interior pages are fetched.
  start_cluster();
  const auto& pack_reads = record_requests(1, StoreOperation::kGet, "packs/");
  fill_table("t", kRowCount, 'a');
  wait_for_checkpoint();
  EXPECT_GT(get_base(1).byte_count, kRowCount * 200);
  EXPECT_LT(count_stored_bytes("packs/"), get_base(1).byte_count / 4);
  for (size_t round = 0; round < 20; ++round) {
    fill_table("t", 100, static_cast<char>('b' + round), round + 1);
    wait_for_checkpoint();
  }
  EXPECT_EQ(scan_table(1, "t").size(), 2 * kRowCount);
  EXPECT_THAT(pack_reads, IsEmpty());
}

TEST_F(CompressionTest, PlainAndCompressedPagesShareATreeAndSurviveRelocation) {
  options_.node.primary.checkpoint.compresses_pages = false;
  start_cluster();
  commit_write({"TABLE.CREATE", "temporary"});
  fill_table("t", kRowCount, 'a');
  fill_table("temporary", 2 * kRowCount, 'a');
  wait_for_checkpoint();
  EXPECT_EQ(get_branch_count("page compressed"), 0);

  get_node(0).get_options().primary.checkpoint.compresses_pages = true;
  restart_node(0);
  ASSERT_TRUE(run_until([&] { return get_node(0).is_primary(); }));
  fill_table("t", kRowCount / 2, 'b');
  fill_table("temporary", 2 * kRowCount, 'b');
  wait_for_merges();
  EXPECT_GT(get_branch_count("page compressed"), 0);
  const std::vector<std::string> expected = scan_table(0, "t");
  const uint64_t plain_bytes = get_base(0).byte_count;
  const std::vector<std::string> old_packs = list_keys("packs/");

  commit_write({"TABLE.DROP", "temporary"});
  run_for(5 * kRetention);
  EXPECT_GT(get_branch_count("page relocated"), 0);
  EXPECT_THAT(list_keys(old_packs.front()), IsEmpty());
  EXPECT_EQ(get_base(0).byte_count, plain_bytes);
  EXPECT_LT(count_stored_bytes("packs/"), plain_bytes * 3 / 4);
  restart_node(2);
  EXPECT_EQ(scan_table(2, "t"), expected);
}

TEST_F(CompressionTest, PackThatExceedsABatchWhenDecompressedIsEmptiedBySeveralCheckpoints) {
  options_.node.primary.checkpoint.pack_bytes = 64 * kKiB;
  start_cluster();
  const auto connection = get_node(0).connect_client();
  get_cluster().run_command(*connection, {"MULTI"});
  for (size_t table = 0; table < 40; ++table) {
    get_cluster().run_command(*connection, {"TABLE.CREATE", make_key(table)});
    CommandLine command{"ROW.PUT", make_key(table)};
    for (size_t row = 0; row < 100; ++row) command.insert(command.end(), {make_key(row) + std::string(4000, ' '), "v"});
    get_cluster().run_command(*connection, command);
  }
  ASSERT_EQ(get_cluster().run_command(*connection, {"EXEC"}).get_error_code(), "");
  wait_for_checkpoint();
  const size_t stored_bytes = count_stored_bytes("packs/");
  const std::vector<std::string> expected = scan_table(0, make_key(1));

  for (size_t table = 0; table < 40; table += 2) commit_write({"TABLE.DROP", make_key(table)});
  run_for(20 * kRetention);
  EXPECT_GT(get_branch_count("sparse pack left for the next batch"), 0);
  EXPECT_LT(count_stored_bytes("packs/"), stored_bytes * 3 / 4);
  restart_node(2);
  for (size_t table = 1; table < 40; table += 2) EXPECT_EQ(scan_table(2, make_key(table)), expected);
}

}  // namespace
}  // namespace fstore::simulation
