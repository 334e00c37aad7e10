#include "table/table_update.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "table/tree_writer.h"

namespace fstore {
namespace {

// Runs hold at most this fraction of the base, which bounds the space taken by overwritten and deleted rows.
constexpr uint64_t kBaseDivisor = 4;

}  // namespace

TableUpdate::TableUpdate(TableDescriptor table, std::vector<Row> rows, const TableLayout& layout, PageLoader& loader,
                         Scope scope)
    : table_(std::move(table)), rows_(std::move(rows)), layout_(layout), loader_(loader) {
  choose_inputs(scope);
}

void TableUpdate::choose_inputs(Scope scope) {
  uint64_t new_bytes = 0;
  for (const Row& row : rows_) new_bytes += get_stored_size(row);
  uint64_t delta_bytes = new_bytes;
  uint64_t delta_rows = rows_.size();
  for (const Tree& run : table_.runs) {
    delta_bytes += run.byte_count;
    delta_rows += run.row_count;
  }
  const bool is_delta_large =
      delta_bytes >= std::min<uint64_t>(layout_.merge_threshold_bytes, table_.base.byte_count / kBaseDivisor) ||
      delta_rows >= table_.base.row_count / kBaseDivisor;
  merges_into_base_ = is_delta_large && scope == Scope::kRunsAndBase;
  if (merges_into_base_) {
    absorbed_run_count_ = table_.runs.size();
    return;
  }
  // Each remaining run is larger than all newer ones together, so sizes grow geometrically.
  for (size_t index = 0; index < table_.runs.size(); ++index) {
    const bool has_too_many_runs = table_.runs.size() - index >= layout_.max_run_count;
    if (has_too_many_runs || table_.runs[index].byte_count <= new_bytes) absorbed_run_count_ = index + 1;
    new_bytes += table_.runs[index].byte_count;
  }
}

bool TableUpdate::load_inputs() {
  if (!has_loaded_runs_ && !load_runs()) return false;
  return !merges_into_base_ || table_.base.is_empty() || load_touched_pages(table_.base.root.page, rows_);
}

bool TableUpdate::load_runs() {
  run_pages_.clear();
  std::vector<std::vector<Row>> runs(absorbed_run_count_);
  bool is_complete = true;
  for (size_t index = 0; index < runs.size(); ++index)
    is_complete &= collect_run(table_.runs[index].root.page, runs[index]);
  if (!is_complete) return false;
  for (const std::vector<Row>& run : runs) rows_ = merge_rows(rows_, run);
  has_loaded_runs_ = true;
  return true;
}

bool TableUpdate::collect_run(const PageReference& reference, std::vector<Row>& rows) {
  const PageView page = loader_.find_page(reference);
  if (!page) return false;
  run_pages_.push_back(reference);
  if (page.is_leaf()) {
    page.append_rows(rows);
    return true;
  }
  bool is_complete = true;
  for (size_t index = 0; index < page.get_entry_count(); ++index)
    is_complete &= collect_run(page.get_child(index), rows);
  return is_complete;
}

bool TableUpdate::load_touched_pages(const PageReference& reference, std::span<const Row> rows) {
  const PageView page = loader_.find_page(reference);
  if (!page) return false;
  bool is_complete = true;
  while (!page.is_leaf() && !rows.empty()) {
    const size_t index = page.find_child_index(rows.front().key);
    is_complete &= load_touched_pages(page.get_child(index), take_child_rows(page, index, rows));
  }
  return is_complete;
}

TableDescriptor TableUpdate::write_pages(PageSink& sink) {
  for (const PageReference& reference : run_pages_) sink.release_page(reference);
  table_.runs.erase(table_.runs.begin(), table_.runs.begin() + static_cast<ptrdiff_t>(absorbed_run_count_));
  if (merges_into_base_) {
    table_.base = merge_into_base(table_.base, rows_, layout_.page_bytes, loader_, sink);
  } else {
    table_.runs.insert(table_.runs.begin(), write_run(rows_, layout_.page_bytes, sink));
  }
  return std::move(table_);
}

}  // namespace fstore
