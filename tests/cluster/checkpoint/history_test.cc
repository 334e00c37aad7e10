#include "cluster/checkpoint/full_store_collector.h"
#include "cluster/node/cluster_fixture.h"
#include "storage/metadata/format_upgrade.h"
#include "storage/metadata/history_reader.h"
#include "storage/metadata/stored_objects.h"

namespace fstore::simulation {
namespace {

class HistoryTest : public ClusterFixture {
 protected:
  static constexpr Duration kWindow = 200s;
  static constexpr Duration kKeptInterval = 10s;
  static constexpr size_t kRowCount = 200;

  HistoryTest() {
    options_.node.new_database_history_window = kWindow;
    options_.node.primary.checkpoint.kept_checkpoint_interval = kKeptInterval;
    options_.node.primary.checkpoint.min_retained_manifest_count = 2;
  }

  // Each checkpoint replaces all packs. Every write must commit.
  void overwrite_table(Duration duration) {
    for (const TimePoint end_time = get_time() + duration; get_time() < end_time; run_for(500ms)) {
      fill_table("t", kRowCount, 'a');
    }
  }

  template <typename T>
  T run_task(Task<T> task) {
    return get_cluster().get_scheduler().run_task(get_cluster().get_executor(), std::move(task));
  }

  // Fails unless the store has every object that the root's history needs.
  Status check_history() { return check_history(read_stored_root()); }
  Status check_history(const Root& root) {
    MemoryObjectStore store(get_bucket(), 1us);
    for (const KeptCheckpoint& kept : root.history.checkpoints) {
      const Result<Catalog> catalog = run_task(read_catalog(store, root.rewind_to(kept)));
      FSTORE_RETURN_IF_ERROR(catalog);
      for (const auto& [pack, usage] : catalog->packs)
        FSTORE_RETURN_IF_ERROR(get_bucket().get_object({get_pack_key(pack)}));
    }
    const auto skip_segment = [](const Segment&) { return Status(); };
    return run_task(replay_log(store, root, root.get_oldest_checkpoint().point, {}, skip_segment)).map([](Position) {});
  }

  void set_window(Duration window) {
    MemoryObjectStore store(get_bucket());
    ErrorReporter errors;
    RootTracker roots(store, errors);
    ASSERT_TRUE(run_task(free_space_and_set_window(store, roots, errors, window)));
  }

  // As `fstore history --keep` does.
  static Task<Status> free_space_and_set_window(ObjectStore& store, RootTracker& roots, ErrorReporter& errors,
                                                Duration window) {
    TaskGroup tasks;
    tasks.spawn(collect_garbage_when_store_is_full(store, roots, errors, {1s, window}));
    co_return co_await set_history_window(roots, window);
  }

  void set_wall_clock_error(size_t index, Duration error) {
    for (const ExecutorRole role : {ExecutorRole::kControl, ExecutorRole::kCheckpoint})
      get_node(index).get_executor(role).set_wall_clock_error(error);
  }

  // The store refuses every PUT until half of its bytes are deleted.
  void exceed_capacity() {
    wait_for_collection();
    get_bucket().set_capacity(get_bucket().get_stored_bytes() / 2);
    send_command(0, {"ROW.PUT", "t", "k", "1"});
  }

  void replace_primary(size_t index) {
    get_node(index).crash();
    wait_for_takeover(1 - index);
    restart_node(index);
  }

