#include "engine/table/merge_step.h"

#include <algorithm>

#include "engine/table/merge_policy.h"
#include "engine/table/tree_walker.h"

namespace fstore {
namespace {

// The sources' leaves take their share of all the trees' bytes in a step's inputs, within these limits.
constexpr double kMinSourceShare = 0.25;
constexpr double kMaxSourceShare = 0.75;
// A typical entry of an interior page.
constexpr size_t kChildEntryBytes = 64;

// Divides the length of each page, plus its part `ancestor_bytes` of the pages above it, equally among its entries.
// Returns the sum for the rows in the key range of `node`, whose pages are pinned.
double count_range_bytes(const TreeNode& node, double ancestor_bytes, const PageLoader& loader) {
  const PageView page = loader.get_pinned_page(node.subtree.page.key)->get_view();
  const double entry_bytes =
      (ancestor_bytes + node.subtree.page.get_plain_length()) / static_cast<double>(page.get_entry_count());
  if (node.is_leaf()) {
    const size_t end_index = node.upper_key ? page.count_keys_below(*node.upper_key) : page.get_entry_count();
    return entry_bytes * static_cast<double>(end_index - page.count_keys_below(node.lower_key));
  }
  double byte_count = 0;
  visit_children(node, page,
                 [&](const TreeNode& child) { byte_count += count_range_bytes(child, entry_bytes, loader); });
  return byte_count;
}

}  // namespace

MergeTrees MergeTrees::select_trees(const TableDescriptor& table, RunRange source_runs) {
  FSTORE_CHECK(source_runs.begin < source_runs.end && source_runs.end <= table.runs.size());
  const std::span<const Tree> sources = source_runs.select_runs(table);
  if (source_runs.begin == 0) return {TreeKind::kBase, table.base, {sources.begin(), sources.end()}};
  return {TreeKind::kRun, table.runs[table.runs.size() - source_runs.begin], {sources.begin(), sources.end()}};
}

void MergeTrees::replace_trees(TableDescriptor& table, RunRange source_runs) const {
  const auto sources_end = table.runs.end() - source_runs.begin;
  (target_kind == TreeKind::kBase ? table.base : *sources_end) = target;
  if (sources.empty()) table.runs.erase(table.runs.end() - source_runs.end, sources_end);
}

bool MergeStep::load_inputs(const MergeTrees& trees) {
  while (rows_.empty()) {
    if (!choose_key_range(trees) || !collect_rows(trees.sources)) return false;
    if (!rows_.empty()) break;
    // Its leaves had only rows that are merged already.
    FSTORE_CHECK(end_key_);
    progress_.next_key = *end_key_;
  }
  const MergeInputs inputs = load_merge_inputs(trees.target, trees.target_kind, rows_, max_bytes_, layout_, loader_);
  if (inputs.row_count < rows_.size()) end_key_ = rows_[inputs.row_count].key;
  rows_.resize(inputs.row_count);
  target_bytes_ = inputs.byte_count;
  source_pages_.clear();
  const bool has_source_pages = end_key_ || collect_source_pages(trees.sources);
  return inputs.is_complete && has_source_pages;
}

bool MergeStep::choose_key_range(const MergeTrees& trees) {
  const auto source_bytes = static_cast<double>(count_run_bytes(trees.sources));
  const double share = source_bytes / (source_bytes + static_cast<double>(trees.target.byte_count));
  const auto max_leaf_bytes =
      static_cast<size_t>(std::clamp(share, kMinSourceShare, kMaxSourceShare) * static_cast<double>(max_bytes_));
  // The first keys and the lengths of each source's next subtrees: leaves up to the limit, and one more subtree.
  std::vector<std::pair<std::string_view, size_t>> subtrees;
  bool is_complete = true;
  for (const Tree& source : trees.sources) {
    size_t byte_count = 0;
    bool is_at_end = false;
    walk_tree({source.root, progress_.next_key}, [&](const TreeNode& node) {
      if (is_at_end) return PageView();
      const size_t length = node.subtree.page.get_plain_length();
      is_at_end = byte_count > max_leaf_bytes;
      if (is_at_end || node.is_leaf()) {
        subtrees.emplace_back(node.lower_key, length);
        byte_count += length;
        return PageView();
      }
      const PageView page = loader_.find_page(node.subtree.page);
      if (!page) {
        is_complete = false;
        byte_count += node.subtree.level == 1 ? length / kChildEntryBytes * layout_.page_bytes : max_bytes_;
      }
      return page;
    });
  }
  if (!is_complete) return false;
  std::ranges::sort(subtrees);
  end_key_.reset();
  size_t byte_count = 0;
  for (const auto& [first_key, length] : subtrees) {
    if (byte_count > max_leaf_bytes && first_key > progress_.next_key) {
      end_key_ = first_key;
      break;
    }
    byte_count += length;
  }
  return true;
}

bool MergeStep::collect_rows(std::span<const Tree> sources) {
  bool is_complete = true;
  source_bytes_ = 0;
  std::vector<Row> merged_rows;
  for (const Tree& source : sources) {
    const TreeNode range{source.root, progress_.next_key, end_key_};
    std::vector<Row> rows;
    walk_tree(range, [&](const TreeNode& node) {
      const PageView page = loader_.find_page(node.subtree.page);
      source_bytes_ += node.subtree.page.get_plain_length();
      if (!page) is_complete = false;
      if (is_complete && node.is_leaf()) page.append_rows(rows);
      return page;
    });
    if (!is_complete) continue;
    merged_rows = merge_rows(merged_rows, range.select_rows(rows));
  }
  if (!is_complete) return false;
  rows_ = std::move(merged_rows);
  row_sources_.assign(sources.begin(), sources.end());
  return true;
}

// Only interior pages are read: a reference to a leaf is enough to release it.
bool MergeStep::collect_source_pages(std::span<const Tree> sources) {
  bool is_complete = true;
  for (const Tree& source : sources) {
    walk_tree({source.root}, [&](const TreeNode& node) {
      source_pages_.push_back(node.subtree.page);
      if (node.is_leaf()) return PageView();
      const PageView page = loader_.find_page(node.subtree.page);
      if (!page) is_complete = false;
      return page;
    });
  }
  return is_complete;
}

void MergeStep::write_pages(MergeTrees& trees, PageSink& sink) {
  trees.target = merge_into_tree(trees.target, trees.target_kind, rows_, layout_, loader_, sink);
  if (end_key_) {
    double byte_count = 0;
    for (const Tree& source : row_sources_) {
      byte_count += count_range_bytes({source.root, progress_.next_key, end_key_}, 0, loader_);
    }
    progress_ = {*end_key_, progress_.byte_count + static_cast<uint64_t>(byte_count)};
  } else {
    for (const PageReference& reference : source_pages_) sink.release_page(reference);
    trees.sources.clear();
    progress_ = {};
  }
}

}  // namespace fstore
