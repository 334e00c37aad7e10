#include "admin/transfer/slice_planner.h"

#include <algorithm>
#include <tuple>

#include "admin/transfer/page_batch.h"
#include "engine/table/tree_walker.h"
#include "engine/table/tree_writer.h"

namespace fstore::transfer {
namespace {

// One batch reads this many bytes of interior pages, but skips at most kMaxLookaheadCount leaves to find them. All
// threads wait for it, so batches are large.
constexpr size_t kExpansionBytes = 4 * kMiB;
constexpr size_t kMaxLookaheadCount = 16384;
constexpr size_t kMaxSliceNodeCount = 2048;
// A row's entries in the vectors of read_slice(), and the syntax of its record.
constexpr size_t kRowOverheadBytes = 128;

// Small rows take several times their pages in memory, since each record repeats the table's name.
size_t estimate_memory_bytes(const CatalogEntry& table, size_t tree_index, const PageReference& leaf) {
  const TableDescriptor& descriptor = table.descriptor;
  const Tree& tree = tree_index < descriptor.runs.size() ? descriptor.runs[tree_index] : descriptor.base;
  const size_t row_count = leaf.get_plain_length() / std::max<uint64_t>(tree.get_mean_row_bytes(), 1);
  return std::max<size_t>(leaf.get_plain_length(), row_count * (kRowOverheadBytes + table.name.size()));
}

}  // namespace

bool SlicePlanner::is_later(const Node& left, const Node& right) {
  return std::tie(left.table_index, left.first_key) > std::tie(right.table_index, right.first_key);
}

void SlicePlanner::push_node(Node node) {
  heap_.push_back(std::move(node));
  std::ranges::push_heap(heap_, is_later);
}

SlicePlanner::Node SlicePlanner::pop_node() {
  std::ranges::pop_heap(heap_, is_later);
  Node node = std::move(heap_.back());
  heap_.pop_back();
  return node;
}

void SlicePlanner::add_tables() {
  for (; next_table_index_ < tables_.size() && heap_.size() < kMaxLookaheadCount; ++next_table_index_) {
    const TableDescriptor& table = tables_[next_table_index_].descriptor;
    for (size_t index = 0; index < table.runs.size(); ++index) {
      push_node({next_table_index_, "", index, table.runs[index].root});
    }
    push_node({next_table_index_, "", table.runs.size(),
               table.base.is_empty() ? std::nullopt : std::optional(table.base.root)});
  }
}

Status SlicePlanner::expand_nodes() {
  std::vector<Node> leaves;
  std::vector<Node> parents;
  std::vector<PageReference> pages;
  for (size_t byte_count = 0; !heap_.empty() && byte_count < kExpansionBytes && leaves.size() < kMaxLookaheadCount;) {
    Node node = pop_node();
    if (node.subtree && node.subtree->level > 0) {
      byte_count += pages.emplace_back(node.subtree->page).get_plain_length();
      parents.push_back(std::move(node));
    } else {
      leaves.push_back(std::move(node));
    }
  }
  for (Node& leaf : leaves) push_node(std::move(leaf));
  const Result<PageBatch> batch = PageBatch::read_pages(source_, pages);
  FSTORE_RETURN_IF_ERROR(batch);
  for (const Node& parent : parents) {
    visit_children({*parent.subtree, parent.first_key}, batch->get_page(parent.subtree->page),
                   [&](const TreeNode& child) {
                     push_node({parent.table_index, std::string(child.lower_key), parent.tree_index, child.subtree});
                   });
  }
  return {};
}

// Ends `range` at the next leaf. The last leaves of the other trees may extend beyond that, so both slices read them.
void SlicePlanner::cut_range(TableRange& range) {
  const Node& next = heap_.front();
  range.keys.upper = next.first_key;
  TableRange rest{range.table, {next.first_key}, decltype(range.leaves)(range.leaves.size())};
  for (size_t index = 0; index < range.leaves.size(); ++index) {
    if (index != next.tree_index && !range.leaves[index].empty()) rest.leaves[index] = {range.leaves[index].back()};
  }
  next_slice_.push_back(std::move(rest));
}

Result<Slice> SlicePlanner::plan_next_slice() {
  Slice slice = std::exchange(next_slice_, {});
  size_t byte_count = 0;
  for (size_t node_count = 0;;) {
    add_tables();
    if (heap_.empty()) return slice;
    if (const std::optional<Subtree>& subtree = heap_.front().subtree; subtree && subtree->level > 0) {
      FSTORE_RETURN_IF_ERROR(expand_nodes());
      continue;
    }
    const CatalogEntry* table = &tables_[heap_.front().table_index];
    const bool continues_table = !slice.empty() && slice.back().table == table;
    if (byte_count >= slice_bytes_ || node_count >= kMaxSliceNodeCount) {
      if (continues_table) cut_range(slice.back());
      return slice;
    }
    if (!continues_table) slice.push_back({table, {}, decltype(TableRange::leaves)(table->descriptor.runs.size() + 1)});
    const Node node = pop_node();
    ++node_count;
    if (!node.subtree) continue;
    slice.back().leaves[node.tree_index].push_back(node.subtree->page);
    byte_count += estimate_memory_bytes(*table, node.tree_index, node.subtree->page);
  }
}

Status read_slice(const TableSource& source, const Slice& slice,
                  absl::FunctionRef<void(const TableRange&, std::span<const Row>)> handle_rows) {
  std::vector<PageReference> pages;
  for (const TableRange& range : slice) {
    for (const auto& leaves : range.leaves) pages.insert(pages.end(), leaves.begin(), leaves.end());
  }
  const Result<PageBatch> batch = PageBatch::read_pages(source, std::move(pages));
  FSTORE_RETURN_IF_ERROR(batch);
  for (const TableRange& range : slice) {
    std::vector<Row> rows;
    for (const auto& leaves : range.leaves) {
      std::vector<Row> older_rows;
      for (const PageReference& leaf : leaves) batch->get_page(leaf).append_rows(older_rows);
      rows = rows.empty() ? std::move(older_rows) : merge_rows(rows, older_rows);
    }
    std::erase_if(rows, [&](const Row& row) {
      return row.is_absent_at(source.get_log_time_ms()) || row.key < range.keys.lower ||
             (range.keys.upper && row.key >= *range.keys.upper);
    });
    handle_rows(range, rows);
  }
  return {};
}

}  // namespace fstore::transfer
