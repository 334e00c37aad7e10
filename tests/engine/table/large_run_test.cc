#include <gtest/gtest.h>

#include "stored_table.h"

namespace fstore {
namespace {

TEST(LargeRunTest, FilterOfOldFormatRunDoesNotShrinkMergeSteps) {
  constexpr size_t kStepBytes = 128 * kKiB;
  StoredTable table({.merge_threshold_bytes = 0}, kMiB);
  table.scope = TableUpdate::Scope::kRunsOnly;
  Changes changes;
  for (int index = 0; index < 40'000; ++index) changes[fmt::format("{:07}", index)] = "v";
  table.add_old_format_run(changes);
  ASSERT_GT(table.descriptor.runs.back().root.page.get_plain_length(), kStepBytes / 4);
  table.apply_merge_step(kStepBytes);
  EXPECT_GT(table.progress.byte_count, kStepBytes / 8);
}

TEST(LargeRunTest, ProgressIncludesTheInteriorPagesOfLongKeys) {
  StoredTable table({.merge_threshold_bytes = 0}, kMiB);
  table.scope = TableUpdate::Scope::kRunsOnly;
  Changes changes;
  for (int index = 0; index < 2000; ++index) changes[fmt::format("{:04000}", index)] = "v";
  table.apply_changes(changes);
  const uint64_t run_bytes = table.descriptor.runs.back().byte_count;
  uint64_t copied_bytes = 0;
  while (!table.descriptor.runs.empty()) {
    copied_bytes = table.progress.byte_count;
    table.apply_merge_step(128 * kKiB);
  }
  EXPECT_GT(copied_bytes, run_bytes * 95 / 100);
  EXPECT_LT(copied_bytes, run_bytes);
}

TEST(LargeRunTest, UpdateLeavesLargeRunsToCompactions) {
  PageEnvironment pages;
  PageLoader loader(pages.fetcher, PageLoader::Mode::kBackground);
  const TableLayout layout;
  const std::string value(4 * kMiB, 'v');
  TableDescriptor table;  // Only the sizes of its runs are real.
  for (size_t index = 0; index < 100; ++index) {
    const TableUpdate update(table, {{"key", value}}, layout, loader, TableUpdate::Scope::kRunsOnly);
    ASSERT_EQ(update.get_kept_run_count(), table.runs.size());
    table.runs.insert(table.runs.begin(), {.byte_count = value.size(), .row_count = 1});
  }
}

}  // namespace
}  // namespace fstore
