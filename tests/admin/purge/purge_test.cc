#include "admin/purge/deletion_waiter.h"
#include "cluster/node/cluster_fixture.h"
#include "simulation/backup_tools.h"

namespace fstore::simulation {
namespace {

using testing::IsEmpty;

constexpr const char* kMarker = "erase-this";

class PurgeTest : public ClusterFixture {
 protected:
  void SetUp() override {
    options_.node.primary.checkpoint.pack_bytes = 64 * kKiB;
    options_.node.min_retention = 1s;
    start_cluster();
    store_.emplace(get_bucket());
    scope_.emplace(get_cluster().get_executor());
  }

  Future<Result<purge::RewriteSummary>> start_rewrite() {
    const auto call_primary = [this](PurgeRequest request) {
      return send_purge_request(get_cluster().find_primary(), std::move(request));
    };
    return tasks_.spawn(purge::rewrite_database(*store_, call_primary, purge_options_));
  }
  template <typename T>
  T wait_for_value(const Future<Result<T>>& future) {
    return get_cluster().get_scheduler().wait_for_future(future, 1h).value();
  }
  purge::Remainder wait_for_deletions(const purge::RewriteSummary& summary) {
    return wait_for_value(tasks_.spawn(purge::wait_for_deletions(*store_, summary, purge_options_)));
  }
  purge::RewriteSummary run_purge() {
    const purge::RewriteSummary summary = wait_for_value(start_rewrite());
    EXPECT_THAT(wait_for_deletions(summary).keys, IsEmpty());
    return summary;
  }
  // Pages are not compressed here.
  std::vector<std::string> find_marked_keys() {
    std::vector<std::string> keys = list_keys("");
    std::erase_if(keys, [&](const auto& key) {
      return get_bucket().get_object({key})->body->find(kMarker) == std::string::npos;
    });
    return keys;
  }
  // About 32 packs, each with a replaced leaf and too dense to be collected.
  void write_table_with_garbage() {
    fill_table("t", 10'000, 'a');
    wait_for_merges();
    fill_table("t", 33, 'b', 300);
    for (size_t index = 0; index < 20; ++index) put_row(fmt::format("tail{}", index), std::string(20 * kKiB, 'c'));
    wait_for_collection();
  }

  // The primary then has none of the pages in memory, and a row of most leaves expires in a few seconds.
  void restart_primary_before_expiry() {
    fill_table("t", 50'000, 'a');
    CommandLine command{"ROW.PUTEX", "t", "60000"};
    for (size_t index = 0; index < 50'000; index += 20) command.insert(command.end(), {make_key(index), kMarker});
    const TimePoint expiry_time = get_time() + 1min;
    commit_write(command);
    run_purge();
    get_node(1).crash();
    restart_node(0);
    wait_for_takeover(0);
    run_for(expiry_time - get_time() - 1s);
  }
  // Returns the duration of the sweep of about 10 MB while a purge has `bytes_per_second`.
  Duration measure_sweep(uint64_t bytes_per_second) {
    restart_primary_before_expiry();
    const PurgeRequest request{PurgeStep::kExpire, read_stored_root().checkpoint.id, {1}, bytes_per_second};
    wait_for_value(tasks_.spawn(send_purge_request(&get_node(0), request)));
    const ExpiryStatistics& statistics = get_engine(0).get_expiry_statistics();
    EXPECT_TRUE(run_until([&] { return statistics.expired_row_count > 0; }));
    const TimePoint start_time = get_time();
    EXPECT_TRUE(run_until([&] { return statistics.expired_row_count == 2500; }));
    return get_time() - start_time;
  }

  purge::RewriteOptions purge_options_;
  std::optional<MemoryObjectStore> store_;
  std::optional<Executor::Scope> scope_;
  TaskGroup tasks_;
};

TEST_F(PurgeTest, CostFollowsTheScope) {
  write_table_with_garbage();
  commit_write({"TABLE.CREATE", "shop", "dropped", "neighbor"});
  fill_table("shop", 2000, 'a');
  commit_write({"ROW.PUT", "shop", make_key(1000), kMarker});
  wait_for_merges();
  // The dropped table shares its pack with a live page. Otherwise garbage collection would delete that pack.
  const auto connection = get_cluster().find_primary()->connect_client();
  for (const CommandLine& command : std::vector<CommandLine>{{"MULTI"},
                                                             {"ROW.PUT", "dropped", kMarker, ""},
                                                             {"ROW.PUT", "neighbor", "key", std::string(4 * kKiB, 'n')},
                                                             {"EXEC"}}) {
    ASSERT_EQ(get_cluster().run_command(*connection, command).get_error_code(), "");
  }
  wait_for_merges();
  commit_write({"ROW.DEL", "shop", make_key(1000)});
  commit_write({"TABLE.DROP", "dropped"});

  purge_options_.table_prefix.reset();
  EXPECT_EQ(run_purge().rewritten_pack_count, 1);
  EXPECT_EQ(find_marked_keys().size(), 1);
  purge_options_.table_prefix = "shop";
  EXPECT_EQ(run_purge().rewritten_pack_count, 1);
  EXPECT_THAT(find_marked_keys(), IsEmpty());
  purge_options_.table_prefix = "";
  EXPECT_GT(run_purge().rewritten_pack_count, 25);
  EXPECT_LE(run_purge().rewritten_pack_count, 2);
}

TEST_F(PurgeTest, FalseNotFoundSkipsNoPack) {
  commit_write({"TABLE.CREATE", "dropped"});
  fill_table("t", 200, 'a');
  commit_write({"ROW.PUT", "dropped", "key", kMarker});
  wait_for_merges();
  commit_write({"TABLE.DROP", "dropped"});
  wait_for_collection();
  store_->add_fault_rule(
      {StoreOperation::kGet, find_marked_keys().at(0), StoreFault::kFailRequest, ErrorCode::kNotFound});
  purge_options_.table_prefix.reset();
  run_purge();
  EXPECT_THAT(find_marked_keys(), IsEmpty());
}

TEST_F(PurgeTest, ObeysItsRateAndContinuesAfterAFailover) {
  put_row(make_key(9000) + kMarker, "");
  write_table_with_garbage();
  commit_write({"ROW.DEL", "t", make_key(9000) + kMarker});
  const std::vector<std::string> expected = scan_table(0, "t");
  purge_options_.bytes_per_second = 100 * kKiB;
  const auto rewrite = start_rewrite();
  run_for(15s);
  ASSERT_FALSE(rewrite.is_ready());
  ASSERT_GT(get_branch_count("pack rewritten for a purge"), 10);
  get_node(0).crash();
  EXPECT_THAT(wait_for_deletions(wait_for_value(rewrite)).keys, IsEmpty());
  EXPECT_THAT(find_marked_keys(), IsEmpty());
  EXPECT_EQ(scan_table(2, "t"), expected);
}

TEST_F(PurgeTest, TimeoutAllowsASweepThatProgresses) {
  restart_primary_before_expiry();
  get_store(0).set_request_hook([](const StoreRequest& request, RequestBehavior& behavior) {
    if (request.operation == StoreOperation::kGet && request.key.starts_with("packs/")) behavior.request_latency = 2s;
  });
  run_for(4s);
  purge_options_.timeout = 8s;
  const auto rewrite = start_rewrite();
  run_for(10s);
  ASSERT_GT(get_engine(0).get_expiry_statistics().table_count, 0);
  ASSERT_FALSE(rewrite.is_ready());
  get_store(0).set_request_hook({});
  EXPECT_THAT(wait_for_deletions(wait_for_value(rewrite)).keys, IsEmpty());
  EXPECT_THAT(find_marked_keys(), IsEmpty());
}

TEST_F(PurgeTest, SweepKeepsItsOrdinaryRateAboveThatOfThePurge) { EXPECT_GT(measure_sweep(kMiB), 600ms); }

TEST_F(PurgeTest, SweepTakesTheHigherRateOfThePurge) { EXPECT_LT(measure_sweep(1024 * kMiB), 600ms); }

TEST_F(PurgeTest, TimeoutEndsTheWaitForASweepThatSkipsPages) {
  restart_primary_before_expiry();
  get_store(0).add_fault_rule(
      {StoreOperation::kGet, find_marked_keys().at(5), StoreFault::kFailRequest, ErrorCode::kNotFound});
  run_for(4s);
  purge_options_.timeout = 20s;
  const auto summary = get_cluster().get_scheduler().wait_for_future(start_rewrite(), 5min);
  ASSERT_FALSE(summary);
  EXPECT_THAT(summary.error().message, testing::HasSubstr("deleting expired rows: no progress on 't'"));
}

TEST_F(PurgeTest, FinishesOnATableThatGetsARunInEveryCheckpoint) {
  put_row(kMarker, "");
  fill_table("t", 10'000, 'a');
  wait_for_merges();
  commit_write({"ROW.DEL", "t", kMarker});
  const auto rewrite = start_rewrite();
  for (size_t index = 0; !rewrite.is_ready(); ++index) {
    ASSERT_LT(index, 200);
    put_row(make_key(index * 47), "new");
    run_for(100ms);
  }
  wait_for_deletions(wait_for_value(rewrite));
  EXPECT_THAT(find_marked_keys(), IsEmpty());
}

TEST_F(PurgeTest, NamesTheExportThatHoldsThePacks) {
  put_row("key", kMarker);
  const Response lease = run_command(0, {"EXPORT.BEGIN"});
  wait_for_checkpoint();
  commit_write({"TABLE.TRUNCATE", "t"});
  purge_options_.timeout = 20s;
  const purge::Remainder remainder = wait_for_deletions(wait_for_value(start_rewrite()));
  EXPECT_THAT(remainder.exports, testing::ElementsAre(lease.value.elements[1].integer));
  EXPECT_EQ(remainder.keys.size(), 1);
  EXPECT_EQ(remainder.keys, find_marked_keys());
}

TEST_F(PurgeTest, FailsIfADamagedPackCannotBeRewritten) {
  write_table_with_garbage();
  const std::string key = list_keys("packs/")[5];
  std::string body = *get_bucket().get_object({key})->body;
  std::fill_n(body.begin(), body.size() / 2, 'x');  // That includes live pages.
  ASSERT_TRUE(get_bucket().put_object({key, share_bytes(std::move(body))}));
  purge_options_.timeout = 20s;
  const auto result = get_cluster().get_scheduler().wait_for_future(start_rewrite());
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr(key));
}

}  // namespace
}  // namespace fstore::simulation