  HistoryStatus get_history() { return get_cluster().find_primary()->get_node().get_status().history; }
};

TEST_F(HistoryTest, StoredBytesLevelOffAcrossFailovers) {
  start_cluster();
  overwrite_table(kWindow + 2 * kKeptInterval);
  const size_t pack_count = list_keys("packs/").size();
  const size_t stored_bytes = get_bucket().get_stored_bytes();
  EXPECT_LT(pack_count, 3 * (kWindow / kKeptInterval + kRetention / 1s));
  for (size_t round = 0; round < 12; ++round) {
    replace_primary(round % 2);
    overwrite_table(kWindow / 5);
    EXPECT_TRUE(check_history());
    EXPECT_GE(get_history().length, kWindow);
    EXPECT_LT(list_keys("packs/").size(), pack_count * 6 / 5);
    EXPECT_LT(get_bucket().get_stored_bytes(), stored_bytes * 6 / 5);
  }
}

TEST_F(HistoryTest, ListingsDoNotGrowWithTheLog) {
  options_.listing_page_size = 50;
  options_.node.primary.checkpoint.kept_checkpoint_interval = kWindow;
  start_cluster();
  for (int count = 0; count < 5000; ++count) put_row("k", "1");
  wait_for_collection();
  const std::vector<std::string>& listings = record_requests(0, StoreOperation::kList, "log/");
  run_for(10 * kRetention);
  EXPECT_GT(list_keys("log/").size(), 5000);
  EXPECT_LE(listings.size(), 40 * 5);
}

TEST_F(HistoryTest, RemovingTheWindowReleasesEverythingWithoutWrites) {
  start_cluster();
  overwrite_table(kWindow / 4);
  replace_primary(0);
  commit_write({"TABLE.DROP", "t"});
  wait_for_collection();
  set_window(0s);
  run_for(2 * kRetention);
  EXPECT_EQ(count_stored_bytes("packs/"), 0);
  EXPECT_EQ(count_stored_bytes("log/"), kEnvelopeBytes);
  run_for(kRetention);  // The previous backup of the root was needed until the deletions began.
  EXPECT_THAT(list_keys(kHistoryKeyPrefix), testing::ElementsAre(kRootBackupMarkerKey, testing::EndsWith(".root")));
}

TEST_F(HistoryTest, DeposedPrimaryWithoutAHistoryDeletesNoneOfItsSuccessors) {
  options_.node.new_database_history_window = 0s;
  start_cluster();
  overwrite_table(kRetention);
  inject_fault(0, StoreOperation::kGet, kRootKey, StoreFault::kFailRequest);
  get_cluster().isolate_node(0);
  EXPECT_EQ(run_command(1, {"PROMOTE"}).get_error_code(), "");
  set_window(kWindow);
  const std::vector<std::string>& listings = record_requests(0, StoreOperation::kList, "packs/");
  for (int round = 0; round < 60; ++round, run_for(1s)) run_command(1, {"ROW.PUT", "t", "k", std::string(20'000, 'b')});
  EXPECT_FALSE(listings.empty());
  EXPECT_GT(read_stored_root().history.checkpoints.size(), 4);
  EXPECT_TRUE(check_history());
}

TEST_F(HistoryTest, LostListOfHeldPacksCostsNeitherHistoryNorCheckpoints) {
  start_cluster();
  overwrite_table(kWindow / 4);
  get_node(0).crash();
  get_bucket().delete_object(read_stored_root().history.held_pack_list_key);
  wait_for_takeover(1);
  overwrite_table(kWindow / 4);
  wait_for_collection();
  EXPECT_EQ(get_branch_count("held packs recovered from a listing"), 1);
  EXPECT_EQ(get_history().oldest_position, 0);
  EXPECT_TRUE(check_history());
}

TEST_F(HistoryTest, LostListOfHeldPacksDoesNotPostponeTheirExpiry) {
  start_cluster();
  overwrite_table(3 * kKeptInterval);
  wait_for_collection();
  const std::vector<std::string> old_keys = list_keys("packs/");
  overwrite_table(kWindow / 2);
  get_node(0).crash();
  get_bucket().delete_object(read_stored_root().history.held_pack_list_key);
  wait_for_takeover(1);
  overwrite_table(kWindow / 2 + 3 * kKeptInterval);
  EXPECT_THAT(list_keys("packs/"), testing::Each(testing::Not(testing::AnyOfArray(old_keys))));
  EXPECT_TRUE(check_history());
}

TEST_F(HistoryTest, UndeliverableListOfHeldPacksCostsNeitherHistoryNorCheckpoints) {
  start_cluster();
  overwrite_table(kWindow / 4);
  get_node(0).crash();
  inject_fault(1, StoreOperation::kGet, kHistoryKeyPrefix, StoreFault::kFailRequest);
  wait_for_takeover(1);
  overwrite_table(kRetention);
  wait_for_collection();
  EXPECT_EQ(get_history().oldest_position, 0);
  EXPECT_TRUE(check_history());
}

TEST_F(HistoryTest, FalseNotFoundDeletesNoHistory) {
  start_cluster();
  overwrite_table(kWindow / 4);
  get_store(0).add_fault_rule(
      {StoreOperation::kGet, list_keys("log/").front(), StoreFault::kFailRequest, ErrorCode::kNotFound});
  overwrite_table(kWindow / 4);
  EXPECT_EQ(get_history().oldest_position, 0);
  EXPECT_TRUE(check_history());
}

TEST_F(HistoryTest, ClockThatIsAheadExpiresNothingInsideTheWindow) {
  start_cluster();
  overwrite_table(kWindow / 4);
  set_wall_clock_error(0, 25h);
  overwrite_table(kWindow / 4);
  set_wall_clock_error(1, 50h);
  replace_primary(0);
  overwrite_table(kWindow / 4);
  EXPECT_EQ(get_history().oldest_position, 0);
  EXPECT_TRUE(check_history());
  overwrite_table(kWindow / 2);
  EXPECT_GT(get_history().oldest_position, 0);
}

TEST_F(HistoryTest, IdleHistoryExpiresAlthoughNoProcessRunsForAWindow) {
  start_cluster();
  overwrite_table(2 * kKeptInterval);
  const Position position = put_row("k", "1");
  for (int round = 0; round < 5; ++round) {
    run_for(kWindow / 3);
    for (const size_t index : {0, 1}) get_node(index).crash();
    for (const size_t index : {0, 1}) get_node(index).start();
  }
  EXPECT_EQ(read_stored_root().get_oldest_checkpoint().point.position, position);
}

TEST_F(HistoryTest, ResponseTimeInThePastDoesNotKeepTheStoreFull) {
  options_.node.primary.checkpoint.kept_checkpoint_interval = kWindow;
  start_cluster();
  overwrite_table(2s);
  get_store(0).get_dates().record_date(1, get_time(), get_time());
  get_store(1).get_dates().record_date(1, get_time(), get_time());
  wait_for_collection();
  get_bucket().set_capacity(0);
  send_command(0, {"ROW.PUT", "t", "k", "1"});
  const Root root = read_stored_root();
  ASSERT_LT(root.history.checkpoints.back().checkpoint.id, root.checkpoint.id);
  const std::string key = get_log_key({root.term, root.get_log_floor() - 1});
  ASSERT_THAT(list_keys("log/"), testing::Contains(key));
  run_for(2 * kWindow);
  EXPECT_THAT(list_keys("log/"), testing::Not(testing::Contains(key)));
}

TEST_F(HistoryTest, TimeAfterAClockThatWasAheadSelectsNoEarlierState) {
  start_cluster();
  for (const Duration error : {0h, 25h, 0h}) {
    set_wall_clock_error(0, error);
    overwrite_table(2 * kKeptInterval);
  }
  const uint64_t time_ms = get_cluster().get_executor().get_wall_time_ms();
  const Result<KeptCheckpoint> kept = find_kept_checkpoint(read_stored_root(), {.time_ms = time_ms});
  ASSERT_FALSE(kept);
  EXPECT_THAT(kept.error().message, testing::HasSubstr("is ambiguous"));
}

class ClockErrorTest : public HistoryTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seconds, ClockErrorTest, testing::Values(4, 3600));

TEST_P(ClockErrorTest, TimeAfterAClockErrorBetweenTwoKeptCheckpointsSelectsNoEarlierState) {
  start_cluster();
  overwrite_table(1s);
  const auto replay_until = [&](HistoryTarget target) {
    MemoryObjectStore store(get_bucket(), 1us);
    const Root root = read_stored_root();
    const LogPoint start = find_kept_checkpoint(root, {.time_ms = target.time_ms})->checkpoint.point;
    return run_task(replay_log(store, root, start, target, [](const Segment&) { return Status(); }));
  };
  std::vector<std::pair<Position, uint64_t>> writes;  // With the correct time after each.
  for (const Duration error : {0s, std::chrono::seconds(GetParam()), 0s}) {
    // The checkpoints' clock stays correct, as it does if an error is shorter than their interval.
    get_node(0).get_executor(ExecutorRole::kControl).set_wall_clock_error(error);
    const Position position = put_row("k", "v");
    writes.emplace_back(position, get_cluster().get_executor().get_wall_time_ms());
    run_for(100ms);
  }
  for (const HistoryTarget target : {HistoryTarget{.time_ms = writes[1].second},
                                     {.time_ms = writes[2].second},
                                     {writes[2].first, writes[2].second}}) {
    const Result<Position> ambiguous = replay_until(target);
    ASSERT_FALSE(ambiguous);
    EXPECT_THAT(ambiguous.error().message, testing::HasSubstr("is ambiguous"));
  }
}

TEST_F(HistoryTest, TimeBeforeAClockThatIsBehindTheHistoryIsNotAmbiguous) {
  start_cluster();
  overwrite_table(1s);
  const Position position = put_row("k", "1");
  const uint64_t time_ms = get_cluster().get_executor().get_wall_time_ms();
  for (const Duration error : {0h, -1h}) {
    run_for(100ms);
    set_wall_clock_error(0, error);
    put_row("k", "2");
  }
  MemoryObjectStore store(get_bucket(), 1us);
  const Root root = read_stored_root();
  const auto skip_segment = [](const Segment&) { return Status(); };
  const LogPoint start = root.get_oldest_checkpoint().point;
  EXPECT_EQ(run_task(replay_log(store, root, start, {.time_ms = time_ms}, skip_segment)).value_or(0), position);
}

TEST_F(HistoryTest, ObjectsStayForTheRetentionAfterTheLastRootThatNeedsThem) {
  start_cluster();
  overwrite_table(kWindow);
  for (int round = 0; round < 40; ++round) {
    const Root root = read_stored_root();
    overwrite_table(options_.node.primary.checkpoint.retention / 2);
    const Status status = check_history(root);
    ASSERT_TRUE(status) << status.error().message;
  }
}

TEST_F(HistoryTest, TimesOfAClockThatWasBehindExpireNothingInsideTheWindow) {
  start_cluster();
  set_wall_clock_error(0, -30min);
  overwrite_table(kWindow);
  const Position position = put_row("k", "1");
  overwrite_table(kWindow / 2);
  replace_primary(0);
  overwrite_table(kWindow / 4);
  EXPECT_LE(get_history().oldest_position, position);
  EXPECT_TRUE(check_history());
  overwrite_table(kWindow / 2);
  EXPECT_GT(get_history().oldest_position, position);
}

TEST_F(HistoryTest, FullStoreRefusesWritesAndKeepsTheHistory) {
  start_cluster();
  overwrite_table(kWindow / 4);
  wait_for_collection();
  get_bucket().set_capacity(get_bucket().get_stored_bytes() + 60 * kKiB);
  fill_table("t", kRowCount, 'b');
  for (int round = 0; round < 2; ++round) {
    run_for(kWindow / 4);
    EXPECT_THAT(run_command(0, {"ROW.PUT", "t", "k", "2"}).value.text, testing::HasSubstr("the store is full"));
    get_bucket().set_capacity(0);
  }
  get_bucket().set_capacity(SIZE_MAX);
  run_for(2 * kRetention);
  overwrite_table(kRetention);
  EXPECT_EQ(get_history().oldest_position, 0);
  EXPECT_TRUE(check_history());
}

TEST_F(HistoryTest, InterruptedShorteningOnAFullStoreCostsNoLaterPosition) {
  options_.node.new_database_history_window = 1h;
  options_.node.primary.checkpoint.kept_checkpoint_interval = 30s;
  start_cluster();
  overwrite_table(10s);
  wait_for_collection();
  get_bucket().set_capacity(0);
  MemoryObjectStore store(get_bucket());
  {
    const Executor::Scope scope(get_cluster().get_executor());
    ErrorReporter errors;
    RootTracker roots(store, errors);
    TaskGroup tool;
    tool.spawn(free_space_and_set_window(store, roots, errors, 0s));
    run_for(5s);
  }
  ASSERT_FALSE(check_history());
  get_bucket().set_capacity(SIZE_MAX);
  run_for(kRetention);
  const HistoryTarget target{put_row("k", "later")};
  for (const Duration duration : {2s, 400s}) {
    overwrite_table(duration);
    const Root root = read_stored_root();
    const LogPoint start = find_kept_checkpoint(root, target)->checkpoint.point;
    EXPECT_TRUE(run_task(replay_log(store, root, start, target, [](const Segment&) { return Status(); })));
  }
  EXPECT_GT(get_branch_count("history thinned"), 0);
}

TEST_F(HistoryTest, ExpiryOfTheNewestKeptCheckpointOnAFullStoreCostsNoLaterPosition) {
  start_cluster();
  overwrite_table(kKeptInterval + 2s);
  inject_fault(0, StoreOperation::kPut, kHistoryKeyPrefix, StoreFault::kFailRequest);
  overwrite_table(3s);
  wait_for_collection();
  get_bucket().set_capacity(0);
  send_command(0, {"ROW.PUT", "t", "k", "1"});
  const std::string key = get_log_key(read_stored_root().history.checkpoints.back().checkpoint.point.next_slot);
  run_for(kWindow - 4 * kRetention);
  EXPECT_THAT(list_keys("log/"), testing::Contains(key));
  run_for(kWindow / 2);
  EXPECT_THAT(list_keys("log/"), testing::Not(testing::Contains(key)));

  const HistoryTarget target{read_stored_root().checkpoint.point.position};
  get_bucket().set_capacity(SIZE_MAX);
  run_for(2 * kRetention);
  put_row("k", "2");
  run_for(kRetention);
  get_store(0).clear_fault_rules();
  overwrite_table(2 * kRetention);
  MemoryObjectStore store(get_bucket());
  const Root root = read_stored_root();
  const KeptCheckpoint kept = find_kept_checkpoint(root, target).value();
  EXPECT_EQ(kept.checkpoint.point.position, target.position);
  EXPECT_TRUE(check_history());
  EXPECT_TRUE(
      run_task(replay_log(store, root, kept.checkpoint.point, target, [](const Segment&) { return Status(); })));
}

enum class DamagedObject : uint8_t { kLostSegment, kCorruptSegment, kCorruptCatalog, kLostPack };

class DamagedHistoryTest : public HistoryTest, public testing::WithParamInterface<DamagedObject> {};

TEST_P(DamagedHistoryTest, CheckpointAfterTheDamageIsThinnedOnlyAfterARepair) {
  options_.node.new_database_history_window = 24h;
  start_cluster();
  overwrite_table(3 * kKeptInterval + 5s);
  const Root root = read_stored_root();
  const KeptCheckpoint& previous = root.history.checkpoints.at(2);
  const KeptCheckpoint& next = root.history.checkpoints.at(3);
  MemoryObjectStore store(get_bucket());
  std::string key = get_log_key({root.term, next.checkpoint.point.next_slot.sequence - 1});
  if (GetParam() == DamagedObject::kCorruptCatalog) {
    ASSERT_NE(previous.term_starts.front(), next.term_starts.front());
    key = get_catalog_shard_key(previous.term_starts.front(), 0);
  } else if (GetParam() == DamagedObject::kLostPack) {
    key = get_pack_key(run_task(read_catalog(store, root.rewind_to(previous)))->packs.rbegin()->first);
  }
  const SharedBytes body = get_bucket().get_object({key})->body;
  get_bucket().delete_object(key);
  if (GetParam() == DamagedObject::kCorruptSegment || GetParam() == DamagedObject::kCorruptCatalog) {
    std::string bytes(*body);
    bytes[bytes.size() / 2] ^= 1;
    ASSERT_TRUE(get_bucket().put_object({key, share_bytes(std::move(bytes))}));
  }

  const auto is_next_kept = [&] { return std::ranges::count(read_stored_root().history.checkpoints, next) > 0; };
  overwrite_table(200s);
  EXPECT_TRUE(is_next_kept());
  EXPECT_GT(get_branch_count("history thinned"), 0);
  ASSERT_TRUE(get_bucket().put_object({key, body}));
  run_for(400s);
  EXPECT_FALSE(is_next_kept());
}

INSTANTIATE_TEST_SUITE_P(Objects, DamagedHistoryTest,
                         testing::Values(DamagedObject::kLostSegment, DamagedObject::kCorruptSegment,
                                         DamagedObject::kCorruptCatalog, DamagedObject::kLostPack));

// The parameter is whether a primary runs.
class HistoryOnFullStoreTest : public HistoryTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_cluster();
    overwrite_table(kWindow / 2);
    position_ = put_row("k", "0");
    exceed_capacity();
    if (!GetParam()) get_node(0).crash();
    run_for(10 * kRetention);
    EXPECT_EQ(read_stored_root().get_oldest_checkpoint().id, 0);
    EXPECT_TRUE(check_history());
  }

  void expect_recovery() {
    run_for(3 * kRetention);
    overwrite_table(kRetention);
    EXPECT_TRUE(check_history());
    restart_node(2);
    EXPECT_EQ(scan_table(2, "t"), scan_table(1, "t"));
  }

  Position position_ = 0;
};

TEST_P(HistoryOnFullStoreTest, WindowOfZeroFreesSpaceWithoutAPut) {
  set_window(0s);
  expect_recovery();
  EXPECT_EQ(get_history().oldest_position, std::nullopt);
}

TEST_P(HistoryOnFullStoreTest, ShorterWindowFreesSpaceWithoutAPut) {
  set_window(kWindow / 3);
  EXPECT_LE(read_stored_root().get_oldest_checkpoint().point.position, position_);
  expect_recovery();
  EXPECT_GE(get_history().length, kWindow / 3);
}

TEST_P(HistoryOnFullStoreTest, ExpiredHistoryFreesSpaceWithoutAPut) {
  run_for(kWindow);
  expect_recovery();
  EXPECT_GE(get_history().length, kWindow);
}

INSTANTIATE_TEST_SUITE_P(HasPrimary, HistoryOnFullStoreTest, testing::Bool());

}  // namespace
}  // namespace fstore::simulation
