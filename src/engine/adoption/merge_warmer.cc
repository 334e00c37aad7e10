#include "engine/adoption/merge_warmer.h"

#include <algorithm>

#include "engine/table/tree_writer.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

using Admission = PageCache::Admission;

// Every follower pays for these gaps at every checkpoint, so they are smaller than a reader's.
constexpr size_t kMaxGapBytes = 8 * kKiB;
constexpr size_t kMinRecentRowBudgetBytes = kMiB;
constexpr size_t kMaxConcurrentTableCount = 4;

std::span<const Row> select_rows(std::span<const Row> rows, std::string_view lower_key,
                                 const std::optional<std::string>& upper_key) {
  const auto begin = std::ranges::lower_bound(rows, lower_key, {}, &Row::key);
  if (!upper_key) return {begin, rows.end()};
  return {begin, std::ranges::lower_bound(begin, rows.end(), std::string_view(*upper_key), {}, &Row::key)};
}

}  // namespace

Task<Status> fetch_new_pages(PageFetcher& fetcher, std::vector<PageReference> pages, Admission admission,
                             TimePoint deadline) {
  if (pages.empty()) co_return Status();
  Future<PageFetcher::Pages> fetch =
      fetcher.fetch_pages(std::move(pages), Priority::kBackground, admission, kMaxGapBytes);
  co_await fetch.wait_until_ready(deadline);
  if (!fetch.is_ready()) co_return make_error(ErrorCode::kUnavailable, "timeout while fetching new pages");
  FSTORE_CO_RETURN_IF_ERROR(fetch.take_value());
  co_return Status();
}

Task<Status> MergeWarmer::warm_tables(std::vector<MergedTable> tables, size_t recent_row_budget_bytes) {
  record_rare_branch("merge warmed leaf by leaf");
  std::vector<std::vector<NewSubtree>> leaves(tables.size());
  FSTORE_CO_RETURN_IF_ERROR(co_await find_new_leaves(tables, leaves));
  TaskGroup tasks;
  for (size_t index = 0; index < tables.size(); ++index) {
    co_await tasks.wait_for_task_count(kMaxConcurrentTableCount - 1);
    tasks.spawn(warm_table(tables[index], leaves[index]));
    co_await yield_to_executor();
  }
  co_await tasks.join();

  size_t budget_bytes = std::max(recent_row_budget_bytes, kMinRecentRowBudgetBytes);
  logged_row_leaves_.insert(logged_row_leaves_.end(), run_row_leaves_.begin(), run_row_leaves_.end());
  for (const PageReference& leaf : logged_row_leaves_) {
    if (leaf.length > budget_bytes) continue;
    budget_bytes -= leaf.length;
    warm_leaves_.push_back(leaf);
  }
  Future<Status> hot = tasks.spawn(fetch_new_pages(fetcher_, std::move(hot_leaves_), Admission::kProtected, deadline_));
  FSTORE_CO_RETURN_IF_ERROR(
      co_await fetch_new_pages(fetcher_, std::move(warm_leaves_), Admission::kProbation, deadline_));
  co_return co_await hot;
}

// Fetches the new interior pages of all tables one level at a time. Each table's leaves end up in key order.
Task<Status> MergeWarmer::find_new_leaves(const std::vector<MergedTable>& tables,
                                          std::vector<std::vector<NewSubtree>>& leaves) {
  PageLoader loader(fetcher_, PageLoader::Mode::kBackground);
  std::vector<NewSubtree> parents;
  const auto add_subtree = [&](NewSubtree subtree) {
    if (subtree.subtree.level > 0) loader.find_page(subtree.subtree.page);
    (subtree.subtree.level > 0 ? parents : leaves[subtree.table_index]).push_back(std::move(subtree));
  };
  for (size_t index = 0; index < tables.size(); ++index) add_subtree({index, tables[index].new_base});
  while (!parents.empty()) {
    if (loader.has_missing_pages()) FSTORE_CO_RETURN_IF_ERROR(co_await loader.fetch_missing_pages(deadline_));
    for (const NewSubtree& parent : std::exchange(parents, {})) {
      const PageView page = loader.get_pinned_page(parent.subtree.page.key)->get_view();
      for (size_t index = 0; index < page.get_entry_count(); ++index) {
        if (!new_pages_.contains(page.get_child(index).key)) continue;
        const bool is_last = index + 1 == page.get_entry_count();
        add_subtree({parent.table_index, get_child_subtree(page, index),
                     index == 0 ? parent.lower_key : std::string(page.get_key(index)),
                     is_last ? parent.upper_key : std::string(page.get_key(index + 1))});
      }
    }
  }
  co_return Status();
}

