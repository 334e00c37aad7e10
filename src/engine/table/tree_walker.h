// Traversal of trees for everything except readers' lookups and scans. The caller supplies the pages, so a walk works
// on the cache, on a PageLoader and on the store alike.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "storage/format/manifest.h"

namespace fstore {

// A subtree with the keys that belong to it and are of interest to the walk.
struct TreeNode {
  Subtree subtree;
  std::string_view lower_key;                 // Inclusive.
  std::optional<std::string_view> upper_key;  // Exclusive.

  [[nodiscard]] bool is_leaf() const { return subtree.level == 0; }
  // Returns those of the sorted `rows` that are in the key range.
  [[nodiscard]] std::span<const Row> select_rows(std::span<const Row> rows) const {
    const auto begin = std::ranges::lower_bound(rows, lower_key, {}, &Row::key);
    return {begin, upper_key ? std::ranges::lower_bound(begin, rows.end(), *upper_key, {}, &Row::key) : rows.end()};
  }
};

// Calls `visit` with each child that intersects the key range of `parent`, in key order. `page` is the parent's
// interior page, into which the children's keys point.
void visit_children(const TreeNode& parent, PageView page, auto&& visit) {
  for (size_t index = page.find_child_index(parent.lower_key); index < page.get_entry_count(); ++index) {
    TreeNode child{get_child_subtree(page, index), parent.lower_key, parent.upper_key};
    if (index > 0) child.lower_key = std::max(child.lower_key, page.get_key(index));
    if (parent.upper_key && *parent.upper_key <= child.lower_key) return;
    if (index + 1 < page.get_entry_count()) {
      child.upper_key = std::min(page.get_key(index + 1), parent.upper_key.value_or(page.get_key(index + 1)));
    }
    visit(child);
  }
}

// Walks depth-first and in key order, without waiting and without allocating. `visit` takes a TreeNode, and returns its
// page in order to visit the children too, or an empty view to skip them.
void walk_tree(const TreeNode& root, auto&& visit) {
  const PageView page = visit(root);
  if (page && !root.is_leaf()) visit_children(root, page, [&](const TreeNode& child) { walk_tree(child, visit); });
}

// Removes from the front of `rows`, and returns, those that belong to the children of `page` up to `child_index`.
inline std::span<const Row> take_child_rows(PageView page, size_t child_index, std::span<const Row>& rows) {
  auto end = rows.end();
  if (child_index + 1 < page.get_entry_count()) {
    const std::string_view next_key = page.get_key(child_index + 1);
    if (rows.empty() || rows.front().key >= next_key) return {};
    end = std::ranges::lower_bound(rows, next_key, {}, &Row::key);
  }
  const std::span<const Row> taken(rows.begin(), end);
  rows = rows.subspan(taken.size());
  return taken;
}

// Like walk_tree(), but only along the search paths of the keys of `rows`, which are sorted. `visit` takes a Subtree
// and the rows that belong to it.
void walk_key_paths(const Subtree& root, std::span<const Row> rows, auto&& visit) {
  const PageView page = visit(root, rows);
  while (page && root.level > 0 && !rows.empty()) {
    const size_t index = page.find_child_index(rows.front().key);
    walk_key_paths(get_child_subtree(page, index), take_child_rows(page, index, rows), visit);
  }
}

// A TreeNode that outlives its parent's page. `Context` is what the caller needs to know about its tree.
template <typename Context>
struct PendingNode {
  PendingNode(const TreeNode& node, Context tree_context)
      : subtree(node.subtree), lower_key(node.lower_key), upper_key(node.upper_key), context(std::move(tree_context)) {}

  [[nodiscard]] TreeNode get_node() const { return {subtree, lower_key, upper_key}; }

  Subtree subtree;
  std::string lower_key;
  std::optional<std::string> upper_key;
  Context context;
};

// The interior pages that a walk over many trees has yet to read. The caller takes a batch, reads its pages together,
// and adds those children that it descends into.
//
// Only one batch is in flight, and the deepest nodes are taken first. So for each level, the queue holds at most the
// children of one batch, however large the trees are.
template <typename Context>
class TreeWalkQueue {
 public:
  static constexpr size_t kDefaultBatchSize = 32768;

  explicit TreeWalkQueue(size_t batch_size = kDefaultBatchSize) : batch_size_(batch_size) {}

  void add_node(const TreeNode& node, Context context) { nodes_.emplace_back(node, std::move(context)); }
  [[nodiscard]] size_t get_node_count() const { return nodes_.size(); }
  [[nodiscard]] bool is_empty() const { return nodes_.empty(); }
  [[nodiscard]] bool has_full_batch() const { return nodes_.size() >= batch_size_; }

  // Returns the nodes that were added last, in the order of their addition. Their pages take about `max_bytes` at most.
  std::vector<PendingNode<Context>> take_batch(size_t max_bytes = SIZE_MAX) {
    auto begin = nodes_.end();
    for (size_t weight = 0, byte_count = 0;
         weight < batch_size_ && byte_count < max_bytes && begin != nodes_.begin();) {
      weight += (--begin)->subtree.level > 1 ? kUpperPageWeight : 1;
      byte_count += begin->subtree.page.get_plain_length();
    }
    std::vector<PendingNode<Context>> batch(std::make_move_iterator(begin), std::make_move_iterator(nodes_.end()));
    nodes_.erase(begin, nodes_.end());
    return batch;
  }

 private:
  // A page above level 1 counts this many times towards a batch, since its children join the queue.
  static constexpr size_t kUpperPageWeight = 32;

  size_t batch_size_;
  std::vector<PendingNode<Context>> nodes_;
};

}  // namespace fstore
