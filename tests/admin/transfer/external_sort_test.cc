#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <tuple>

#include "admin/transfer/sort_buffer.h"
#include "support/temporary_directory.h"

namespace fstore::transfer {
namespace {

// The table index, the key, the line and the value, which is also the order of the rows.
using TestRow = std::tuple<uint32_t, std::string, uint64_t, std::string>;

struct ExternalSortTest : testing::Test {
  ExternalSortTest() { file.file = File::open_file(directory.get_path() / "runs", O_RDWR | O_CREAT).value(); }

  // Keys repeat, are prefixes of each other, and often agree in their first 16 bytes. Some rows exceed every buffer.
  void write_runs(std::mt19937_64& random, size_t row_count) {
    SortBuffer buffer(file, {}, 64 * kKiB);
    expected_rows.clear();
    for (uint64_t line = 1; line <= row_count; ++line) {
      std::string key(random() % 2 * 15, 'k');
      for (size_t count = random() % 5; count > 0; --count) key.push_back(static_cast<char>(random() % 3 * 127));
      std::string value(random() % (random() % 300 == 0 ? 100'000 : 100), static_cast<char>(line));
      const auto table_index = static_cast<uint32_t>(random() % 3);
      ASSERT_TRUE(buffer.add_row(table_index, {key, value}, {line}));
      expected_rows.emplace_back(table_index, std::move(key), line, std::move(value));
    }
    runs = buffer.flush_runs().value();
    std::ranges::sort(expected_rows);
  }

  Result<std::vector<TestRow>> merge_in_ranges(size_t range_count) {
    const Result<std::vector<RowRange>> ranges = partition_runs(file, runs, range_count);
    FSTORE_RETURN_IF_ERROR(ranges);
    std::vector<TestRow> rows;
    for (const RowRange& range : *ranges) {
      FSTORE_RETURN_IF_ERROR(merge_runs(file, runs, range, {}, 0, [&](RowView row) {
        const auto [table_index, key] = row.get_key();
        rows.emplace_back(table_index, key, uint64_t{row.get_header().origin.line}, row.get_value());
        return Status();
      }));
    }
    return rows;
  }

  TemporaryDirectory directory;
  RunFile file;
  std::vector<SortedRun> runs;
  std::vector<TestRow> expected_rows;
};

TEST_F(ExternalSortTest, RangesReturnEachRowOnceAndInOrder) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    write_runs(random, random() % 4000);
    EXPECT_TRUE(merge_in_ranges(1 + (random() % 12)).value() == expected_rows) << "seed " << seed;
  }
}

TEST_F(ExternalSortTest, AnyDamagedByteIsAnError) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    file.size = 0;
    write_runs(random, 100);
    const uint64_t offset = random() % file.size;
    std::string byte(1, '\0');
    ASSERT_TRUE(file.file.read_at(offset, byte));
    byte[0] = static_cast<char>(byte[0] ^ (1 << random() % 8));
    ASSERT_TRUE(file.file.write_at(offset, byte));
    EXPECT_TRUE(has_error_code(merge_in_ranges(3), ErrorCode::kCorrupt)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace fstore::transfer
