// Random interleavings of writes, schema changes, checkpoints, log application, adoption and restarts.
#include "engine/core/test_database.h"

namespace fstore {
namespace {

class EngineModelTest : public testing::TestWithParam<uint64_t>, protected TestDatabase {
 protected:
  EngineModelTest() : TestDatabase(GetParam() % 2 == 0 ? 8 * kKiB : kMiB) {}

  std::string choose_name() { return fmt::format("table{}", random_() % 6); }

  void add_random_operation() {
    const std::string name = choose_name();
    const std::string other_name = choose_name();
    const uint64_t choice = random_() % (GetParam() % 3 == 0 ? 12 : 100);
    if (!get_model().contains(name) && choice % 2 == 0) {
      RowModel rows;
      for (size_t count = random_() % 40; count > 0; --count) rows[generate_key(random_, 5)] = "imported";
      import_table(name, rows);
    } else if (!get_model().contains(name)) {
      create_table(name);
    } else if (choice == 0) {
      drop_table(name);
    } else if (choice == 1) {
      truncate_table(name);
    } else if (choice == 2 && !get_model().contains(other_name)) {
      rename_table(name, other_name);
    } else {
      for (size_t count = random_() % 20 == 0 ? 60 : 1; count > 0; --count) {
        const std::string key = generate_key(random_, 5);
        write_row(name, key, random_() % 4 == 0 ? std::nullopt : std::optional(std::to_string(random_())));
      }
    }
    if (random_() % 2 == 0) finish_record();
  }

  void run_adoption_step() {
    const auto snapshot = follower.get_snapshot();
    if (!plan_) {
      if (get_catalog().checkpoint.id == snapshot->checkpoint.id) return;
      plan_ = random_() % 4 == 0 ? AdoptionPlan::prepare(*snapshot, get_catalog()) : prepare_adoption();
      return;
    }
    const bool is_stale = plan_->base_checkpoint_id != snapshot->checkpoint.id;
    const bool is_ahead = plan_->checkpoint.point.next_slot.sequence > snapshot->point.next_slot.sequence;
    ASSERT_EQ(follower.commit_adoption(*plan_).has_value(), !is_stale && !is_ahead);
    if (is_stale || !is_ahead) plan_.reset();
  }

  void run_random_step() {
    const uint64_t choice = random_() % 100;
    if (choice < 30) {
      for (size_t count = random_() % 10; count > 0; --count) add_random_operation();
      commit_segment(random_() % 10 == 0);
    } else if (choice < 42) {
      write_checkpoint();
    } else if (choice < 70) {
      apply_log(follower.get_snapshot()->point.next_slot.sequence + 1 + random_() % 4);
    } else if (choice < 97) {
      run_adoption_step();
    } else {
      follower.restart_from_checkpoint(get_catalog());
    }
  }

  std::mt19937_64 random_{GetParam()};
  std::optional<AdoptionPlan> plan_;
};

TEST_P(EngineModelTest, CurrentAndPinnedSnapshotsMatchModel) {
  std::array<std::optional<SnapshotPin>, 3> pins;
  Position position = 0;
  for (int step = 0; step < 300 && !HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("seed {}, step {}", GetParam(), step));
    const auto previous = follower.get_snapshot();
    run_random_step();
    pages.reclaimer.collect();
    const ReadSection section(pages.reader);
    const Snapshot& snapshot = *follower.get_readable_snapshot();
    ASSERT_LE(std::exchange(position, snapshot.point.position), snapshot.point.position);
    if (&snapshot != previous.get()) check_snapshot(snapshot);
    if (step % 10 == 0) {
      std::optional<SnapshotPin>& pin = pins[random_() % pins.size()];
      if (pin) check_snapshot(**pin);
      pin.emplace(snapshot, pages.reclaimer);
    }
  }
  EXPECT_GT(follower.get_adoption_statistics().get_summary().adoption_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, EngineModelTest, testing::Range<uint64_t>(0, 16));

}  // namespace
}  // namespace fstore
