#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

class LostManifestAdoptionTest : public ClusterFixture {
 protected:
  // Returns the id of its checkpoint.
  uint64_t fail_reads_of_next_manifest(std::initializer_list<size_t> node_indexes) {
    wait_for_checkpoint();
    const CheckpointName name{1, read_stored_root().checkpoint.id + 1};
    for (const size_t index : node_indexes) {
      inject_fault(index, StoreOperation::kGet, get_manifest_key(name), StoreFault::kFailRequest);
    }
    return name.id;
  }
};

TEST_F(LostManifestAdoptionTest, IdlePrimaryReplacesItByAFullCatalog) {
  start_cluster();
  const uint64_t lost_id = fail_reads_of_next_manifest({0, 1, 2});
  put_row("k", "v");
  for (const size_t index : {0, 1, 2}) {
    ASSERT_TRUE(run_until([&] { return get_snapshot(index)->checkpoint.id >= lost_id; }, 1min));
  }
  restart_node(2);
  EXPECT_EQ(read_row(2, "k"), R"("v")");
  const uint64_t checkpoint_id = read_stored_root().checkpoint.id;
  run_for(1min);
  EXPECT_EQ(read_stored_root().checkpoint.id, checkpoint_id);
}

TEST_F(LostManifestAdoptionTest, FollowerUsesALaterFullCatalog) {
  start_cluster();
  const uint64_t lost_id = fail_reads_of_next_manifest({2});
  while (read_stored_root().catalog_checkpoint_id < lost_id) {
    put_row("k", "v");
    wait_for_checkpoint();
  }
  ASSERT_TRUE(read_stored_root().retains_checkpoint(lost_id));
  EXPECT_TRUE(run_until([&] { return get_snapshot(2)->checkpoint.id == read_stored_root().checkpoint.id; }));
  EXPECT_EQ(read_row(2, "k"), R"("v")");
}

}  // namespace
}  // namespace fstore::simulation
