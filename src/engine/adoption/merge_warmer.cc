#include "engine/adoption/merge_warmer.h"

#include <algorithm>

#include "engine/table/tree_writer.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

using Admission = PageCache::Admission;

constexpr size_t kMinRecentRowBudgetBytes = kMiB;

// The key range of a step's last leaf extends over the rows that later steps merge. Each source is therefore cut off
// where it alone has more leaves than one page can hold.
void limit_last_leaf(std::span<const Tree> sources, PendingNode<size_t>& leaf, PageLoader& loader) {
  for (const Tree& source : sources) {
    std::optional<std::string_view> end_key;
    size_t byte_count = 0;
    walk_tree({source.root, leaf.lower_key, leaf.upper_key}, [&](const TreeNode& node) {
      if (!end_key && byte_count > kMaxPageBytes) end_key = node.lower_key;
      if (end_key) return PageView();
      if (!node.is_leaf()) return loader.peek_page(node.subtree.page);
      if (node.lower_key > leaf.lower_key) byte_count += node.subtree.page.get_plain_length();
      return PageView();
    });
    if (end_key) leaf.upper_key = std::string(*end_key);
  }
}

}  // namespace

Task<Status> MergeWarmer::warm_tables(std::vector<MergedTable> tables, size_t recent_row_budget_bytes,
                                      Duration pacing_period) {
  record_rare_branch("merge warmed leaf by leaf");
  std::vector<std::vector<NewSubtree>> leaves(tables.size());
  FSTORE_CO_RETURN_IF_ERROR(co_await find_new_leaves(tables, leaves));
  size_t leaf_count = 0;
  for (const std::vector<NewSubtree>& table_leaves : leaves) leaf_count += table_leaves.size();
  Pacer pacer(leaf_count, pacing_period);
  for (size_t index = 0; index < tables.size(); ++index) {
    std::erase_if(leaves[index], [&](const NewSubtree& leaf) { return fetcher_.should_skip_page(leaf.subtree.page); });
    if (!leaves[index].empty()) co_await warm_leaves(tables[index], leaves[index], pacer);
  }

  size_t budget_bytes = std::max(recent_row_budget_bytes, kMinRecentRowBudgetBytes);
  logged_row_leaves_.insert(logged_row_leaves_.end(), run_row_leaves_.begin(), run_row_leaves_.end());
  for (const NewPage& leaf : logged_row_leaves_) {
    if (leaf.reference.get_plain_length() > budget_bytes) continue;
    budget_bytes -= leaf.reference.get_plain_length();
    warm_leaves_.push_back(leaf);
  }
  co_return co_await fetcher_.warm_pages(std::move(warm_leaves_), deadline_);
}

// Fetches the new interior pages of all tables together.
Task<Status> MergeWarmer::find_new_leaves(const std::vector<MergedTable>& tables,
                                          std::vector<std::vector<NewSubtree>>& leaves) {
  TreeWalkQueue<size_t> parents;
  PageKeySet visited_pages;  // Consecutive merges into one tree share pages.
  const auto add_node = [&](const TreeNode& node, size_t table_index) {
    if (!visited_pages.insert(node.subtree.page.key).second) return;
    if (!node.is_leaf()) return parents.add_node(node, table_index);
    if (!obsolete_pages_.contains(node.subtree.page.key)) leaves[table_index].emplace_back(node, table_index);
  };
  for (size_t index = 0; index < tables.size(); ++index) add_node({tables[index].new_root}, index);
  while (!parents.is_empty()) {
    const std::vector<NewSubtree> batch = parents.take_batch(NewPageFetcher::kMaxBatchBytes);
    PageLoader loader(fetcher_.get_page_fetcher(), PageLoader::Mode::kBackground);
    std::vector<NewPage> missing_pages;
    for (const NewSubtree& parent : batch) {
      if (loader.peek_page(parent.subtree.page)) continue;
      missing_pages.push_back({parent.subtree.page, Admission::kEncoded, tables[parent.context].read_count});
    }
    std::vector<PagePointer> pages;
    FSTORE_CO_RETURN_IF_ERROR(co_await fetcher_.warm_pages(std::move(missing_pages), deadline_, {}, &pages));
    for (PagePointer& page : pages) loader.pin_page(std::move(page));
    for (const NewSubtree& parent : batch) {
      const PageView page = loader.peek_page(parent.subtree.page);
      if (!page || page.is_leaf()) continue;
      visit_children(parent.get_node(), page, [&](const TreeNode& child) {
        if (new_pages_.contains(child.subtree.page.key)) add_node(child, parent.context);
      });
    }
  }
  co_return Status();
}

