#include "engine/table/table_update.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "engine/table/tree_walker.h"

namespace fstore {
namespace {

// Runs hold at most this fraction of the base, which bounds the space taken by overwritten and deleted rows.
constexpr uint64_t kBaseDivisor = 4;
// Of the runs that one update rewrites. Only a table that cannot merge, or a burst, exceeds it, and then gets more
// runs.
constexpr uint64_t kMaxAbsorbedBytes = 64 * kMiB;

// Between a half and one and a half times the layout's threshold. Tables that receive rows at equal rates, as after an
// import, would otherwise all merge within a few checkpoints.
uint64_t compute_merge_threshold_bytes(const Tree& base, const TableLayout& layout) {
  const uint64_t mean_bytes = layout.merge_threshold_bytes;
  return std::min(mean_bytes / 2 + base.root.page.key.checksum % (mean_bytes + 1), base.byte_count / kBaseDivisor);
}

// Estimates the bytes of the base that a scan reads in vain below `row_count` newer rows. A deletion is small, but
// hides as much as any other row. Scans skip the largest rows without reading them, so a row counts as at most a page.
uint64_t estimate_hidden_bytes(const Tree& base, const TableLayout& layout, uint64_t row_count) {
  if (layout.format < StoredFormat::k2) return 0;
  return row_count * std::min<uint64_t>(base.get_mean_row_bytes(), layout.page_bytes);
}

// A run is absorbed unless it exceeds this multiple of the newer ones. The newest is rewritten at every checkpoint once
// the table has all its runs, so the ratio grows with a run's position. See journal/write-amplification.md.
uint64_t compute_size_ratio(size_t older_run_count, const TableLayout& layout) {
  return layout.format < StoredFormat::k3 ? 1 : std::max<uint64_t>(older_run_count, 1);
}

bool is_delta_large(const TableDescriptor& table, const TableLayout& layout, uint64_t new_bytes,
                    uint64_t new_row_count) {
  uint64_t row_count = new_row_count;
  for (const Tree& run : table.runs) row_count += run.row_count;
  const uint64_t byte_count =
      std::max(new_bytes + count_run_bytes(table), estimate_hidden_bytes(table.base, layout, row_count));
  return byte_count >= compute_merge_threshold_bytes(table.base, layout) ||
         row_count >= table.base.row_count / kBaseDivisor;
}

// The newest of `runs` that fit into kMaxAbsorbedBytes of memory.
size_t count_absorbable_runs(std::span<const Tree> runs) {
  uint64_t byte_count = 0;
  for (size_t index = 0; index < runs.size(); ++index) {
    byte_count += runs[index].byte_count + runs[index].row_count * sizeof(Row);
    if (byte_count > kMaxAbsorbedBytes) return index;
  }
  return runs.size();
}

}  // namespace

uint64_t count_run_bytes(const TableDescriptor& table) {
  uint64_t byte_count = 0;
  for (const Tree& run : table.runs) byte_count += run.byte_count;
  return byte_count;
}

bool is_merge_overdue(const TableDescriptor& table, const TableLayout& layout) {
  return !table.runs.empty() && is_delta_large(table, layout, 0, 0);
}

TableUpdate::TableUpdate(TableDescriptor table, std::vector<Row> rows, const TableLayout& layout, PageLoader& loader,
                         Scope scope)
    : table_(std::move(table)), rows_(std::move(rows)), layout_(layout), loader_(loader) {
  choose_inputs(scope);
}

void TableUpdate::choose_inputs(Scope scope) {
  for (const Row& row : rows_) new_row_bytes_ += get_stored_size(row);
  merges_into_base_ = scope == Scope::kRunsAndBase && is_delta_large(table_, layout_, new_row_bytes_, rows_.size());
  if (merges_into_base_) {
    absorbed_run_count_ = table_.runs.size();
    return;
  }
  // Each remaining run is larger than all newer ones together, so sizes grow geometrically.
  const size_t absorbable_run_count =
      count_absorbable_runs({table_.runs.data(), table_.runs.size() - (is_merge_overdue(table_, layout_) ? 1 : 0)});
  const size_t run_count = std::min(table_.runs.size(), absorbable_run_count + 1);  // The others count as one.
  uint64_t newer_bytes = new_row_bytes_;
  for (size_t index = 0; index < absorbable_run_count; ++index) {
    const bool has_too_many_runs = run_count - index >= layout_.max_run_count;
    if (has_too_many_runs ||
        table_.runs[index].byte_count <= newer_bytes * compute_size_ratio(run_count - index - 1, layout_)) {
      absorbed_run_count_ = index + 1;
    }
    newer_bytes += table_.runs[index].byte_count;
  }
}

bool TableUpdate::load_inputs(size_t max_base_bytes) {
  if (!has_loaded_runs_ && !load_runs()) return false;
  if (!merges_into_base_) return true;
  const MergeInputs inputs = load_merge_inputs(table_.base, rows_, max_base_bytes, layout_, loader_);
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
  if (merges_into_base_) return {merge_into_base(table_.base, rows_, layout_, loader_, sink)};
  table_.runs.erase(table_.runs.begin(), table_.runs.begin() + static_cast<ptrdiff_t>(absorbed_run_count_));
  table_.runs.insert(table_.runs.begin(), write_run(rows_, layout_, sink));
  return std::move(table_);
}

}  // namespace fstore
