// Work that must not be quadratic. The times are CPU times, compared with those of as much other work.
#include <ctime>

#include "engine/core/reads.h"
#include "engine/core/test_database.h"

namespace fstore {
namespace {

// The least of three runs.
std::clock_t measure_cpu_time(absl::FunctionRef<void()> run) {
  std::clock_t min_time = std::numeric_limits<std::clock_t>::max();
  for (int attempt = 0; attempt < 3; ++attempt) {
    const std::clock_t start_time = std::clock();
    run();
    min_time = std::min(min_time, std::clock() - start_time);
  }
  return min_time;
}

TEST(LinearCostTest, ScanPassesEachNewerRowAndVersionOnce) {
  constexpr size_t kRowCount = 20'000;
  PageEnvironment pages;
  const auto old_rows = std::make_shared<Memtable>();
  const auto new_rows = std::make_shared<Memtable>();
  Snapshot snapshot;
  snapshot.point.position = 1;
  snapshot.memtables = {new_rows, old_rows};
  const auto add_rows = [](Memtable& memtable, char prefix, Position position) {
    for (size_t index = 0; index < kRowCount; ++index) {
      memtable.add_row({OperationType::kPutRow, 1, fmt::format("{}{:06}", prefix, index)}, position);
    }
  };
  const auto count_rows = [&] {
    for (const Direction direction : {Direction::kForward, Direction::kReverse}) {
      const ReadSection section(pages.reader);
      PageLoader loader(pages.fetcher, PageLoader::Mode::kReader);
      TableScan scan(1, {}, direction, SIZE_MAX);
      size_t row_count = 0;
      const auto count_row = [&](std::string_view /*key*/, std::string_view /*value*/) { ++row_count; };
      while (scan.run_slice(snapshot, loader, 4 * kKiB, count_row) != TableScan::Progress::kFinished) {
      }
      EXPECT_EQ(row_count, kRowCount);
    }
  };
  add_rows(*old_rows, 'b', 1);
  const std::clock_t expected_time = measure_cpu_time(count_rows);
  for (const char prefix : {'a', 'c'}) add_rows(*new_rows, prefix, 2);
  for (size_t index = 0; index < kRowCount; ++index) new_rows->add_row({OperationType::kPutRow, 1, "c"}, 3 + index);
  EXPECT_LT(measure_cpu_time(count_rows), 20 * expected_time);
}

TEST(LinearCostTest, MemtableFindsTableInConstantTime) {
  const auto measure_lookups = [](TableId table_count) {
    const auto memtable = std::make_unique<Memtable>();
    for (TableId table = 1; table <= table_count; ++table) memtable->add_row({OperationType::kPutRow, table, "k"}, 0);
    for (TableId table = 1; table <= table_count; table += 7) EXPECT_EQ(memtable->collect_rows(table).size(), 1);
    return measure_cpu_time([&] {
      for (TableId index = 0; index < 200'000; ++index) {
        FSTORE_CHECK(memtable->collect_rows(table_count + 1 + index % 64).empty());
      }
    });
  };
  EXPECT_LT(measure_lookups(400'000), 8 * measure_lookups(8000));
}

TEST(LinearCostTest, SegmentCopiesTheLeasesOnce) {
  const auto measure_application = [](LeaseId lease_count) {
    SegmentBuilder builder;
    for (LeaseId index = 0; index < 16'000; ++index) {
      const std::string lease = encode_value(Lease{1 + index % lease_count, Lease::State::kExporting});
      builder.add_record(LogRecord{{.type = OperationType::kSetLease, .value = lease}});
    }
    const Segment segment = decode_segment(builder.finish_segment({1, LogSlot(), 0, false})).value();
    return measure_cpu_time([&] {
      PageEnvironment pages;
      Engine engine(pages.reclaimer, pages.executor);
      engine.restart_from_checkpoint({});
      const std::shared_ptr<const Snapshot> earlier = engine.get_snapshot();
      ASSERT_TRUE(engine.apply_segment(segment));
      EXPECT_EQ(engine.get_snapshot()->leases->size(), lease_count);
      EXPECT_TRUE(earlier->leases->empty());
    });
  };
  EXPECT_LT(measure_application(16'000), 20 * measure_application(1));
}

// Each manifest repeats the subtrees that remain.
TEST(LinearCostTest, CheckpointReleasesAFractionOfManyDroppedTables) {
  constexpr size_t kTableCount = 66'000;
  TestDatabase database;
  for (size_t index = 0; index < kTableCount; ++index) {
    database.create_table(std::to_string(index));
    for (const char* key : {"a", "b"}) database.write_row(std::to_string(index), key, std::string(70, 'v'));
  }
  database.write_checkpoint();
  for (size_t index = 0; index < kTableCount; ++index) database.drop_table(std::to_string(index));
  database.write_checkpoint();
  EXPECT_LE(database.get_catalog().unreleased_subtrees.size(), kTableCount - kTableCount / 32);
}

}  // namespace
}  // namespace fstore
