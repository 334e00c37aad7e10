#include "engine/table/tree_walker.h"

#include <gtest/gtest.h>

#include <deque>

#include "engine/table/tree_writer.h"

namespace fstore {
namespace {

constexpr size_t kRowCount = 20000;

// A tree with one row in each leaf and kMinChildCount children in most interior pages.
class TreeWalkerTest : public testing::Test, public PageSink {
 protected:
  TreeWalkerTest() {
    for (size_t index = 0; index < kRowCount; ++index)
      rows_.push_back({keys_.emplace_back(fmt::format("{:05}", index))});
    tree_ = write_run(rows_, {.page_bytes = 1}, *this);
  }

  PageReference write_page(std::string_view bytes, PageLifetime /*lifetime*/) override {
    pages_.emplace_back(bytes);
    return {.key = {.id = pages_.size() - 1}};
  }
  void release_page(const PageReference& /*reference*/) override {}
  [[nodiscard]] PageView get_page(const Subtree& subtree) const { return PageView(pages_[subtree.page.key.id].data()); }

  std::deque<std::string> keys_;
  std::vector<Row> rows_;
  std::deque<std::string> pages_;
  Tree tree_;
};

TEST_F(TreeWalkerTest, VisitsOnlyLeavesOfKeyRangeInOrderAndWithTheirBounds) {
  std::vector<std::string_view> keys;
  std::string_view previous_upper_key = "00100a";
  walk_tree({tree_.root, "00100a", "07000"}, [&](const TreeNode& node) {
    const PageView page = get_page(node.subtree);
    if (!node.is_leaf()) return page;
    keys.push_back(page.get_key(0));
    EXPECT_EQ(node.lower_key, std::exchange(previous_upper_key, node.upper_key.value()));
    return page;
  });
  EXPECT_EQ(keys, std::vector<std::string_view>(keys_.begin() + 100, keys_.begin() + 7000));
  EXPECT_EQ(previous_upper_key, "07000");
}

TEST_F(TreeWalkerTest, KeyPathsVisitOnePagePerLevelAndKey) {
  const std::vector<Row> rows{{""}, {"12345"}, {"12345a"}, {"z"}};
  std::vector<std::pair<std::string_view, size_t>> leaves;
  size_t page_count = 0;
  walk_key_paths(tree_.root, rows, [&](const Subtree& subtree, std::span<const Row> subtree_rows) {
    ++page_count;
    if (subtree.level == 0) leaves.emplace_back(get_page(subtree).get_key(0), subtree_rows.size());
    return get_page(subtree);
  });
  EXPECT_EQ(leaves, (decltype(leaves){{"00000", 1}, {"12345", 2}, {"19999", 1}}));
  EXPECT_EQ(page_count, 1 + 3 * tree_.root.level);
}

TEST_F(TreeWalkerTest, QueueReachesEveryLeafAndHoldsChildrenOfOneBatchPerLevel) {
  constexpr size_t kBatchSize = 4;
  TreeWalkQueue<TableId> queue(kBatchSize);
  queue.add_node({tree_.root}, 1);
  size_t leaf_count = 0;
  while (!queue.is_empty()) {
    const auto batch = queue.take_batch();
    ASSERT_LE(batch.size(), kBatchSize);
    for (const auto& parent : batch) {
      visit_children(parent.get_node(), get_page(parent.subtree), [&](const TreeNode& child) {
        if (child.is_leaf()) ++leaf_count;
        if (!child.is_leaf()) queue.add_node(child, parent.context);
      });
    }
    ASSERT_LE(queue.get_node_count(), tree_.root.level * kBatchSize * kMinChildCount);
  }
  EXPECT_EQ(leaf_count, kRowCount);
}

}  // namespace
}  // namespace fstore
