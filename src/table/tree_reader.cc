#include "table/tree_reader.h"

namespace fstore {
namespace {

RowLookup find_tree_row(const Tree& tree, const HashedKey& key, PageLoader& loader) {
  for (PageView page = loader.find_page(tree.root.page); page;
       page = loader.find_page(page.get_child(page.find_child_index(key.bytes)))) {
    if (page.is_leaf()) return {.row = page.find_row(key)};
    if (!page.may_contain(key)) return {};
  }
  return {.is_missing_page = true};
}

}  // namespace

RowLookup find_table_row(const TableDescriptor& table, const HashedKey& key, PageLoader& loader) {
  loader.prefetch_page(table.base.root.page);
  for (const Tree& run : table.runs) loader.prefetch_page(run.root.page);

  RowLookup result;
  const auto search_tree = [&](const Tree& tree) {
    const RowLookup lookup = find_tree_row(tree, key, loader);
    result = {result.is_missing_page || lookup.is_missing_page, lookup.row};
    return lookup.row.has_value();
  };
  for (const Tree& run : table.runs) {
    if (search_tree(run)) return result;
  }
  if (!table.base.is_empty()) search_tree(table.base);
  return result;
}

TreeCursor::TreeCursor(const Tree& tree, const KeyRange& range, Direction direction, size_t read_ahead_bytes,
                       PageLoader& loader)
    : range_(range),
      is_forward_(direction == Direction::kForward),
      step_(is_forward_ ? 1 : SIZE_MAX),
      read_ahead_bytes_(read_ahead_bytes),
      loader_(loader) {
  for (PageReference reference = tree.root.page; push_page(reference);) {
    Frame& frame = path_.back();
    frame.index = find_start_index(frame.page);
    if (frame.page.is_leaf()) {
      move_to_valid_row();
      return;
    }
    reference = frame.page.get_child(frame.index);
  }
}

void TreeCursor::advance() {
  path_.back().index += step_;
  move_to_valid_row();
}

// Enters the page at its first entry in the cursor's direction.
bool TreeCursor::push_page(const PageReference& reference) {
  const PageView page = loader_.find_page(reference);
  if (!page) {
    state_ = State::kMissingPage;
    request_read_ahead();
    return false;
  }
  path_.push_back({page, is_forward_ ? 0 : page.get_entry_count() - 1});
  return true;
}

void TreeCursor::request_read_ahead() {
  if (path_.empty() || path_.back().page.get_level() != 1) return;
  const PageView parent = path_.back().page;
  size_t byte_count = 0;
  for (size_t index = path_.back().index + step_; index < parent.get_entry_count(); index += step_) {
    const bool is_outside_range = is_forward_ ? range_.upper && parent.get_key(index) >= *range_.upper
                                              : parent.get_key(index + 1) <= range_.lower;
    const PageReference leaf = parent.get_child(index);
    byte_count += leaf.length;
    if (is_outside_range || byte_count > read_ahead_bytes_) return;
    loader_.find_page(leaf);
  }
}

size_t TreeCursor::find_start_index(PageView page) const {
  if (is_forward_) return page.is_leaf() ? page.count_keys_below(range_.lower) : page.find_child_index(range_.lower);
  if (!range_.upper) return page.get_entry_count() - 1;
  return page.is_leaf() ? page.count_keys_below(*range_.upper) - 1 : page.find_child_index(*range_.upper);
}

void TreeCursor::move_to_valid_row() {
  while (true) {
    const Frame& frame = path_.back();
    if (frame.index >= frame.page.get_entry_count()) {
      path_.pop_back();
      if (path_.empty()) {
        state_ = State::kAtEnd;
        return;
      }
      path_.back().index += step_;
    } else if (frame.page.is_leaf()) {
      state_ = State::kAtRow;
      row_ = frame.page.get_row(frame.index);
      return;
    } else if (!push_page(frame.page.get_child(frame.index))) {
      return;
    }
  }
}

}  // namespace fstore
