#include "engine/core/table_cache.h"

#include "engine/core/test_database.h"

namespace fstore {
namespace {

std::vector<Tree> list_trees(const ResolvedTable& table) {
  std::vector<Tree> trees(table.trees.runs.begin(), table.trees.runs.end());
  trees.push_back(table.trees.base != nullptr ? *table.trees.base : Tree());
  return trees;
}

void check_tables(TableCache& cache, const Snapshot& snapshot, std::span<const std::string> names) {
  for (size_t offset = 0; offset < names.size(); offset += kMaxBatchSize) {
    const auto slice = names.subspan(offset, std::min(kMaxBatchSize, names.size() - offset));
    const std::vector<std::string_view> batch(slice.begin(), slice.end());
    std::array<ResolvedTable, kMaxBatchSize> actual;
    std::array<ResolvedTable, kMaxBatchSize> expected;
    cache.find_tables(snapshot, batch, actual.data());
    resolve_tables(snapshot, batch, expected.data());
    for (size_t index = 0; index < batch.size(); ++index) {
      ASSERT_EQ(actual.at(index).id, expected.at(index).id) << batch[index];
      ASSERT_EQ(list_trees(actual.at(index)), list_trees(expected.at(index))) << batch[index];
    }
  }
}

void change_table(TestDatabase& database, const std::string& name, const std::string& other_name, uint64_t choice) {
  if (!database.get_model().contains(name)) {
    database.create_table(name);
  } else if (choice % 8 == 0) {
    database.drop_table(name);
  } else if (choice % 8 == 1) {
    database.truncate_table(name);
  } else if (choice % 8 == 2 && !database.get_model().contains(other_name)) {
    database.rename_table(name, other_name);
  } else {
    for (uint64_t row = 0; row <= choice % 40; ++row) database.write_row(name, std::to_string(choice + row), "value");
  }
}

TEST(TableCacheTest, AgreesWithCurrentAndOlderSnapshots) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc51-cpp)
  std::vector<std::string> names;
  for (size_t length = 1; length <= kMaxTableNameBytes; length += 9) names.emplace_back(length, 't');
  const auto draw_name = [&] { return names[random() % names.size()]; };
  TestDatabase database;
  database.commit_segment();
  database.apply_log();
  TableCache cache;
  std::vector<std::shared_ptr<const Snapshot>> snapshots;
  for (int step = 0; step < 1000; ++step) {
    change_table(database, draw_name(), draw_name(), random());
    random() % 8 == 0 ? database.write_checkpoint() : database.commit_segment();
    const bool can_adopt = database.get_catalog().checkpoint.id > database.follower.get_snapshot()->checkpoint.id;
    can_adopt&& random() % 16 == 0 ? database.catch_up() : database.apply_log();
    snapshots.push_back(database.follower.get_snapshot());
    // A reader often lags the newest snapshot, whose changes are then already in the memtable.
    const size_t age = std::min<size_t>(random() % 6, snapshots.size() - 1);
    std::vector<std::string> read_names(random() % 40);
    std::ranges::generate(read_names, draw_name);
    ASSERT_NO_FATAL_FAILURE(check_tables(cache, *snapshots[snapshots.size() - 1 - age], read_names)) << "step " << step;
  }
}

TEST(TableCacheTest, StaysExactWhenItOverflowsAndAfterManyDrops) {
  TestDatabase database;
  std::vector<std::string> names(70'000);
  for (size_t index = 0; index < names.size(); ++index) database.create_table(names[index] = std::to_string(index));
  database.commit_segment();
  database.apply_log();
  TableCache cache;
  check_tables(cache, *database.follower.get_snapshot(), names);
  const std::span<const std::string> dropped_names = std::span(names).last(1000);
  check_tables(cache, *database.follower.get_snapshot(), dropped_names);

  for (const std::string& name : dropped_names) database.drop_table(name);
  database.commit_segment();
  database.apply_log();
  check_tables(cache, *database.follower.get_snapshot(), dropped_names);
}

}  // namespace
}  // namespace fstore
