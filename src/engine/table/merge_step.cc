#include "engine/table/merge_step.h"

#include <algorithm>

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
    has_loaded_rows_ = collect_rows(run.root);
    if (!has_loaded_rows_) return false;
    FSTORE_CHECK(!rows_.empty());
  }
  const MergeInputs inputs = load_merge_inputs(table.base, rows_, max_bytes_, page_bytes_, loader_);
  rows_.resize(inputs.row_count);
  base_bytes_ = inputs.byte_count;
  run_pages_.clear();
  const bool has_run_pages = !is_last_step(run) || collect_run_pages(run.root);
  return inputs.is_complete && has_run_pages;
}

bool MergeStep::collect_rows(const Subtree& subtree) {
  const PageView page = loader_.find_page(subtree.page);
  run_bytes_ += subtree.page.length;
  if (!page) {
    if (subtree.level > 0) run_bytes_ += max_bytes_;  // The size of its subtree is unknown.
    return false;
  }
  if (page.is_leaf()) {
    for (size_t index = page.count_keys_below(progress_.next_key); index < page.get_entry_count(); ++index) {
      rows_.push_back(page.get_row(index));
    }
    return true;
  }
  bool is_complete = true;
  for (size_t index = page.find_child_index(progress_.next_key);
       index < page.get_entry_count() && !has_enough_rows(is_complete); ++index) {
    is_complete &= collect_rows(get_child_subtree(page, index));
  }
  return is_complete;
}

// The first leaf may hold only rows that are merged already.
bool MergeStep::has_enough_rows(bool is_complete) const {
  return run_bytes_ >= max_bytes_ / kRunBytesDivisor && !(is_complete && rows_.empty());
}

// Only interior pages are read: a reference to a leaf is enough to release it.
bool MergeStep::collect_run_pages(const Subtree& subtree) {
  run_pages_.push_back(subtree.page);
  if (subtree.level == 0) return true;
  const PageView page = loader_.find_page(subtree.page);
  if (!page) return false;
  bool is_complete = true;
  for (size_t index = 0; index < page.get_entry_count(); ++index) {
    is_complete &= collect_run_pages(get_child_subtree(page, index));
  }
  return is_complete;
}

void MergeStep::write_pages(TableDescriptor& table, PageSink& sink) {
  table.base = merge_into_base(table.base, rows_, page_bytes_, loader_, sink);
  if (is_last_step(table.runs.back())) {
    for (const PageReference& reference : run_pages_) sink.release_page(reference);
    table.runs.pop_back();
    progress_ = {};
  } else {
    progress_ = {std::string(rows_.back().key) + '\0', progress_.row_count + rows_.size()};
  }
}

}  // namespace fstore
