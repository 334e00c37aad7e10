#include "engine/table/tree_writer.h"

#include <algorithm>
#include <iterator>
#include <string>

#include "engine/table/tree_walker.h"

namespace fstore {
namespace {

using Children = std::vector<ChildEntry>;

// A root at this level is never split. Only trees that versions up to 0.3.0 wrote can reach it.
constexpr uint8_t kMaxLevel = UINT8_MAX;

// Calls `write_page` with consecutive slices of similar size. An entry that does not fit starts the next slice, so a
// large value gets a leaf of its own. Slices of under `min_entry_count` are not split, and no split leaves fewer than
// half as many entries on either side.
template <typename Entry>
void split_into_pages(std::span<const Entry> entries, size_t page_bytes, size_t min_entry_count, auto write_page) {
  size_t remaining_bytes = 0;
  for (const Entry& entry : entries) remaining_bytes += get_stored_size(entry);
  while (!entries.empty()) {
    const size_t target_bytes = remaining_bytes / ((remaining_bytes + page_bytes - 1) / page_bytes);
    size_t count = 0;
    size_t byte_count = 0;
    for (; count < entries.size(); ++count) {
      const size_t entry_bytes = get_stored_size(entries[count]);
      if (count >= min_entry_count && (byte_count >= target_bytes || byte_count + entry_bytes > page_bytes)) break;
      byte_count += entry_bytes;
    }
    while (count < entries.size() && entries.size() - count < min_entry_count / 2) {
      byte_count -= get_stored_size(entries[--count]);
    }
    write_page(entries.first(count));
    entries = entries.subspan(count);
    remaining_bytes -= byte_count;
  }
}

// Writes the pages of one tree and keeps its totals.
class TreeWriter {
 public:
  TreeWriter(Tree& tree, TreeKind kind, const TableLayout& layout, PageSink& sink)
      : tree_(tree), kind_(kind), layout_(layout), sink_(sink) {
    FSTORE_CHECK(layout.is_valid());
  }

  void write_leaves(std::span<const Row> rows, Children& output) {
    tree_.row_count += rows.size();
    split_into_pages(rows, layout_.page_bytes, 1, [&](std::span<const Row> slice) {
      build_leaf_page(slice, buffer_);
      output.push_back(
          write_buffer(slice.front().key, kind_ == TreeKind::kBase ? PageLifetime::kLong : PageLifetime::kShort));
    });
  }

  // Replaces consecutive leaves. Merging them as one list refills pages that deletions left sparse.
  void merge_leaves(std::span<const PageReference> leaves, std::span<const Row> rows, PageLoader& loader,
                    Children& output) {
    std::vector<Row> old_rows;
    for (const PageReference& leaf : leaves) take_page(leaf, loader)->get_view().append_rows(old_rows);
    tree_.row_count -= old_rows.size();
    std::vector<Row> merged = merge_rows(rows, old_rows);
    if (kind_ == TreeKind::kBase) std::erase_if(merged, [](const Row& row) { return row.is_deleted; });
    write_leaves(merged, output);
  }

  // Returns the children that a parent of leaves has after the merge.
  Children merge_child_leaves(PageView page, std::span<const Row> rows, PageLoader& loader) {
    Children children;
    std::vector<PageReference> leaves;  // Touched, consecutive and not yet merged.
    const Row* first_leaf_row = rows.data();
    const auto flush_leaves = [&](const Row* end_row) {
      if (first_leaf_row != end_row) merge_leaves(leaves, {first_leaf_row, end_row}, loader, children);
      leaves.clear();
      first_leaf_row = end_row;
    };
    for (size_t index = 0; index < page.get_entry_count(); ++index) {
      const Row* first_child_row = rows.data();
      const std::span<const Row> child_rows = take_child_rows(page, index, rows);
      const Subtree child = get_child_subtree(page, index);
      if (!child_rows.empty() && !child.is_large_leaf()) {
        leaves.push_back(child.page);
        continue;
      }
      const std::string_view key = page.get_key(index);
      const auto next_row = std::ranges::lower_bound(child_rows, key, {}, &Row::key);
      if (next_row != child_rows.end() && next_row->key == key) {
        release_page(child.page);
        --tree_.row_count;
      } else {
        flush_leaves(first_child_row + (next_row - child_rows.begin()));
        children.push_back(page.get_child_entry(index));
      }
    }
    flush_leaves(rows.data());
    return children;
  }

  // Returns the children that an interior page has after the merge.
  Children merge_children(const PageReference& reference, std::span<const Row> rows, PageLoader& loader) {
    const PageView page = take_page(reference, loader)->get_view();
    if (page.get_level() == 1) return merge_child_leaves(page, rows, loader);
    Children children;
    for (size_t index = 0; index < page.get_entry_count(); ++index) {
      if (const std::span<const Row> child_rows = take_child_rows(page, index, rows); child_rows.empty()) {
        children.push_back(page.get_child_entry(index));
      } else {
        const Subtree child = get_child_subtree(page, index);
        write_interior_pages(child.level, merge_children(child.page, child_rows, loader),
                             list_filter_rows(child, child_rows, loader), children);
      }
    }
    return children;
  }

  // Returns rows with the keys that `subtree` has after a merge of `rows`, if it needs a filter of them.
  [[nodiscard]] std::vector<Row> list_filter_rows(const Subtree& subtree, std::span<const Row> rows,
                                                  const PageLoader& loader) const {
    if (kind_ == TreeKind::kBase || subtree.level > 1) return {};
    std::vector<Row> old_rows;
    const PageView page = loader.get_pinned_page(subtree.page.key)->get_view();
    if (page.is_leaf()) page.append_rows(old_rows);
    for (size_t index = 0; !page.is_leaf() && index < page.get_entry_count(); ++index) {
      if (const Subtree leaf = get_child_subtree(page, index); leaf.is_large_leaf()) {
        old_rows.push_back({page.get_key(index)});
      } else {
        loader.get_pinned_page(leaf.page.key)->get_view().append_rows(old_rows);
      }
    }
    return merge_rows(rows, old_rows);
  }

