#include "engine/adoption/merge_warmer.h"

#include <gtest/gtest.h>

#include <deque>

#include "runtime/base/coverage.h"
#include "support/page_environment.h"

namespace fstore {
namespace {

// The cache has every page that was written before the step, with the leaves compressed, and the step's interior pages.
class MergeWarmerTest : public testing::Test, protected PageSink, private BranchObserver {
 public:
  ~MergeWarmerTest() override { BranchObserver::current = nullptr; }

 protected:
  static constexpr TableLayout kLayout{};

  MergeWarmerTest() { BranchObserver::current = this; }

  std::vector<Row> generate_rows(size_t first_index, size_t row_count) {
    std::vector<Row> rows;
    for (size_t index = first_index; index < first_index + row_count; ++index) {
      rows.push_back({keys_.emplace_back(fmt::format("{:08}", index)), value_});
    }
    return rows;
  }
  PageReference write_page(std::string_view bytes, PageLifetime /*lifetime*/) override {
    const PagePointer page = CachedPage::create({++page_count_, compute_hash(bytes)}, bytes);
    const PageReference reference{page->get_key(), 1, 0, static_cast<uint32_t>(bytes.size())};
    if (is_in_step_) new_pages_.insert(reference.key);
    if (!page->get_view().is_leaf()) {
      pages_.cache.restore_page(page);
    } else if (is_in_step_) {
      new_leaves_.push_back(reference.key);
    } else {
      pages_.cache.restore_page(encode_cached_page(*page));
    }
    return reference;
  }
  void release_page(const PageReference& reference) override { obsolete_pages_.insert(reference.key); }

  PageEnvironment pages_{64 * kMiB};
  bool is_in_step_ = false;
  PageKeySet new_pages_;
  PageKeySet obsolete_pages_;
  std::vector<PageKey> new_leaves_;
  size_t decoded_leaf_count_ = 0;

 private:
  void observe_branch(std::string_view name) override {
    decoded_leaf_count_ += name == "compressed leaf decoded" ? 1 : 0;
  }

  const std::string value_ = std::string(1000, 'x');
  std::deque<std::string> keys_;
  uint64_t page_count_ = 0;
};

TEST_F(MergeWarmerTest, StepThatAppendsRowsDecodesOnlyItsPartOfTheSource) {
  PageLoader loader(pages_.fetcher, PageLoader::Mode::kBackground);
  const MergeTrees old_trees{TreeKind::kBase,
                             merge_into_tree({}, TreeKind::kBase, generate_rows(0, 100), kLayout, loader, *this),
                             {write_run(generate_rows(100, 10'000), kLayout, *this)}};
  MergeTrees trees = old_trees;
  MergeStep step({}, 256 * kKiB, kLayout, loader);
  ASSERT_TRUE(step.load_inputs(trees));
  is_in_step_ = true;
  step.write_pages(trees, *this);
  ASSERT_FALSE(trees.sources.empty());

  decoded_leaf_count_ = 0;
  NewPageFetcher fetcher(pages_.fetcher, PageTier::kStore);
  MergeWarmer warmer(fetcher, new_pages_, obsolete_pages_, kNoDeadline);
  // The store lacks the last leaf, which cannot be rebuilt.
  std::ignore =
      pages_.scheduler.run_task(pages_.executor, warmer.warm_tables({{old_trees, trees.target.root, 1}}, 0, {}));
  EXPECT_LT(decoded_leaf_count_, 2 * new_leaves_.size());
  new_leaves_.pop_back();
  for (const PageKey& leaf : new_leaves_) EXPECT_TRUE(pages_.cache.contains_page(leaf));
}

}  // namespace
}  // namespace fstore