// Visits the leaves of a source, or the replaced ones of a target, in `range` and in key order. Their parents are in
// memory.
void MergeWarmer::visit_input_leaves(const Tree& tree, bool is_source, const TreeNode& range, PageLoader& loader,
                                     absl::FunctionRef<void(const PageReference&)> visit) const {
  if (tree.is_empty()) return;
  walk_tree({tree.root, range.lower_key, range.upper_key}, [&](const TreeNode& node) {
    if (!is_source && !obsolete_pages_.contains(node.subtree.page.key)) return PageView();
    if (!node.is_leaf()) return loader.peek_page(node.subtree.page);
    visit(node.subtree.page);
    return PageView();
  });
}

MergeWarmer::LocalRows MergeWarmer::collect_local_rows(const Tree& tree, bool is_source, const TreeNode& range,
                                                       PageLoader& loader) const {
  LocalRows local;
  visit_input_leaves(tree, is_source, range, loader, [&](const PageReference& leaf) {
    const PageView page = loader.peek_page(leaf);
    if (!page) {
      local.is_complete = false;
      return;
    }
    const size_t end_index = range.upper_key ? page.count_keys_below(*range.upper_key) : page.get_entry_count();
    for (size_t index = page.count_keys_below(range.lower_key); index < end_index; ++index) {
      local.rows.push_back(page.get_row(index));
    }
  });
  return local;
}

Task<> MergeWarmer::warm_leaves(const MergedTable& table, std::span<NewSubtree> leaves, Pacer& pacer) {
  PageLoader loader(fetcher_.get_page_fetcher(), PageLoader::Mode::kBackground);
  if (table.logged_rows.empty()) {
    limit_last_leaf(table.old_trees.sources, *std::ranges::max_element(leaves, {}, &NewSubtree::lower_key), loader);
  }
  // A step has a small part of its sources' keys.
  TreeNode range = leaves.front().get_node();
  for (const NewSubtree& leaf : leaves) {
    const TreeNode node = leaf.get_node();
    range.lower_key = std::min(range.lower_key, node.lower_key);
    if (range.upper_key) range.upper_key = node.upper_key ? std::max(range.upper_key, node.upper_key) : std::nullopt;
  }
  std::vector<PageKey> old_leaves;
  const auto add_old_leaf = [&](const PageReference& leaf) { old_leaves.push_back(leaf.key); };
  for (const Tree& source : table.old_trees.sources) visit_input_leaves(source, true, range, loader, add_old_leaf);
  visit_input_leaves(table.old_trees.target, false, range, loader, add_old_leaf);
  const HotKeys hot_keys(old_leaves, loader);
  const Admission hot_admission = cache_.choose_successor_admission(old_leaves);
  for (const NewSubtree& leaf : leaves) {
    if (pacer.count_step()) co_await pacer.end_slice();
    warm_leaf(table, leaf.get_node(), hot_keys, hot_admission, loader);
  }
}

void MergeWarmer::warm_leaf(const MergedTable& table, const TreeNode& leaf, const HotKeys& hot_keys,
                            Admission hot_admission, PageLoader& loader) {
  const PageReference& reference = leaf.subtree.page;
  const bool is_optional = cache_.get_free_bytes() == 0 && !loader.needs_store(reference);
  // Otherwise one hit on a run's leaf would make every leaf hot that its rows are scattered over.
  const size_t max_cold_bytes = is_optional ? reference.get_plain_length() / 2 : 0;
  const bool is_hot = hot_keys.count_bytes(leaf.lower_key, leaf.upper_key) > max_cold_bytes;
  if ((is_optional && !is_hot) || cache_.contains_page(reference.key)) return;
  const NewPage page{reference, is_hot ? Admission::kEncoded : Admission::kProbation, table.read_count};
  if (is_hot && fetcher_.get_pack_tier() == PageTier::kDisk) return warm_leaves_.push_back(page);
  const LocalRows target = collect_local_rows(table.old_trees.target, false, leaf, loader);
  if (is_optional && !target.is_complete) return;
  const std::span<const Row> logged_rows = leaf.select_rows(table.logged_rows);
  std::vector<Row> rows(logged_rows.begin(), logged_rows.end());
  for (const Tree& source : table.old_trees.sources) {
    rows = merge_rows(rows, collect_local_rows(source, true, leaf, loader).rows);
  }
  rows = merge_rows(rows, target.rows);
  if (table.old_trees.target_kind == TreeKind::kBase)
    std::erase_if(rows, [](const Row& row) { return row.is_deleted; });
  if (rows.empty()) return;
  std::string bytes;
  build_leaf_page(rows, bytes);
  if (bytes.size() == reference.get_plain_length() && compute_hash(bytes) == reference.key.checksum) {
    cache_.insert_page(CachedPage::create(reference.key, bytes), is_hot ? hot_admission : Admission::kProbation);
  } else if (is_optional) {
    return;
  } else if (is_hot || !target.rows.empty()) {
    warm_leaves_.push_back(page);
  } else {
    (logged_rows.empty() ? run_row_leaves_ : logged_row_leaves_).push_back(page);
  }
}

}  // namespace fstore
