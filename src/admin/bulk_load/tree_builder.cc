#include "admin/bulk_load/tree_builder.h"

#include <utility>

#include "engine/table/tree_writer.h"

namespace fstore {

void TreeBuilder::add_row(const Row& row) {
  const size_t stored_size = get_stored_size(row);
  if (leaf_bytes_ + stored_size > page_bytes_) write_leaf();
  leaf_bytes_ += stored_size;
  ++row_count_;
  if (stored_size > page_bytes_) {
    rows_.push_back(row);
    write_leaf();
    return;
  }
  if (rows_.empty()) row_bytes_.reserve(page_bytes_);
  const size_t offset = row_bytes_.size();
  const char* copy = row_bytes_.append(row.key).append(row.value).data() + offset;
  rows_.push_back({{copy, row.key.size()}, {copy + row.key.size(), row.value.size()}, row.is_deleted, row.deadline_ms});
}

void TreeBuilder::add_fragment(TreeFragment fragment) {
  write_leaf();
  row_count_ += fragment.row_count;
  byte_count_ += fragment.byte_count;
  for (auto& [first_key, subtree] : fragment.entries) {
    for (size_t level = 0; level < subtree.level && level < levels_.size(); ++level) write_parent(level);
    add_subtree(subtree.level, {std::move(first_key), subtree.page, subtree.min_deadline_ms});
  }
}

Tree TreeBuilder::finish_tree() {
  write_leaf();
  if (levels_.empty()) return {};
  // Without a parent, a read of any key would have to fetch a large leaf.
  if (levels_.size() == 1 && Subtree{levels_.front().pages.front().page}.is_large_leaf()) write_parent(0);
  for (size_t level = 0; level + 1 < levels_.size() || levels_[level].pages.size() > 1; ++level) write_parent(level);
  const TreeFragment fragment = finish_fragment();
  return {fragment.entries.front().subtree, fragment.byte_count, fragment.row_count};
}

TreeFragment TreeBuilder::finish_fragment() {
  write_leaf();
  TreeFragment fragment{{}, std::exchange(row_count_, 0), std::exchange(byte_count_, 0)};
  for (; !levels_.empty(); levels_.pop_back()) {
    for (ChildEntry& child : levels_.back().pages) {
      fragment.entries.push_back(
          {std::move(child.first_key), {child.page, static_cast<uint8_t>(levels_.size() - 1), child.min_deadline_ms}});
    }
  }
  return fragment;
}

void TreeBuilder::write_leaf() {
  if (rows_.empty()) return;
  build_leaf_page(rows_, page_);
  ChildEntry leaf = write_page(rows_.front().key, PageLifetime::kLong);
  rows_.clear();
  row_bytes_.clear();
  leaf_bytes_ = 0;
  add_subtree(0, std::move(leaf));
}

void TreeBuilder::write_parent(size_t level) {
  const std::vector<ChildEntry> children = std::exchange(levels_[level], {}).pages;
  if (children.empty()) return;
  build_interior_page(static_cast<uint8_t>(level + 1), children, {}, page_);
  add_subtree(level + 1, write_page(children.front().first_key, PageLifetime::kShort));
}

void TreeBuilder::add_subtree(size_t level, ChildEntry child) {
  if (level >= levels_.size()) levels_.resize(level + 1);
  const size_t entry_bytes = get_stored_size(child);
  if (levels_[level].pages.size() >= kMinChildCount && levels_[level].entry_bytes + entry_bytes > page_bytes_) {
    write_parent(level);
  }
  levels_[level].pages.push_back(std::move(child));
  levels_[level].entry_bytes += entry_bytes;
}

ChildEntry TreeBuilder::write_page(std::string_view first_key, PageLifetime lifetime) {
  byte_count_ += page_.size();
  return {std::string(first_key), sink_.write_page(page_, lifetime), PageView(page_.data()).find_min_deadline_ms()};
}

}  // namespace fstore
