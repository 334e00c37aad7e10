// Each kind of schema change at each point of an adoption.
#include <array>

#include "engine/core/test_database.h"

namespace fstore {
namespace {

enum class Change : uint8_t { kCreate, kDrop, kRename, kTruncate, kDropAndRecreate, kImport, kImportAndDrop };
// When the follower applies the change.
enum class Phase : uint8_t { kBeforePrepare, kBetweenPhases, kAfterCommit };
// The last three: logged before the checkpoint's position, with skipped checkpoints, followed by many schema changes.
using Scenario = std::tuple<Change, Phase, bool, bool, bool>;

std::string get_scenario_name(const testing::TestParamInfo<Scenario>& info) {
  const auto [change, phase, is_in_checkpoint, skips_checkpoints, has_many_changes] = info.param;
  constexpr std::array kChanges{"Create", "Drop", "Rename", "Truncate", "DropAndRecreate", "Import", "ImportAndDrop"};
  constexpr std::array kPhases{"BeforePrepare", "BetweenPhases", "AfterCommit"};
  return fmt::format("{}_{}_{}{}{}", kChanges[static_cast<size_t>(change)], kPhases[static_cast<size_t>(phase)],
                     is_in_checkpoint ? "InCheckpoint" : "PastCheckpoint", skips_checkpoints ? "_Skipping" : "",
                     has_many_changes ? "_ManyChanges" : "");
}

class SchemaChangeTest : public testing::TestWithParam<Scenario>, protected TestDatabase {
 protected:
  // Adds a row to every table and overwrites one.
  void write_all_tables() {
    const std::string version = std::to_string(get_segment_count());
    for (const auto& [name, table] : get_model()) {
      write_row(name, "a", name + version);
      write_row(name, version, name);
    }
  }

  void write_changed_checkpoints(int checkpoint_count) {
    for (int index = 0; index < checkpoint_count; ++index) {
      write_all_tables();
      write_checkpoint();
    }
  }

  void log_change(Change change, bool has_many_changes) {
    if (change == Change::kCreate) create_table("created");
    if (change == Change::kRename) rename_table("target", "renamed");
    if (change == Change::kTruncate) truncate_table("target");
    if (change == Change::kDrop || change == Change::kDropAndRecreate) drop_table("target");
    if (change >= Change::kImport) import_table("imported", {{"a", "1"}, {"b", "2"}});
    commit_segment();
    if (change == Change::kImportAndDrop) drop_table("imported");
    if (change == Change::kDropAndRecreate) create_table("target");
    for (int index = 0; has_many_changes && index < 12; ++index) {
      create_table(fmt::format("extra{}", index));
      finish_record();
    }
    write_all_tables();
    commit_segment();
  }
};

TEST_P(SchemaChangeTest, AdoptionPreservesStateAndLeavesNoDroppedHandle) {
  const auto [change, phase, is_in_checkpoint, skips_checkpoints, has_many_changes] = GetParam();
  create_table("target");
  create_table("other");
  write_changed_checkpoints(1);
  catch_up();

  write_changed_checkpoints((skips_checkpoints ? 1 : 0) + (is_in_checkpoint ? 0 : 1));
  const size_t change_sequence = get_segment_count();
  log_change(change, has_many_changes);
  if (is_in_checkpoint) write_changed_checkpoints(skips_checkpoints ? 2 : 1);

  const BranchRecorder branches;
  apply_log(phase == Phase::kBeforePrepare ? SIZE_MAX : change_sequence);
  const auto before_prepare = follower.get_snapshot();
  const AdoptionPlan plan = prepare_adoption();
  if (phase == Phase::kBetweenPhases) apply_log();
  const auto before_commit = follower.get_snapshot();
  if (phase == Phase::kAfterCommit && is_in_checkpoint) {
    // The checkpoint is ahead of the applied log, so the commit is refused until the change is applied.
    ASSERT_TRUE(has_error_code(follower.commit_adoption(plan), ErrorCode::kPreconditionFailed));
    ASSERT_EQ(follower.get_snapshot(), before_commit);
    apply_log();
  }
  const bool needs_rebase = follower.get_snapshot()->point.schema_epoch != before_prepare->point.schema_epoch;
  ASSERT_TRUE(follower.commit_adoption(plan));
  EXPECT_EQ(follower.get_snapshot()->checkpoint, get_catalog().checkpoint);
  EXPECT_EQ(follower.get_snapshot()->memtables.size(), 1);
  check_follower();
  const bool has_over_two_operations = has_many_changes || change == Change::kImportAndDrop;
  EXPECT_EQ(branches.names.contains("adoption rebased under the lock"), needs_rebase && !has_over_two_operations);
  EXPECT_EQ(branches.names.contains("adoption rebased outside the lock"), needs_rebase && has_over_two_operations);

  apply_log();
  check_follower();
  write_changed_checkpoints(1);
  catch_up();
  check_follower();
  check_snapshot(*before_prepare);
  check_snapshot(*before_commit);
}

INSTANTIATE_TEST_SUITE_P(
    All, SchemaChangeTest,
    testing::Combine(testing::Values(Change::kCreate, Change::kDrop, Change::kRename, Change::kTruncate,
                                     Change::kDropAndRecreate, Change::kImport, Change::kImportAndDrop),
                     testing::Values(Phase::kBeforePrepare, Phase::kBetweenPhases, Phase::kAfterCommit),
                     testing::Bool(), testing::Bool(), testing::Bool()),
    get_scenario_name);

}  // namespace
}  // namespace fstore
