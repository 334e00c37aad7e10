#include "admin/bulk_load/tree_builder.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace fstore {
namespace {

using Rows = std::vector<std::pair<std::string, std::string>>;

constexpr size_t kPageBytes = 256;

// A page's id is its index.
struct MemorySink final : PageSink {
  PageReference write_page(std::string_view bytes, PageLifetime /*lifetime*/) override {
    pages.emplace_back(bytes);
    return {{pages.size() - 1, compute_hash(bytes)}, 1, 0, static_cast<uint32_t>(bytes.size())};
  }
  void release_page(const PageReference& /*reference*/) override { ADD_FAILURE(); }

  // Checks the structure below `subtree`, and appends its rows.
  void read_subtree(const Subtree& subtree, Rows& rows) {
    const std::string& bytes = pages.at(subtree.page.key.id);
    ASSERT_TRUE(verify_page(bytes, subtree.page));
    ++read_page_count;
    read_byte_count += bytes.size();
    const PageView page(bytes.data());
    ASSERT_EQ(page.get_level(), subtree.level);
    for (size_t index = 0; index < page.get_entry_count(); ++index) {
      const size_t first_row_index = rows.size();
      if (page.is_leaf()) {
        rows.emplace_back(page.get_key(index), page.get_row(index).value);
      } else {
        read_subtree(get_child_subtree(page, index), rows);
      }
      ASSERT_EQ(rows.at(first_row_index).first, page.get_key(index));
    }
  }

  std::vector<std::string> pages;
  size_t read_page_count = 0;
  size_t read_byte_count = 0;
};

Rows generate_rows(std::mt19937_64& random) {
  std::map<std::string, std::string> rows;
  for (size_t count = 1 + (random() % (size_t{2} << random() % 12)); count > 0; --count) {
    rows[std::to_string(random() % 100'000)].assign(random() % (random() % 50 == 0 ? 2 * kPageBytes : 40), 'v');
  }
  return {rows.begin(), rows.end()};
}

TEST(TreeBuilderTest, JoinsFragmentsIntoATreeThatReferencesEveryPageOnce) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Rows rows = generate_rows(random);
    const size_t mean_fragment_row_count = size_t{1} << random() % 14;
    MemorySink sink;
    TreeBuilder fragment_builder(sink, kPageBytes);
    TreeBuilder builder(sink, kPageBytes);
    for (const auto& [key, value] : rows) {
      if (random() % mean_fragment_row_count == 0) builder.add_fragment(fragment_builder.finish_fragment());
      fragment_builder.add_row({key, value});
    }
    builder.add_fragment(fragment_builder.finish_fragment());
    const Tree tree = builder.finish_tree();

    Rows stored_rows;
    sink.read_subtree(tree.root, stored_rows);
    ASSERT_EQ(stored_rows, rows);
    EXPECT_EQ(tree.row_count, rows.size());
    EXPECT_EQ(tree.byte_count, sink.read_byte_count);
    EXPECT_EQ(sink.read_page_count, sink.pages.size());
    EXPECT_LE(tree.root.level, 5);
  }
}

TEST(TreeBuilderTest, WritesNoPageForAnEmptyTreeAndOneForASmallTree) {
  MemorySink sink;
  TreeBuilder builder(sink);
  EXPECT_TRUE(builder.finish_tree().is_empty());
  builder.add_row({"", ""});
  EXPECT_EQ(builder.finish_tree().root.level, 0);
  EXPECT_EQ(sink.pages.size(), 1);
}

TEST(TreeBuilderTest, GivesSingleLargeLeafAParent) {
  MemorySink sink;
  TreeBuilder builder(sink);
  const Rows rows{{"key", std::string(kMaxSharedLeafBytes, 'v')}};
  builder.add_row({rows.front().first, rows.front().second});
  const Tree tree = builder.finish_tree();
  EXPECT_EQ(tree.root.level, 1);
  Rows stored_rows;
  sink.read_subtree(tree.root, stored_rows);
  EXPECT_EQ(stored_rows, rows);
  EXPECT_EQ(tree.byte_count, sink.read_byte_count);
}

}  // namespace
}  // namespace fstore
