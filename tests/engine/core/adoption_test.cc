#include <future>
#include <thread>

#include "engine/core/test_database.h"

namespace fstore {
namespace {

// Starts with the tables "a" and "b", each with the row k=1, in an adopted checkpoint.
class AdoptionTest : public testing::Test, protected TestDatabase {
 protected:
  AdoptionTest() {
    create_table("a");
    create_table("b");
    write_both_tables("1");
    write_checkpoint();
    catch_up();
  }

  void write_both_tables(const std::string& value) {
    write_row("a", "k", value);
    write_row("b", "k", value);
  }
};

TEST_F(AdoptionTest, ReplacesExactlyTheChangedHandlesAndOpensNoOther) {
  constexpr size_t kTableCount = 200;
  for (size_t index = 0; index < kTableCount; ++index) {
    create_table(std::to_string(index));
    write_row(std::to_string(index), "k", "0");
  }
  write_checkpoint();
  catch_up();
  for (const size_t changed_count : {0U, 1U, 7U, 200U}) {
    for (size_t index = 0; index < changed_count; ++index) write_row(std::to_string(index), "k", "changed");
    rename_table("a", "renamed");
    write_checkpoint();
    rename_table("renamed", "a");
    write_checkpoint();
    const auto before = follower.get_snapshot();
    const AdoptionSummary old_summary = follower.get_adoption_statistics().get_summary();
    const uint64_t request_count = pages.store.get_traffic().request_count;
    catch_up();

    const auto after = follower.get_snapshot();
    ASSERT_EQ(after->handles.size(), before->handles.size());
    for (const auto& [name, table] : get_model()) {
      const bool is_changed = name != "a" && name != "b" && std::stoul(name) < changed_count;
      EXPECT_EQ(after->handles.find(table.id) != before->handles.find(table.id), is_changed) << name;
    }
    const AdoptionSummary summary = follower.get_adoption_statistics().get_summary();
    EXPECT_EQ(summary.replaced_handle_count - old_summary.replaced_handle_count, changed_count);
    EXPECT_EQ(summary.opened_handle_count - old_summary.opened_handle_count, changed_count);
    EXPECT_EQ(pages.store.get_traffic().request_count, request_count);
  }
}

TEST_F(AdoptionTest, ReplayedRowDoesNotHideNewerCheckpointedRow) {
  write_row("a", "k", "replayed");
  commit_segment();
  apply_log();
  write_row("a", "k", "newer");
  write_checkpoint();
  EXPECT_FALSE(follower.commit_adoption(prepare_adoption()));
  EXPECT_EQ(read_row(*follower.get_snapshot(), "a", "k"), "replayed");
  ASSERT_TRUE(follower.restart_from_checkpoint(get_catalog()));
  EXPECT_EQ(read_row(*follower.get_snapshot(), "a", "k"), "newer");
  check_follower();
}

TEST_F(AdoptionTest, SnapshotSeesNoPartOfLaterTransactionInTableItHasNotRead) {
  const SnapshotPin pin(*follower.get_snapshot(), pages.reclaimer);
  EXPECT_EQ(read_row(*pin, "a", "k"), "1");
  write_both_tables("2");
  create_table("later");
  write_checkpoint();
  catch_up();
  EXPECT_EQ(read_row(*pin, "b", "k"), "1");
  EXPECT_FALSE(pin->names.find_table("later"));
  EXPECT_EQ(read_row(*follower.get_snapshot(), "b", "k"), "2");
}

TEST_F(AdoptionTest, RecreatedTableHasNewIdAndNeverResolvesDroppedTablesPages) {
  const SnapshotPin pin(*follower.get_snapshot(), pages.reclaimer);
  EXPECT_EQ(read_row(*pin, "a", "k"), "1");
  write_row("a", "unadopted", "old");
  drop_table("a");
  commit_segment();
  create_table("a");
  write_row("a", "other", "new");
  write_checkpoint();
  catch_up();
  const auto snapshot = follower.get_snapshot();
  EXPECT_NE(snapshot->names.find_table("a"), pin->names.find_table("a"));
  EXPECT_EQ(read_row(*snapshot, "a", "k"), std::nullopt);
  check_follower();
  check_snapshot(*pin);
}

TEST_F(AdoptionTest, ReaderPausedBeforePinningKeepsItsOverlay) {
  write_row("a", "k", "overlay");
  commit_segment();
  apply_log();
  std::optional<SnapshotPin> pin;
  {
    const ReadSection section(pages.reader);
    const Snapshot* chosen = follower.get_readable_snapshot();
    write_row("a", "k", "checkpointed");
    write_checkpoint();
    catch_up();
    pages.reclaimer.collect();
    pin.emplace(*chosen, pages.reclaimer);
  }
  pages.reclaimer.collect();
  EXPECT_EQ(read_row(**pin, "a", "k"), "overlay");
}

TEST_F(AdoptionTest, CreatingAndDroppingTablesLeavesCacheUntouched) {
  check_follower();
  const size_t used_bytes = pages.cache.get_used_bytes();
  for (int round = 0; round < 50; ++round) {
    truncate_table("b");
    write_row("b", "k", "short-lived");
    write_checkpoint();
    catch_up();
  }
  EXPECT_EQ(pages.cache.get_used_bytes(), used_bytes);
  const uint64_t request_count = pages.store.get_traffic().request_count;
  EXPECT_EQ(read_row(*follower.get_snapshot(), "a", "k"), "1");
  EXPECT_EQ(pages.store.get_traffic().request_count, request_count);
}

// On one thread, any wait for the reader would be a deadlock.
TEST_F(AdoptionTest, ApplyDropAndAdoptionDoNotWaitForReader) {
  const std::weak_ptr<const Snapshot> observer = follower.get_snapshot();
  {
    const ReadSection section(pages.reader);
    const SnapshotPin pin(*follower.get_readable_snapshot(), pages.reclaimer);
    write_both_tables("2");
    drop_table("a");
    write_checkpoint();
    catch_up();
    pages.reclaimer.collect();
    EXPECT_EQ(follower.get_readable_snapshot()->checkpoint.id, 2);
    check_follower();
    EXPECT_EQ(read_row(*pin, "a", "k"), "1");
  }
  pages.reclaimer.collect();
  EXPECT_TRUE(observer.expired());
}

TEST_F(AdoptionTest, RefusesPlanFromReplacedCheckpointAndPlanForOlderCheckpoint) {
  write_both_tables("2");
  write_checkpoint();
  const Catalog older_changes = get_changes(1);
  write_both_tables("3");
  write_checkpoint();
  const AdoptionPlan stale_plan = prepare_adoption();
  apply_log();
  ASSERT_TRUE(follower.commit_adoption(AdoptionPlan::prepare(*follower.get_snapshot(), older_changes)));
  EXPECT_TRUE(has_error_code(follower.commit_adoption(stale_plan), ErrorCode::kPreconditionFailed));
  catch_up();
  EXPECT_TRUE(has_error_code(follower.commit_adoption(AdoptionPlan::prepare(*follower.get_snapshot(), older_changes)),
                             ErrorCode::kPreconditionFailed));
  check_follower();
}

TEST_F(AdoptionTest, RefusesSegmentAfterGapOrAtWrongPosition) {
  const auto snapshot = follower.get_snapshot();
  const auto apply_empty_segment = [&](uint64_t sequence, Position position) {
    return follower.apply_segment(
        decode_segment(SegmentBuilder().finish_segment({1, {1, sequence}, position})).value());
  };
  EXPECT_TRUE(apply_empty_segment(0, 0));
  EXPECT_TRUE(has_error_code(apply_empty_segment(2, 1), ErrorCode::kPreconditionFailed));
  EXPECT_TRUE(has_error_code(apply_empty_segment(1, 7), ErrorCode::kCorrupt));
  EXPECT_EQ(follower.get_snapshot(), snapshot);
}

// The engine reads its clock only while it holds the writer lock.
struct CallbackClock final : Executor {
  [[nodiscard]] TimePoint get_time() const override {
    if (callback) std::exchange(callback, nullptr)();
    return {};
  }
  void post(Callback /*callback*/) override { ADD_FAILURE(); }
  TimerId start_timer(TimePoint time, Callback /*callback*/) override { return {time}; }
  void cancel_timer(TimerId /*timer*/) override {}