Task<> MergeWarmer::warm_table(const MergedTable& table, std::span<const NewSubtree> leaves) {
  PageLoader loader(fetcher_, PageLoader::Mode::kBackground);
  // Each round loads one more level from the secondary cache.
  do {
    const auto ignore_leaf = [](const PageKey&) {};
    for (const Tree& run : table.old_table.runs) visit_input_leaves(run.root, true, loader, ignore_leaf);
    visit_input_leaves(table.old_table.base.root, false, loader, ignore_leaf);
  } while (loader.has_missing_pages() && co_await loader.fetch_missing_pages(deadline_));
  warm_leaves(table, leaves, loader);
}

// Visits the leaves of a run, or the replaced ones of a base, that are in memory, in key order. Those in the secondary
// cache are noted as missing.
void MergeWarmer::visit_input_leaves(const Subtree& subtree, bool is_run, PageLoader& loader,
                                     absl::FunctionRef<void(const PageKey&)> visit) {
  const PageKey& key = subtree.page.key;
  if (!(is_run || obsolete_pages_.contains(key)) || !(loader.is_page_pinned(key) || cache_.is_page_local(key))) return;
  const PageView page = loader.find_page(subtree.page);
  if (!page) return;
  if (page.is_leaf()) return visit(key);
  for (size_t index = 0; index < page.get_entry_count(); ++index) {
    visit_input_leaves(get_child_subtree(page, index), is_run, loader, visit);
  }
}

void MergeWarmer::warm_leaves(const MergedTable& table, std::span<const NewSubtree> leaves, PageLoader& loader) {
  std::vector<PageKey> old_leaves;
  const auto collect_rows = [&](const Tree& tree, bool is_run) {
    std::vector<Row> rows;
    visit_input_leaves(tree.root, is_run, loader, [&](const PageKey& key) {
      loader.get_pinned_page(key)->get_view().append_rows(rows);
      old_leaves.push_back(key);
    });
    return rows;
  };
  std::vector<Row> recent_rows = table.logged_rows;
  for (const Tree& run : table.old_table.runs) recent_rows = merge_rows(recent_rows, collect_rows(run, true));
  const std::vector<Row> base_rows = collect_rows(table.old_table.base, false);
  const HotKeys hot_keys(old_leaves, cache_);

  std::string bytes;
  for (const NewSubtree& leaf : leaves) {
    const PageReference& reference = leaf.subtree.page;
    const auto select_leaf_rows = [&](const auto& rows) { return select_rows(rows, leaf.lower_key, leaf.upper_key); };
    std::vector<Row> rows = merge_rows(select_leaf_rows(recent_rows), select_leaf_rows(base_rows));
    std::erase_if(rows, [](const Row& row) { return row.is_deleted; });
    if (rows.empty() || cache_.is_page_local(reference.key)) continue;
    const bool is_hot = hot_keys.intersects_range(rows.front().key, rows.back().key);
    build_leaf_page(rows, bytes);
    if (bytes.size() == reference.length && compute_hash(bytes) == reference.key.checksum) {
      cache_.insert_page(CachedPage::create(reference.key, bytes),
                         is_hot ? Admission::kProtected : Admission::kProbation);
    } else if (is_hot) {
      hot_leaves_.push_back(reference);
    } else if (!select_leaf_rows(base_rows).empty()) {
      warm_leaves_.push_back(reference);
    } else {
      (select_leaf_rows(table.logged_rows).empty() ? run_row_leaves_ : logged_row_leaves_).push_back(reference);
    }
  }
}

}  // namespace fstore
