#include <gtest/gtest.h>

#include "stored_table.h"

namespace fstore {
namespace {

// Seeds below 12 have uncompressed pages and runs of the old formats, and those from 18 on have many large rows.
bool has_old_format(uint32_t seed) { return seed < 12; }
size_t choose_large_row_period(uint32_t seed) { return seed < 18 ? 300 : 15; }

Changes generate_changes(std::mt19937_64& random, size_t count, uint32_t seed) {
  Changes changes;
  for (size_t index = 0; index < count; ++index) {
    std::string key = generate_key(random, 7);
    if (random() % 200 == 0) key.resize(kMaxKeyBytes, 'k');
    std::optional<std::string>& value = changes[key];
    if (random() % 4 != 0)
      value.emplace(random() % choose_large_row_period(seed) == 0 ? 40 * kKiB : random() % 30,
                    static_cast<char>(random()));
  }
  return changes;
}

void apply_to_model(const Changes& changes, RowModel& model) {
  for (const auto& [key, value] : changes) {
    model.erase(key);
    if (value) model[key] = *value;
  }
}

class TableModelTest : public testing::TestWithParam<uint32_t> {};

// The twin has another cache size, so that equal descriptors show that the output does not depend on it.
TEST_P(TableModelTest, MatchesModelThroughUpdatesRelocationsAndDeletionOfAllRows) {
  const uint32_t seed = GetParam();
  std::mt19937_64 random(seed);
  const TableLayout layout{32U << (seed % 3 * 3), 1 + seed % 4, seed % 5 == 0 ? 0U : 20000U};
  StoredTable table(layout, 8 * kKiB);
  StoredTable twin(layout, 8 * kMiB);
  table.sink.compresses_pages = twin.sink.compresses_pages = !has_old_format(seed);
  RowModel model;
  const auto apply_and_check = [&](const Changes& changes) {
    apply_to_model(changes, model);
    const bool relocates = random() % 3 == 0;
    const size_t choice = random();
    for (StoredTable* target : {&table, &twin}) {
      target->apply_changes(changes);
      const auto& packs = target->sink.pack_pages;
      if (relocates && !packs.empty()) {
        target->evacuate_pack(std::next(packs.begin(), static_cast<ptrdiff_t>(choice % packs.size()))->first);
      }
    }
    EXPECT_TRUE(table.descriptor == twin.descriptor);
    table.check_accounting();
    table.check_reads(model, random);
  };

  apply_and_check(generate_changes(random, 700, seed));
  if (layout.page_bytes == 32) EXPECT_GE(table.descriptor.base.root.level, 3);
  for (int round = 0; round < 25 && !HasFailure(); ++round)
    apply_and_check(generate_changes(random, 1 + random() % 30, seed));
  while (!model.empty() && !HasFailure()) {
    Changes deletions;
    const bool deletes_prefix = random() % 2 == 0;
    for (const auto& [key, value] : model) {
      if (deletions.empty() || (deletes_prefix ? deletions.size() < 100 : random() % 3 == 0)) deletions[key];
    }
    apply_and_check(deletions);
  }
  EXPECT_TRUE(table.descriptor.is_empty());
  EXPECT_TRUE(table.sink.live_pages.empty());
}

TEST_P(TableModelTest, MatchesModelThroughMergeStepsRelocationsAndLostProgress) {
  const uint32_t seed = GetParam();
  std::mt19937_64 random(seed);
  StoredTable table({32U << (seed % 3 * 3), 1 + seed % 4, 0}, 8 * kKiB);
  table.layout.max_absorbed_bytes = UINT32_MAX;  // No compaction bounds the run count here.
  table.reserved_run_count = table.source_runs.end;
  table.scope = TableUpdate::Scope::kRunsOnly;
  RowModel model;
  const auto add_run = [&](size_t row_count) {
    const Changes changes = generate_changes(random, row_count, seed);
    apply_to_model(changes, model);
    has_old_format(seed) && table.descriptor.is_empty() ? table.add_old_format_run(changes)
                                                        : table.apply_changes(changes);
  };
  add_run(700);
  for (int round = 0; !table.descriptor.runs.empty() && !HasFailure(); ++round) {
    if (round < 40 && random() % 10 == 0) table.progress = {};
    table.apply_merge_step(1 + random() % (32 * kKiB), [&] {
      if (round < 40) add_run(1 + random() % 30);
      const auto& packs = table.sink.pack_pages;
      if (random() % 3 == 0) {
        table.evacuate_pack(std::next(packs.begin(), static_cast<ptrdiff_t>(random() % packs.size()))->first);
      }
    });
    table.check_accounting();
    table.check_reads(model, random);
  }
  EXPECT_EQ(table.descriptor.base.row_count, model.size());
}

TEST_P(TableModelTest, MatchesModelThroughStepsOfAnyConsecutiveRuns) {
  const uint32_t seed = GetParam();
  std::mt19937_64 random(seed);
  StoredTable table(
      {.page_bytes = 32U << (seed % 3 * 3), .max_run_count = 64, .merge_threshold_bytes = 0, .max_absorbed_bytes = 0},
      8 * kKiB);
  table.scope = TableUpdate::Scope::kRunsOnly;
  RowModel model;
  for (int round = 0; round < 5 && !HasFailure(); ++round) {
    for (size_t count = 1 + random() % 3; count > 0; --count) {
      const Changes changes = generate_changes(random, 1 + random() % 300, seed);
      apply_to_model(changes, model);
      has_old_format(seed) && round < 3 ? table.add_old_format_run(changes) : table.apply_changes(changes);
    }
    const auto run_count = static_cast<uint32_t>(table.descriptor.runs.size());
    const auto begin = static_cast<uint32_t>(random() % run_count);
    table.source_runs = {begin, begin + 1 + static_cast<uint32_t>(random() % (run_count - begin))};
    table.progress = {};
    // The others are abandoned, as in a failover.
    const bool finishes = random() % 4 != 0;
    do {
      table.apply_merge_step(1 + random() % (32 * kKiB), [&] {
        const auto& packs = table.sink.pack_pages;
        if (random() % 4 != 0) return;
        table.evacuate_pack(std::next(packs.begin(), static_cast<ptrdiff_t>(random() % packs.size()))->first);
      });
      table.check_accounting();
      table.check_reads(model, random);
    } while (finishes && table.descriptor.runs.size() == run_count && !HasFailure());
    // A filter that lacks a key would reveal an older version.
    Snapshot snapshot;
    snapshot.handles.insert_or_assign(1, new TableHandle(table.descriptor));
    for (const auto& [key, value] : model) ASSERT_TRUE(read_table(table.pages, snapshot, 1, key) == value);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, TableModelTest, testing::Range(0U, 24U));

TEST(TableRelocationTest, SearchPinsOnlyPathsToLivePagesAndOneKeyRange) {
  constexpr size_t kRangeBytes = 16 * kKiB;
  StoredTable table({.page_bytes = 512, .max_run_count = 64, .max_absorbed_bytes = 0}, 8 * kKiB);
  table.scope = TableUpdate::Scope::kRunsOnly;
  for (int run = 0; run < 8; ++run) {
    Changes changes;
    for (int row = 0; row < 1000; ++row) changes[fmt::format("{:<200}", fmt::format("{:04}/{}", row, run))] = "";
    table.apply_changes(changes);
  }
  // Each run has its own pack. The keys of the first are spread over the interior pages of all runs.
  const std::vector<PageReference>& references = table.sink.pack_pages.begin()->second;
  const auto fetched =
      table.pages.scheduler.wait_for_future(table.pages.fetcher.fetch_pages(references, Priority::kBackground));
  RelocatedPages pages;
  size_t interior_bytes = 0;
  for (size_t index = 0; index < references.size(); ++index) {
    pages.add_page(references[index], fetched.value()[index]->get_bytes());
    if (!fetched.value()[index]->get_view().is_leaf()) interior_bytes += references[index].get_plain_length();
  }
  ASSERT_GT(interior_bytes, 4 * kRangeBytes);

  PageLoader loader(table.pages.fetcher, PageLoader::Mode::kBackground);
  TableRelocation relocation(table.descriptor, pages, table.pages.fetcher, loader, kRangeBytes);
  size_t max_search_bytes = 0;
  table.pages.repeat_with_fetches(relocation.get_search_loader(), [&] {
    max_search_bytes = std::max(max_search_bytes, relocation.get_search_loader().get_pinned_bytes());
    return relocation.load_inputs();
  });
  EXPECT_EQ(relocation.take_live_pages().pages.size(), references.size());
  EXPECT_EQ(loader.get_pinned_bytes(), interior_bytes);
  EXPECT_LT(max_search_bytes, interior_bytes);
}

TEST(TableTest, StoresLargestKeyAndValue) {
  StoredTable table({}, kMiB);
  const RowModel model{{"", ""}, {std::string(kMaxKeyBytes, 'a'), std::string(kMaxValueBytes, 'v')}, {"b", "small"}};
  table.apply_changes({model.begin(), model.end()});
  std::mt19937_64 random(1);
  table.check_accounting();
  table.check_reads(model, random);
}

TEST(TableTest, EachStepOfScatteredMergeFetchesAboutItsLimit) {
  StoredTable table({.page_bytes = 512, .merge_threshold_bytes = 0}, 8 * kKiB);
  RowModel model;
  for (int index = 0; index < 40000; ++index) model[fmt::format("{:06}", index)] = std::string(50, 'a');
  table.apply_changes({model.begin(), model.end()});
  ASSERT_GT(table.descriptor.base.byte_count, 2 * kMiB);

  Changes changes;
  for (int index = 0; index < 40000; index += 7) {
    const std::string key = fmt::format("{:06}", index);
    changes[key] = model[key] = "b";
  }
  table.scope = TableUpdate::Scope::kRunsOnly;
  table.apply_changes(changes);
  constexpr size_t kStepBytes = 32 * kKiB;
  while (!table.descriptor.runs.empty()) ASSERT_LE(table.apply_merge_step(kStepBytes), 2 * kStepBytes);
  std::mt19937_64 random(1);
  table.check_accounting();
  table.check_reads(model, random);
}

TEST(TableTest, TablesWithEqualWriteRatesMergeInDifferentCheckpoints) {
  std::map<int, int> merge_counts;  // By checkpoint.
  for (char fill = 'a'; fill <= 't'; ++fill) {
    StoredTable table({.page_bytes = 1024, .merge_threshold_bytes = 8 * kKiB}, kMiB);
    Changes changes;
    for (int index = 0; index < 1000; ++index) changes[std::to_string(index)] = std::string(100, fill);
    table.apply_changes(changes);
    int checkpoint = 0;
    do {
      table.apply_changes({{std::to_string(++checkpoint), std::string(200, 'x')}});
    } while (!table.descriptor.runs.empty());
    EXPECT_LE(++merge_counts[checkpoint], 10) << "over half of the tables merge in checkpoint " << checkpoint;
  }
}

TEST(KeyRangeTest, PrefixIntersectionHandlesTrailingMaximumBytes) {
  KeyRange range;
  range.intersect_with_prefix("\xFF\xFF");
  EXPECT_EQ(range.upper, std::nullopt);
  range = {};
  range.intersect_with_prefix("a\xFF");
  EXPECT_EQ(range.lower, "a\xFF");
  EXPECT_EQ(range.upper, "b");
}

}  // namespace
}  // namespace fstore
