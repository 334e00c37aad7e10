#include "storage/format/page.h"

#include <gtest/gtest.h>

#include <set>

#include "support/row_model.h"

namespace fstore {
namespace {

Status verify_structure(std::string_view bytes) { return verify_page(bytes, {{1, compute_hash(bytes)}}); }

TEST(PageTest, SearchesMatchOrderedSet) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    const std::string prefix = generate_key(random, 3);
    std::set<std::string> keys;
    for (size_t count = 1 + random() % 300; count > 0; --count) keys.insert(prefix + generate_key(random, 7));
    std::vector<Row> rows;
    std::vector<ChildEntry> children;
    for (const std::string& key : keys) {
      rows.push_back({key, key, key.size() % 2 == 0});
      children.push_back({key, {.pack = children.size()}});
    }
    std::string leaf;
    std::string interior;
    build_leaf_page(rows, leaf);
    build_interior_page(1, children, rows, interior);
    ASSERT_TRUE(verify_structure(leaf) && verify_structure(interior));

    for (int probe = 0; probe < 100; ++probe) {
      const std::string key = (probe % 4 == 0 ? "" : prefix) + generate_key(random, 7);
      const std::optional<Row> row = PageView(leaf.data()).find_row(HashedKey(key));
      ASSERT_EQ(row.has_value(), keys.contains(key));
      if (row) ASSERT_TRUE(row->value == key && row->is_deleted == (key.size() % 2 == 0));
      ASSERT_EQ(PageView(leaf.data()).count_keys_below(key), std::distance(keys.begin(), keys.lower_bound(key)));
      const PageView page(interior.data());
      ASSERT_TRUE(!row || page.may_contain(HashedKey(key)));
      ASSERT_EQ(page.get_child(page.find_child_index(key)).pack,
                std::max<ptrdiff_t>(std::distance(keys.begin(), keys.upper_bound(key)), 1) - 1);
    }
  }
}

TEST(PageTest, RejectsTruncationBitFlipsAndNewerVersion) {
  std::string page;
  build_leaf_page(std::vector<Row>{{"", "empty key"}, {"key", ""}}, page);
  const PageReference reference{{1, compute_hash(page)}};
  for (size_t index = 0; index < page.size(); ++index) {
    EXPECT_FALSE(verify_structure(page.substr(0, index))) << index;
    std::string corrupt = page;
    corrupt[index] ^= 1;
    EXPECT_TRUE(has_error_code(verify_page(corrupt, reference), ErrorCode::kCorrupt)) << index;
  }
  page[0] = kNewestPageVersion + 1;
  EXPECT_FALSE(verify_structure(page));
}

TEST(PageTest, RejectsLargeLeafWithSeveralRows) {
  const std::string value(kMaxSharedLeafBytes, 'v');
  std::string page;
  build_leaf_page(std::vector<Row>{{"a", value}}, page);
  EXPECT_TRUE(verify_structure(page));
  build_leaf_page(std::vector<Row>{{"a", value}, {"b", ""}}, page);
  EXPECT_FALSE(verify_structure(page));
}

}  // namespace
}  // namespace fstore
