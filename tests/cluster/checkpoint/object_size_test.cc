#include "cluster/checkpoint/pack_writer.h"
#include "cluster/node/cluster_fixture.h"
#include "support/page_environment.h"

namespace fstore::simulation {
namespace {

class ManifestSizeTest : public ClusterFixture {
 protected:
  static constexpr size_t kPackBytes = 16 * kKiB;
  static constexpr size_t kBatchCount = 30;
  static constexpr size_t kBatchTableCount = 100;

  ManifestSizeTest() {
    options_.roles = {StartupRole::kPrimary};
    options_.node.primary.checkpoint.pack_bytes = kPackBytes;
  }

  static std::string make_table_name(size_t batch, size_t index) {
    return fmt::format("{:n<255}", make_key(batch * kBatchTableCount + index));
  }
  // Runs until `predicate` holds, and returns the most tables that a manifest has had meanwhile.
  size_t measure_max_table_count(absl::FunctionRef<bool()> predicate) {
    size_t max_table_count = 0;
    for (const TimePoint deadline = get_time() + 10min; !predicate() && get_time() < deadline;) {
      run_for(1s);
      for (const std::string& key : list_keys("checkpoints/")) {
        if (!key.ends_with(".manifest")) continue;
        const Result<Manifest> manifest = decode_object<Manifest>(*get_bucket().get_object({key})->body);
        max_table_count = std::max(max_table_count, manifest->tables.size());
      }
    }
    EXPECT_TRUE(predicate());
    return max_table_count;
  }
};

TEST_F(ManifestSizeTest, RewritingPacksOfTinyTablesChangesFewTablesPerCheckpoint) {
  start_cluster();
  CommandLine drop{"TABLE.DROP"};
  for (size_t batch = 0; batch < kBatchCount; ++batch) {
    for (size_t index = 0; index < kBatchTableCount; ++index) {
      commit_write({"TABLE.CREATE", make_table_name(batch, index)});
      commit_write({"ROW.PUT", make_table_name(batch, index), "k", std::string(index == 0 ? 8 * kKiB : 1, 'v')});
    }
    drop.push_back(make_table_name(batch, 0));
    wait_for_checkpoint();
  }
  const size_t initial_bytes = count_stored_bytes("packs/");
  commit_write(drop);
  EXPECT_LE(measure_max_table_count([&] { return count_stored_bytes("packs/") < initial_bytes * 2 / 3; }), 256);
}

TEST_F(ManifestSizeTest, MergeBacklogLoadsFewTinyTablesAtATime) {
  options_.node.memory_cache_bytes = 2 * kMiB;  // For the smallest merge budget.
  start_cluster();
  constexpr size_t kTableCount = 1000;
  for (size_t index = 0; index < kTableCount; ++index) {
    commit_write({"TABLE.CREATE", make_key(index)});
    commit_write({"ROW.PUT", make_key(index), "a", "v"});
  }
  wait_for_checkpoint();
  hold_reads_of_current_packs(0);
  restart_node(0);
  wait_for_takeover(0);
  for (size_t index = 0; index < kTableCount; ++index) commit_write({"ROW.PUT", make_key(index), "b", "v"});
  wait_for_checkpoint();
  const auto count_unmerged_tables = [&] {
    size_t table_count = 0;
    get_snapshot(0)->handles.visit_from(0, [&](TableId /*table*/, const TableHandle& handle) {
      table_count += handle.descriptor.runs.size();
      return true;
    });
    return table_count;
  };
  ASSERT_EQ(count_unmerged_tables(), kTableCount);
  remove_faults(0);
  ASSERT_TRUE(run_until([&] { return count_unmerged_tables() < kTableCount; }));
  EXPECT_GE(count_unmerged_tables(), kTableCount - 64);
  wait_for_merges();
}

TEST(ObjectSizeTest, OverlayChargeOfWriteCoversTheManifestEntriesOfItsTables) {
  const Tree tree{.byte_count = kMiB, .row_count = 10'000};
  Manifest manifest;
  Transaction transaction;
  for (TableId table = 0; table < 1000; ++table) {
    const std::string name = std::to_string(table);
    transaction.push_back({.type = Mutation::Type::kPutRow, .table = name});
    manifest.tables.push_back({table << 42, name, {tree, std::vector(TableLayout().max_run_count, tree)}});
  }
  EXPECT_LE(encode_object(manifest).size(), measure_transaction(transaction).overlay_bytes);
}

TEST(ObjectSizeTest, DirectoryOfPackWithTinyPagesIsWithinTheReadLimit) {
  PageEnvironment environment;
  ErrorReporter errors;
  PackWriter packs(environment.store, errors, make_pack_id(1, 0), kMaxPackBytes);
  std::map<PackId, size_t> page_byte_counts;
  const auto write_packs = [](PackWriter& writer, std::map<PackId, size_t>& byte_counts) -> Task<> {
    std::string page;
    build_leaf_page(std::vector<Row>{{"", ""}}, page);
    for (uint64_t id = 0; id < kMaxPackBytes / page.size(); ++id) {
      byte_counts[writer.append_page((TableId{1} << 42) + id, {id}, {page}, PackGroup::kLongLived).pack] += page.size();
    }
    co_await writer.flush_packs();
  };
  environment.scheduler.run_task(environment.executor, write_packs(packs, page_byte_counts));
  for (const auto& [pack, page_bytes] : page_byte_counts) {
    EXPECT_LE(environment.bucket.get_object({get_pack_key(pack)})->body->size() - page_bytes, kMaxPackBytes);
  }
}

}  // namespace
}  // namespace fstore::simulation
