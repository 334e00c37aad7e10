#include "cache/memory/page_encoding.h"
#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

constexpr size_t kFollower = 1;
constexpr size_t kRowCount = 20'000;  // About 4 MiB.
constexpr size_t kHotRowCount = 60;   // Each in its own leaf.

class HotPageTest : public ClusterFixture {
 protected:
  void start_with_rows(uint64_t capacity_bytes = kMiB) {
    options_.node.memory_cache_bytes = kMiB;
    start_cluster();
    fill_table("t", kRowCount, 'a');
    wait_for_merges();
    get_node(kFollower).crash();
    get_node(kFollower).attach_hot_page_disk({capacity_bytes, 4 * kKiB});
    restart_follower();
  }
  // Only the file can then warm the leaves.
  void restart_without_hot_set() {
    get_node(kFollower).crash();
    for (const std::string& key : list_keys(kHotSetKeyPrefix))
      ASSERT_TRUE(get_bucket().put_object({key, share_bytes("corrupt")}));
    restart_node(kFollower);
  }
  void restart_follower() {
    restart_without_hot_set();
    ASSERT_TRUE(run_until([&] { return get_status().is_usable(); }));
  }
  NodeStatus get_status() { return get_node(kFollower).get_node().get_status(); }
  MemoryDisk& get_disk() { return *get_node(kFollower).get_hot_page_disk(); }
  // Returns the number of pages that this fetched.
  size_t read_hot_rows(size_t first_index = 0) {
    const auto& pack_reads = record_requests(kFollower, StoreOperation::kGet, "packs/");
    for (size_t index = 0; index < kHotRowCount; ++index) {
      const std::string key = make_key(first_index + 100 * index);
      EXPECT_EQ(read_row(kFollower, key), read_row(0, key));
    }
    return pack_reads.size();
  }
  void save_hot_rows(size_t first_index = 0) {
    for (int count = 0; count < 300; ++count) {
      read_hot_rows(first_index);
      run_for(200ms);
    }
  }
};

TEST_F(HotPageTest, RestartedNodeHasItsHotPages) {
  start_with_rows();
  EXPECT_GE(read_hot_rows(), kHotRowCount);
  save_hot_rows();
  const uint64_t written_bytes = get_disk().get_counters().written_data_bytes;
  restart_follower();
  EXPECT_LT(read_hot_rows(), kHotRowCount / 4);  // The last chunk was not full.
  save_hot_rows();
  EXPECT_LE(get_disk().get_counters().written_data_bytes, written_bytes + 4 * kKiB);
}

TEST_F(HotPageTest, FullFileFollowsTheSampledKeys) {
  start_with_rows(48 * kKiB);  // One set of hot rows, and the index.
  for (const size_t first_index : {0, 6500, 13'000}) {
    get_node(kFollower).get_node().get_engine().get_key_sampler().clear_samples();
    save_hot_rows(first_index);
  }
  EXPECT_EQ(get_disk().get_files().data.get_size(), 48 * kKiB);
  restart_follower();
  EXPECT_LT(read_hot_rows(13'000), kHotRowCount / 4);
  EXPECT_GE(read_hot_rows(0), kHotRowCount);
}

TEST_F(HotPageTest, NodeLoadsTheWholeIndexOfEachTableThatIsRead) {
  start_with_rows();
  commit_write({"TABLE.CREATE", "later"});
  fill_table("later", kRowCount, 'a');
  wait_for_merges();
  const auto read_first_row_repeatedly = [&](const std::string& table, Duration duration) {
    for (int count = 0; count < duration / 10ms; ++count, run_for(10ms))
      run_read(kFollower, {"ROW.GET", table, make_key(0)});
  };
  const auto count_index_misses = [&](const std::string& table) {
    const CacheCounters& counters = get_node(kFollower).get_node().get_page_fetcher().get_cache().get_counters();
    const uint64_t earlier_count = counters.get_miss_count(EntryKind::kIndex);
    for (size_t index = 0; index < kRowCount; index += 1000) run_read(kFollower, {"ROW.GET", table, make_key(index)});
    return counters.get_miss_count(EntryKind::kIndex) - earlier_count;
  };
  get_node(kFollower).crash();
  get_node(kFollower).attach_disk(64 * kMiB);
  restart_follower();
  read_first_row_repeatedly("t", 70s);

  // The saved hot set has one key.
  get_node(kFollower).crash();
  get_node(kFollower).attach_hot_page_disk({kMiB, 4 * kKiB});
  restart_node(kFollower);
  ASSERT_TRUE(run_until([&] { return get_status().is_usable(); }));
  EXPECT_EQ(count_index_misses("t"), 0);

  read_first_row_repeatedly("later", 70s);
  EXPECT_EQ(count_index_misses("later"), 0);
}

TEST_F(HotPageTest, OutdatedPagesAreNotServed) {
  start_with_rows();
  save_hot_rows();
  get_node(kFollower).crash();
  fill_table("t", kRowCount, 'b');
  wait_for_merges();
  restart_follower();
  EXPECT_GE(read_hot_rows(), kHotRowCount);
}

TEST_F(HotPageTest, DamagedChunksAreIgnored) {
  start_with_rows();
  save_hot_rows();
  get_disk().flip_random_bits(200, 0);
  restart_follower();
  EXPECT_GE(read_hot_rows(), kHotRowCount);
}

TEST_F(HotPageTest, HungDiskDelaysNeitherReadsNorReadiness) {
  start_with_rows();
  save_hot_rows();
  get_disk().get_behavior().read_latency = 1h;
  restart_follower();
  EXPECT_GE(read_hot_rows(), kHotRowCount);
}

TEST_F(HotPageTest, NodeIsNotUsableWhileItLoads) {
  start_with_rows();
  save_hot_rows();
  get_disk().get_behavior() = {.read_latency = 90ms, .queue_depth = 1};
  restart_without_hot_set();
  run_for(50ms);
  EXPECT_TRUE(get_status().is_loading_hot_pages);
  ASSERT_TRUE(run_until([&] { return get_status().is_usable(); }));
  EXPECT_LT(read_hot_rows(), kHotRowCount / 4);
}

// If this fails with the same version of LZ4, increment kPageEncodingVersion, or a node would misread the file of its
// predecessor.
TEST(PageEncodingTest, VersionIdentifiesTheEncodings) {
  std::vector<ChildEntry> children;
  children.reserve(100);
  for (uint32_t index = 0; index < 100; ++index) {
    children.push_back({fmt::format("key{:09}", index * 37),
                        {{index + index / 30 * 1000, index * 977}, index / 30, index * 3000, 3000, 5000 + index}});
  }
  const std::string value(50, 'v');
  std::vector<Row> rows;
  rows.reserve(children.size());
  for (const ChildEntry& child : children) rows.push_back({child.first_key, value});
  std::string index_bytes;
  std::string leaf_bytes;
  build_interior_page(1, children, {}, index_bytes);
  build_leaf_page(rows, leaf_bytes);
  const PagePointer index = encode_cached_page(*CachedPage::create({}, index_bytes));
  const PagePointer leaf = encode_cached_page(*CachedPage::create({}, leaf_bytes));
  EXPECT_EQ(fmt::format("{} {:x} {:x}", kPageEncodingVersion, compute_hash(index->get_bytes()),
                        compute_hash(leaf->get_bytes())),
            "1 80ab87112965d363 985cadcc45690635");
}

}  // namespace
}  // namespace fstore::simulation
