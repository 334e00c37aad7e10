#include <gtest/gtest.h>

#include <cmath>
#include <deque>

#include "stored_table.h"

namespace fstore {
namespace {

constexpr size_t kInsertionCount = 300;

enum class KeyOrder : uint8_t { kDescending, kAscending, kRandom, kInward, kOutward, kDescendingInRanges };
constexpr uint32_t kKeyOrderCount = 6;
enum class Deletions : uint8_t { kNone, kRandom, kOldest };
constexpr uint32_t kDeletionsCount = 3;

size_t choose_key_rank(KeyOrder order, size_t index, std::mt19937_64& random) {
  switch (order) {
    case KeyOrder::kDescending:
      return kInsertionCount - index;
    case KeyOrder::kAscending:
      return index;
    case KeyOrder::kInward:
      return index % 2 == 0 ? index : 2 * kInsertionCount - index;
    case KeyOrder::kOutward:
      return index % 2 == 0 ? kInsertionCount + index : kInsertionCount - index;
    case KeyOrder::kDescendingInRanges:
      return (1 + index % 3) * kInsertionCount - index;
    case KeyOrder::kRandom:
      break;
  }
  return random() % 100'000;
}

class TreeHeightTest : public testing::TestWithParam<uint32_t> {};

TEST_P(TreeHeightTest, IsLogarithmicForAnyKeyOrderAndKeySize) {
  const uint32_t seed = GetParam();
  std::mt19937_64 random(seed);
  const auto order = static_cast<KeyOrder>(seed % kKeyOrderCount);
  const auto deletions = static_cast<Deletions>(seed / kKeyOrderCount % kDeletionsCount);
  const size_t min_key_bytes = std::array<size_t, 3>{900, 8, kMaxKeyBytes}.at(seed / kKeyOrderCount / kDeletionsCount);
  const size_t max_key_bytes = min_key_bytes + random() % (kMaxKeyBytes - min_key_bytes + 1);
  StoredTable table({.merge_threshold_bytes = 0}, 8 * kMiB);
  RowModel model;
  std::deque<std::string> keys;  // In the order of their insertion.
  for (size_t index = 0; index < kInsertionCount; ++index) {
    Changes changes;
    if (deletions != Deletions::kNone && keys.size() > 20 && random() % 2 == 0) {
      if (deletions == Deletions::kRandom) std::swap(keys.front(), keys[random() % keys.size()]);
      changes[keys.front()];
      model.erase(keys.front());
      keys.pop_front();
    }
    std::string& key = keys.emplace_back(fmt::format("{:08}", choose_key_rank(order, index, random)));
    key.resize(min_key_bytes + random() % (max_key_bytes - min_key_bytes + 1), 'k');
    changes[key] = model[key] = std::string(random() % 8 == 0 ? 40 * kKiB : random() % (12 * kKiB), 'v');
    table.apply_changes(changes);
    ASSERT_LE(table.descriptor.base.root.level, 1 + std::log2(index + 1) / 2) << "after " << index + 1 << " insertions";
  }
  table.check_accounting();
  table.check_reads(model, random);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TreeHeightTest, testing::Range(0U, 3 * kKeyOrderCount * kDeletionsCount));

// The shape that version 0.3.0 produced: each page on the leftmost path is full, and all others have one child.
Tree write_degenerate_tree(uint8_t root_level, AccountingSink& sink, RowModel& model) {
  Tree tree;
  std::string bytes;
  const auto write_page = [&](std::string first_key) {
    tree.byte_count += bytes.size();
    return ChildEntry{std::move(first_key), sink.write_page(bytes, PageLifetime::kLong)};
  };
  const auto write_parent = [&](int level, const std::vector<ChildEntry>& children) {
    build_interior_page(static_cast<uint8_t>(level), children, {}, bytes);
    return write_page(children.front().first_key);
  };
  const auto write_chain = [&](int top_level) {
    const auto& [key, value] = *model.emplace(fmt::format("old{:04}", tree.row_count++), std::string(64, 'v')).first;
    build_leaf_page(std::vector<Row>{{key, value}}, bytes);
    ChildEntry top = write_page(key);
    for (int level = 1; level <= top_level; ++level) top = write_parent(level, {top});
    return top;
  };
  ChildEntry root = write_chain(0);
  for (int level = 1; level <= root_level; ++level) {
    std::vector<ChildEntry> children{root};
    while (children.size() < kMinChildCount) children.push_back(write_chain(level - 1));
    root = write_parent(level, children);
  }
  sink.finish_pack();
  tree.root = {root.page, root_level};
  return tree;
}

TEST(DegenerateTreeTest, StaysReadableAndWritableAtTheHighestLevel) {
  StoredTable table({.page_bytes = 64, .merge_threshold_bytes = 0}, 64 * kMiB);
  RowModel model;
  table.descriptor.base = write_degenerate_tree(UINT8_MAX, table.sink, model);
  for (int index = 99; index > 0; --index) {
    const std::string key = fmt::format("new{:04}", index);
    table.apply_changes({{key, model[key] = std::string(64, 'w')}});
    ASSERT_EQ(table.descriptor.base.root.level, UINT8_MAX);
  }
  table.check_accounting();
  Snapshot snapshot;
  snapshot.handles.insert_or_assign(1, new TableHandle(table.descriptor));
  for (const std::string key : {"new0001", "new0050", "new0100", "old0000", "old0900", "old1785"}) {
    EXPECT_TRUE(read_table(table.pages, snapshot, 1, key) == read_model(model, key)) << key;
  }
}

}  // namespace
}  // namespace fstore
