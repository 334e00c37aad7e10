#include "engine/adoption/merge_warmer.h"

#include <algorithm>

#include "engine/table/tree_writer.h"
#include "runtime/base/coverage.h"
#include "runtime/base/pacer.h"

namespace fstore {
namespace {

using Admission = PageCache::Admission;

constexpr size_t kMinRecentRowBudgetBytes = kMiB;

}  // namespace

Task<Status> MergeWarmer::warm_tables(std::vector<MergedTable> tables, size_t recent_row_budget_bytes,
                                      Duration pacing_period) {
  record_rare_branch("merge warmed leaf by leaf");
  std::vector<std::vector<NewSubtree>> leaves(tables.size());
  FSTORE_CO_RETURN_IF_ERROR(co_await find_new_leaves(tables, leaves));
  Pacer pacer(tables.size(), pacing_period);
  for (size_t index = 0; index < tables.size(); ++index) {
    if (pacer.count_step()) co_await pacer.end_slice();
    std::erase_if(leaves[index], [&](const NewSubtree& leaf) { return fetcher_.should_skip_page(leaf.subtree.page); });
    if (!leaves[index].empty()) warm_leaves(tables[index], leaves[index]);
  }

  size_t budget_bytes = std::max(recent_row_budget_bytes, kMinRecentRowBudgetBytes);
  logged_row_leaves_.insert(logged_row_leaves_.end(), run_row_leaves_.begin(), run_row_leaves_.end());
  for (const PageReference& leaf : logged_row_leaves_) {
    if (leaf.get_plain_length() > budget_bytes) continue;
    budget_bytes -= leaf.get_plain_length();
    warm_leaves_.push_back(leaf);
  }
  TaskGroup tasks;
  Future<Status> hot = tasks.spawn(fetcher_.warm_pages(std::move(hot_leaves_), Admission::kEncoded, deadline_));
  FSTORE_CO_RETURN_IF_ERROR(co_await fetcher_.warm_pages(std::move(warm_leaves_), Admission::kProbation, deadline_));
  FSTORE_CO_RETURN_IF_ERROR(co_await hot);
  co_return Status();
}

// Fetches the new interior pages of all tables together.
Task<Status> MergeWarmer::find_new_leaves(const std::vector<MergedTable>& tables,
                                          std::vector<std::vector<NewSubtree>>& leaves) {
  TreeWalkQueue<size_t> parents;
  const auto add_node = [&](const TreeNode& node, size_t table_index) {
    if (!node.is_leaf()) return parents.add_node(node, table_index);
    leaves[table_index].emplace_back(node, table_index);
  };
  for (size_t index = 0; index < tables.size(); ++index) add_node({tables[index].new_base}, index);
  while (!parents.is_empty()) {
    const std::vector<NewSubtree> batch = parents.take_batch(NewPageFetcher::kMaxBatchBytes);
    std::vector<PageReference> references;
    references.reserve(batch.size());
    for (const NewSubtree& parent : batch) references.push_back(parent.subtree.page);
    PageFetcher::Pages pages = co_await fetcher_.fetch_pages(std::move(references), Admission::kEncoded, deadline_);
    FSTORE_CO_RETURN_IF_ERROR(pages);
    PageLoader loader(fetcher_.get_page_fetcher(), PageLoader::Mode::kBackground);
    for (PagePointer& page : *pages) loader.pin_page(std::move(page));
    for (const NewSubtree& parent : batch) {
      const PageView page = loader.peek_page(parent.subtree.page);
      if (!page) continue;
      visit_children(parent.get_node(), page, [&](const TreeNode& child) {
        if (new_pages_.contains(child.subtree.page.key)) add_node(child, parent.context);
      });
    }
  }
  co_return Status();
}

// Visits the leaves of a run, or the replaced ones of a base, that are in memory, in key order.
void MergeWarmer::visit_input_leaves(const Tree& tree, bool is_run, PageLoader& loader,
                                     absl::FunctionRef<void(const PageKey&)> visit) {
  walk_tree({tree.root}, [&](const TreeNode& node) {
    const PageKey& key = node.subtree.page.key;
    if (!is_run && !obsolete_pages_.contains(key)) return PageView();
    const PageView page = loader.peek_page(node.subtree.page);
    if (page && node.is_leaf()) visit(key);
    return page;
  });
}

void MergeWarmer::warm_leaves(const MergedTable& table, std::span<const NewSubtree> leaves) {
  PageLoader loader(fetcher_.get_page_fetcher(), PageLoader::Mode::kBackground);
  std::vector<PageKey> old_leaves;
  const auto collect_rows = [&](const Tree& tree, bool is_run) {
    std::vector<Row> rows;
    visit_input_leaves(tree, is_run, loader, [&](const PageKey& key) {
      loader.get_pinned_page(key)->get_view().append_rows(rows);
      old_leaves.push_back(key);
    });
    return rows;
  };
  std::vector<Row> recent_rows = table.logged_rows;
  for (const Tree& run : table.old_table.runs) recent_rows = merge_rows(recent_rows, collect_rows(run, true));
  const std::vector<Row> base_rows = collect_rows(table.old_table.base, false);
  const HotKeys hot_keys(old_leaves, loader);
  const Admission hot_admission = cache_.choose_successor_admission(old_leaves);

  std::string bytes;
  for (const NewSubtree& leaf : leaves) {
    const PageReference& reference = leaf.subtree.page;
    const TreeNode node = leaf.get_node();
    std::vector<Row> rows = merge_rows(node.select_rows(recent_rows), node.select_rows(base_rows));
    std::erase_if(rows, [](const Row& row) { return row.is_deleted; });
    if (rows.empty() || cache_.contains_page(reference.key)) continue;
    const bool is_hot = hot_keys.intersects_range(rows.front().key, rows.back().key);
    const bool is_optional = cache_.get_free_bytes() == 0 && !loader.needs_store(reference);
    if (is_optional && !is_hot) continue;
    build_leaf_page(rows, bytes);
    if (bytes.size() == reference.get_plain_length() && compute_hash(bytes) == reference.key.checksum) {
      cache_.insert_page(CachedPage::create(reference.key, bytes), is_hot ? hot_admission : Admission::kProbation);
    } else if (is_optional) {
      continue;
    } else if (is_hot) {
      hot_leaves_.push_back(reference);
    } else if (!node.select_rows(base_rows).empty()) {
      warm_leaves_.push_back(reference);
    } else {
      (node.select_rows(table.logged_rows).empty() ? run_row_leaves_ : logged_row_leaves_).push_back(reference);
    }
  }
}

}  // namespace fstore
