#include "admin/inspect/verifier.h"
#include "cluster/node/cluster_fixture.h"
#include "simulation/backup_tools.h"
#include "simulation/database_copy.h"

namespace fstore::simulation {
namespace {

using testing::HasSubstr;
using CopyResult = Result<copy::PackCopySummary>;

class CopyTest : public ClusterFixture {
 protected:
  void SetUp() override {
    options_.node.primary.checkpoint.pack_bytes = 32 * kKiB;
    start_cluster();
    scope_.emplace(get_cluster().get_executor());
    write_version('a');
    backup_ = &create_database(/*is_empty=*/true);
  }
  void TearDown() override {
    for (DatabaseCopy& database : databases_) database.get_node().crash();
  }

  DatabaseCopy& create_database(bool is_empty) {
    NodeOptions options = options_.node;
    options.role = StartupRole::kPrimary;
    options.advertise_address = fmt::format("copy{}:7400", databases_.size());
    return databases_.emplace_back(get_cluster(), options, is_empty, ++seed_);
  }
  void write_version(char fill) {
    fill_table("t", 500, fill);
    wait_for_merges();
  }
  MemoryObjectStore& open_store(MemoryBucket& bucket) { return stores_.emplace_back(bucket); }
  Future<CopyResult> start_copy(MemoryBucket& source, ObjectStore& output) {
    return copies_.spawn(copy_checkpoint(open_store(source), output, ++seed_));
  }
  CopyResult wait_for_copy(const Future<CopyResult>& copy) {
    return get_cluster().get_scheduler().wait_for_future(copy);
  }
  CopyResult run_copy() { return wait_for_copy(start_copy(get_bucket(), open_store(backup_->get_bucket()))); }
  // The copy stops at its first such request, until release_held_requests().
  Future<CopyResult> start_held_copy(MemoryObjectStore& output, StoreOperation operation, std::string key_prefix) {
    output.add_fault_rule({operation, std::move(key_prefix), StoreFault::kHoldRequest});
    Future<CopyResult> copy = start_copy(get_bucket(), output);
    EXPECT_TRUE(run_until([&] { return output.get_held_request_count() > 0; }));
    output.clear_fault_rules();
    return copy;
  }

  void expect_intact_backup() {
    const Result<inspect::Verification> result = get_cluster().get_scheduler().run_task(
        get_cluster().get_executor(), inspect::verify_database(open_store(backup_->get_bucket()), {}));
    ASSERT_TRUE(result) << result.error().message;
    EXPECT_TRUE(result->findings.damaged_objects.empty()) << result->findings.damaged_objects.begin()->first;
  }
  // Returns once that row is in a checkpoint.
  void start_and_write(DatabaseCopy& database, const std::string& value) {
    SimulatedNode& node = database.get_node();
    node.start();
    ASSERT_TRUE(run_until([&] { return node.is_primary(); }));
    get_cluster().run_command(*node.connect_client(), {"ROW.PUT", "t", "own", value});
    run_for(2s);
  }
  std::string read_after_restart(const std::string& key) {
    SimulatedNode& node = backup_->get_node();
    node.restart();
    EXPECT_TRUE(run_until([&] { return node.is_primary(); }));
    return format_result(get_cluster().run_command(*node.connect_client(), {"ROW.GET", "t", key}));
  }

  std::optional<Executor::Scope> scope_;
  std::deque<DatabaseCopy> databases_;
  std::deque<MemoryObjectStore> stores_;
  DatabaseCopy* backup_ = nullptr;
  uint64_t seed_ = 100;
  TaskGroup copies_;
};

TEST_F(CopyTest, PreviousCopyStaysWholeWhereverARunIsKilled) {
  ASSERT_TRUE(run_copy());
  size_t request_count = 1;
  for (bool is_finished = false; !is_finished; ++request_count) {
    write_version(static_cast<char>('a' + request_count % 26));
    MemoryObjectStore& output = open_store(backup_->get_bucket());
    output.set_request_hook(
        [remaining = std::make_shared<size_t>(request_count)](const StoreRequest&, RequestBehavior& behavior) {
          *remaining == 0 ? void(behavior.fault = StoreFault::kHoldRequest) : void(--*remaining);
        });
    const Future<CopyResult> copy = start_copy(get_bucket(), output);
    run_for(200ms);
    is_finished = copy.is_ready();
    copies_.cancel_all();
    expect_intact_backup();

    const CopyResult repeated = run_copy();
    ASSERT_TRUE(repeated) << repeated.error().message;
    EXPECT_EQ(backup_->get_bucket().get_keys("packs/").size(), repeated->copied_count + repeated->kept_count);
    EXPECT_EQ(backup_->get_bucket().get_keys("checkpoints/").size(), 4);
  }
  EXPECT_GT(request_count, 20);
}

TEST_F(CopyTest, PrimaryThatStartsBeforeTheRootIsWrittenKeepsItsDatabase) {
  for (const char* key_prefix : {"packs/", "checkpoints/", "root"}) {
    backup_ = &create_database(/*is_empty=*/true);
    write_version('a');
    ASSERT_TRUE(run_copy());
    write_version('b');
    MemoryObjectStore& output = open_store(backup_->get_bucket());
    const Future<CopyResult> copy = start_held_copy(output, StoreOperation::kPut, key_prefix);
    start_and_write(*backup_, "value");
    output.release_held_requests();
    EXPECT_TRUE(has_error_code(wait_for_copy(copy), ErrorCode::kPreconditionFailed));
    expect_intact_backup();
    EXPECT_EQ(read_after_restart("own"), "\"value\"");
    EXPECT_THAT(read_after_restart(make_key(1)), HasSubstr("aaa"));
  }
}

TEST_F(CopyTest, LateDeletionsSpareThePrimaryOfTheNewCopy) {
  ASSERT_TRUE(run_copy());
  write_version('b');
  MemoryObjectStore& output = open_store(backup_->get_bucket());
  const Future<CopyResult> copy = start_held_copy(output, StoreOperation::kDelete, "");
  start_and_write(*backup_, "value");
  output.release_held_requests();
  EXPECT_TRUE(wait_for_copy(copy));
  expect_intact_backup();
  EXPECT_EQ(read_after_restart("own"), "\"value\"");
}

TEST_F(CopyTest, OvertakenRunPublishesNothing) {
  MemoryObjectStore& output = open_store(backup_->get_bucket());
  const Future<CopyResult> earlier = start_held_copy(output, StoreOperation::kPut, "root");
  write_version('b');
  ASSERT_TRUE(run_copy());
  output.release_held_requests();
  EXPECT_TRUE(has_error_code(wait_for_copy(earlier), ErrorCode::kPreconditionFailed));
  EXPECT_THAT(read_after_restart(make_key(1)), HasSubstr("bbb"));
}

TEST_F(CopyTest, DuplicatedSourceWithTheSameIdAndPackNamesIsRefused) {
  DatabaseCopy& duplicate = create_database(/*is_empty=*/false);
  get_node(0).crash();
  wait_for_takeover(1);
  put_row("own", "other");
  wait_for_checkpoint();
  start_and_write(duplicate, "first");
  ASSERT_EQ(duplicate.get_bucket().get_keys("packs/"), list_keys("packs/"));
  ASSERT_TRUE(run_copy());

  const CopyResult result = wait_for_copy(start_copy(duplicate.get_bucket(), open_store(backup_->get_bucket())));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("another database with the same id"));
  EXPECT_EQ(read_after_restart("own"), "\"other\"");
}

}  // namespace
}  // namespace fstore::simulation
