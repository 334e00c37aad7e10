#include "engine/table/merge_step.h"

#include <algorithm>

#include "engine/table/tree_walker.h"

namespace fstore {
namespace {

// The run's leaves take at most this fraction of a step's inputs.
constexpr size_t kRunBytesDivisor = 4;

}  // namespace

bool MergeStep::load_inputs(const TableDescriptor& table) {
  const Tree& run = table.runs.back();
  if (!has_loaded_rows_) {
    rows_.clear();
    run_bytes_ = 0;
    has_loaded_rows_ = collect_rows(run);
    if (!has_loaded_rows_) return false;
    FSTORE_CHECK(!rows_.empty());
  }
  const MergeInputs inputs = load_merge_inputs(table.base, rows_, max_bytes_, layout_, loader_);
  rows_.resize(inputs.row_count);
  base_bytes_ = inputs.byte_count;
  run_pages_.clear();
  const bool has_run_pages = !is_last_step(run) || collect_run_pages(run);
  return inputs.is_complete && has_run_pages;
}

bool MergeStep::collect_rows(const Tree& run) {
  bool is_complete = true;
  // An interior root has the filter, which grows with the run.
  const size_t max_run_bytes = max_bytes_ / kRunBytesDivisor + run.root.page.get_plain_length();
  walk_tree({run.root, progress_.next_key}, [&](const TreeNode& node) {
    // The first leaf may hold only rows that are merged already.
    const bool has_no_rows = is_complete && rows_.empty();
    if (run_bytes_ >= max_run_bytes && !has_no_rows) return PageView();
    const PageView page = loader_.find_page(node.subtree.page);
    run_bytes_ += node.subtree.page.get_plain_length();
    if (!page) {
      is_complete = false;
      if (!node.is_leaf()) run_bytes_ += max_bytes_;  // The size of its subtree is unknown.
    } else if (node.is_leaf()) {
      for (size_t index = page.count_keys_below(progress_.next_key); index < page.get_entry_count(); ++index) {
        rows_.push_back(page.get_row(index));
      }
    }
    return page;
  });
  return is_complete;
}

// Only interior pages are read: a reference to a leaf is enough to release it.
bool MergeStep::collect_run_pages(const Tree& run) {
  bool is_complete = true;
  walk_tree({run.root}, [&](const TreeNode& node) {
    run_pages_.push_back(node.subtree.page);
    if (node.is_leaf()) return PageView();
    const PageView page = loader_.find_page(node.subtree.page);
    if (!page) is_complete = false;
    return page;
  });
  return is_complete;
}

void MergeStep::write_pages(TableDescriptor& table, PageSink& sink) {
  table.base = merge_into_base(table.base, rows_, layout_, loader_, sink);
  if (is_last_step(table.runs.back())) {
    for (const PageReference& reference : run_pages_) sink.release_page(reference);
    table.runs.pop_back();
    progress_ = {};
  } else {
    progress_ = {std::string(rows_.back().key) + '\0', progress_.row_count + rows_.size()};
  }
}

}  // namespace fstore