  // Adds levels above `pages`, which are at `level`, until one page remains.
  Tree finish_tree(Children pages, uint8_t level, std::span<const Row> filter_rows) {
    if (pages.empty()) return {};
    while (pages.size() > 1 || Subtree{pages.front().page, level}.is_large_leaf()) {
      FSTORE_CHECK(level < kMaxLevel);
      Children parents;
      write_interior_pages(++level, pages, filter_rows, parents);
      pages = std::move(parents);
    }
    tree_.root = {pages.front().page, level, pages.front().min_deadline_ms};
    return tree_;
  }

 private:
  // `filter_rows` is empty, or has all keys below `children`. Returns those for the filter of the parent of `slice`.
  [[nodiscard]] static std::span<const Row> select_filter_rows(uint8_t level, std::span<const ChildEntry> children,
                                                               std::span<const ChildEntry> slice,
                                                               std::span<const Row> filter_rows) {
    if (level > 1) return {};
    TreeNode range{.lower_key = slice.front().first_key};
    if (&slice.back() != &children.back()) range.upper_key = (&slice.back() + 1)->first_key;
    return range.select_rows(filter_rows);
  }

  void write_interior_pages(uint8_t level, std::span<const ChildEntry> children, std::span<const Row> filter_rows,
                            Children& output) {
    const size_t min_child_count = level < kMaxLevel ? kMinChildCount : SIZE_MAX;
    split_into_pages(children, layout_.page_bytes, min_child_count, [&](std::span<const ChildEntry> slice) {
      build_interior_page(level, slice, select_filter_rows(level, children, slice, filter_rows), buffer_);
      output.push_back(write_buffer(slice.front().first_key, PageLifetime::kShort));
    });
  }

  void release_page(const PageReference& reference) {
    tree_.byte_count -= reference.get_plain_length();
    sink_.release_page(reference);
  }

  const PagePointer& take_page(const PageReference& reference, PageLoader& loader) {
    release_page(reference);
    return loader.get_pinned_page(reference.key);
  }

  ChildEntry write_buffer(std::string_view first_key, PageLifetime lifetime) {
    tree_.byte_count += buffer_.size();
    return {std::string(first_key), sink_.write_page(buffer_, lifetime),
            PageView(buffer_.data()).find_min_deadline_ms()};
  }

  Tree& tree_;
  TreeKind kind_;
  const TableLayout& layout_;
  PageSink& sink_;
  std::string buffer_;
};

}  // namespace

std::vector<Row> merge_rows(std::span<const Row> newer, std::span<const Row> older) {
  std::vector<Row> rows;
  rows.reserve(newer.size() + older.size());
  std::ranges::set_union(newer, older, std::back_inserter(rows), {}, &Row::key, &Row::key);
  return rows;
}

Tree write_run(std::span<const Row> rows, const TableLayout& layout, PageSink& sink) {
  Tree run;
  TreeWriter writer(run, TreeKind::kRun, layout, sink);
  Children leaves;
  writer.write_leaves(rows, leaves);
  return writer.finish_tree(std::move(leaves), 0, rows);
}

MergeInputs load_merge_inputs(const Tree& tree, TreeKind kind, std::span<const Row> rows, size_t max_bytes,
                              const TableLayout& layout, PageLoader& loader) {
  if (tree.is_empty()) return {rows.size()};
  MergeInputs inputs;
  const auto load_page = [&](const Subtree& subtree) {
    if (tree.root.level > 0 && subtree.is_large_leaf()) return PageView();
    const PageView page = loader.find_page(subtree.page);
    if (!page) inputs.is_complete = false;
    inputs.byte_count += subtree.page.get_plain_length();
    return page;
  };
  walk_key_paths(tree.root, rows, [&](const Subtree& subtree, std::span<const Row> subtree_rows) {
    if (inputs.row_count > 0 && inputs.byte_count >= max_bytes) return PageView();
    const PageView page = load_page(subtree);
    if (page && subtree.level == 1 && kind == TreeKind::kRun) {
      for (size_t index = 0; index < page.get_entry_count(); ++index) load_page(get_child_subtree(page, index));
    } else if (page && subtree.level > 0) {
      return page;
    } else {
      // Below a missing page, each row may need a page of its own on every level.
      const size_t max_path_count =
          subtree.level == 1 ? subtree.page.get_plain_length() / kStoredReferenceBytes : SIZE_MAX;
      inputs.byte_count += std::min(subtree_rows.size(), max_path_count) * subtree.level * layout.page_bytes;
    }
    inputs.row_count += subtree_rows.size();
    return PageView();
  });
  return inputs;
}

Tree merge_into_tree(const Tree& tree, TreeKind kind, std::span<const Row> rows, const TableLayout& layout,
                     PageLoader& loader, PageSink& sink) {
  Tree merged = tree;
  TreeWriter writer(merged, kind, layout, sink);
  const std::vector<Row> filter_rows = writer.list_filter_rows(tree.root, rows, loader);
  if (tree.root.level > 0) {
    return writer.finish_tree(writer.merge_children(tree.root.page, rows, loader), tree.root.level - 1, filter_rows);
  }
  Children leaves;
  writer.merge_leaves({&tree.root.page, tree.is_empty() ? 0U : 1U}, rows, loader, leaves);
  return writer.finish_tree(std::move(leaves), 0, filter_rows);
}

}  // namespace fstore