  mutable Callback callback;
};

TEST_F(AdoptionTest, ReadCompletesWhileAdoptionHoldsWriterLock) {
  check_follower();
  CallbackClock clock;
  Engine engine(pages.reclaimer, clock);
  engine.restart_from_checkpoint(get_catalog());
  EXPECT_EQ(engine.get_readable_snapshot(), nullptr);
  engine.certify_freshness({.servable = {TimePoint(), 0}});

  std::future<std::optional<std::string>> read;
  clock.callback = [&] {
    read = std::async(std::launch::async, [&] {
      const ReadSection section(pages.reader);
      const SnapshotPin pin(*engine.get_readable_snapshot(), pages.reclaimer);
      return read_row(*pin, "a", "k");
    });
    EXPECT_EQ(read.wait_for(60s), std::future_status::ready);
  };
  const auto snapshot = engine.get_snapshot();
  ASSERT_TRUE(engine.commit_adoption(AdoptionPlan::prepare(*snapshot, {.checkpoint = {2, snapshot->point}})));
  EXPECT_EQ(read.get(), "1");
}

TEST_F(AdoptionTest, GetSnapshotCompletesWhileAdoptionHoldsWriterLock) {
  CallbackClock clock;
  Engine engine(pages.reclaimer, clock);
  engine.restart_from_checkpoint(get_catalog());
  const auto snapshot = engine.get_snapshot();

  std::future<bool> is_current;
  clock.callback = [&] {
    is_current =
        std::async(std::launch::async, [&] { return engine.get_leases() && engine.get_snapshot() == snapshot; });
    EXPECT_EQ(is_current.wait_for(60s), std::future_status::ready);
  };
  ASSERT_TRUE(engine.commit_adoption(AdoptionPlan::prepare(*snapshot, {.checkpoint = {2, snapshot->point}})));
  EXPECT_TRUE(is_current.get());
}

TEST_F(AdoptionTest, ThreadPreemptedInGetSnapshotDelaysOnlyDestruction) {
  check_follower();
  const std::weak_ptr<const Snapshot> replaced = follower.get_snapshot();
  std::optional<CountedReadSection> section(pages.reclaimer);
  write_both_tables("2");
  commit_segment();
  apply_log();
  pages.reclaimer.collect();
  EXPECT_NE(follower.get_snapshot(), replaced.lock());
  EXPECT_FALSE(replaced.expired());
  section.reset();
  pages.reclaimer.collect();
  EXPECT_TRUE(replaced.expired());
}

TEST_F(AdoptionTest, GetSnapshotIsSafeAgainstConcurrentPublicationAndCollection) {
  Reclaimer reclaimer;
  Engine engine(reclaimer, pages.executor);
  engine.restart_from_checkpoint(get_catalog());
  constexpr TimePoint kLastTime(20ms);
  const std::jthread publisher([&] {
    for (TimePoint time; time <= kLastTime; time += 1us) {
      engine.certify_freshness({.servable = {time, 0}});
      reclaimer.collect();
    }
  });
  for (TimePoint time = kDistantPast; time != kLastTime;) {
    const TimePoint previous_time = std::exchange(time, engine.get_snapshot()->freshness.servable.time);
    ASSERT_GE(time, previous_time);
  }
}

TEST_F(AdoptionTest, ConcurrentReadersSeeWholeTransactionsDuringApplyAndAdoption) {
  constexpr size_t kCheckpointCount = 100;
  std::vector<Catalog> catalogs;
  for (size_t index = 0; index < kCheckpointCount; ++index) {
    write_both_tables(std::to_string(index + 2));
    create_table("temporary");
    drop_table("temporary");
    write_checkpoint();
    catalogs.push_back(get_catalog());
  }
  const std::jthread applier([&] {
    for (size_t count = 1; count <= get_segment_count(); ++count) apply_log(count);
  });
  const std::jthread adopter([&] {
    for (const Catalog& catalog : catalogs) {
      const AdoptionPlan plan = AdoptionPlan::prepare(*follower.get_snapshot(), catalog);
      while (!follower.commit_adoption(plan)) std::this_thread::yield();
    }
  });
  for (uint64_t checkpoint_id = 0; checkpoint_id <= kCheckpointCount && !HasFailure();) {
    const ReadSection section(pages.reader);
    const Snapshot& snapshot = *follower.get_readable_snapshot();
    EXPECT_EQ(read_row(snapshot, "a", "k"), std::to_string(snapshot.point.position));
    check_snapshot(snapshot);
    checkpoint_id = snapshot.checkpoint.id;
  }
}

}  // namespace
}  // namespace fstore
