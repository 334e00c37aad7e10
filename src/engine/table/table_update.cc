#include "engine/table/table_update.h"

#include <utility>

#include "engine/table/tree_walker.h"

namespace fstore {

TableUpdate::TableUpdate(TableDescriptor table, std::vector<Row> rows, const TableLayout& layout, PageLoader& loader,
                         Scope scope, size_t reserved_run_count)
    : table_(std::move(table)), rows_(std::move(rows)), layout_(layout), loader_(loader) {
  for (const Row& row : rows_) new_row_bytes_ += get_stored_size(row);
  merges_into_base_ = scope == Scope::kRunsAndBase && reserved_run_count == 0 &&
                      is_base_merge_due(table_, layout_, new_row_bytes_, rows_.size());
  absorbed_run_count_ =
      merges_into_base_ ? table_.runs.size() : count_absorbed_runs(table_, layout_, new_row_bytes_, reserved_run_count);
}

bool TableUpdate::load_inputs(size_t max_base_bytes) {
  if (!has_loaded_runs_ && !load_runs()) return false;
  if (!merges_into_base_) return true;
  const MergeInputs inputs = load_merge_inputs(table_.base, TreeKind::kBase, rows_, max_base_bytes, layout_, loader_);
  base_input_bytes_ = inputs.byte_count;
  return inputs.is_complete && inputs.row_count == rows_.size();
}

bool TableUpdate::load_runs() {
  run_pages_.clear();
  std::vector<std::vector<Row>> runs(absorbed_run_count_);
  bool is_complete = true;
  for (size_t index = 0; index < runs.size(); ++index) {
    walk_tree({table_.runs[index].root}, [&](const TreeNode& node) {
      run_pages_.push_back(node.subtree.page);
      const PageView page = loader_.find_page(node.subtree.page);
      if (!page) is_complete = false;
      if (page && node.is_leaf()) page.append_rows(runs[index]);
      return page;
    });
  }
  if (!is_complete) return false;
  for (const std::vector<Row>& run : runs) rows_ = merge_rows(rows_, run);
  has_loaded_runs_ = true;
  return true;
}

TableDescriptor TableUpdate::write_pages(PageSink& sink) {
  for (const PageReference& reference : run_pages_) sink.release_page(reference);
  if (merges_into_base_) return {merge_into_tree(table_.base, TreeKind::kBase, rows_, layout_, loader_, sink)};
  table_.runs.erase(table_.runs.begin(), table_.runs.begin() + static_cast<ptrdiff_t>(absorbed_run_count_));
  table_.runs.insert(table_.runs.begin(), write_run(rows_, layout_, sink));
  return std::move(table_);
}

}  // namespace fstore
