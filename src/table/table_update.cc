#include "table/table_update.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace fstore {
namespace {

// Runs hold at most this fraction of the base, which bounds the space taken by overwritten and deleted rows.
constexpr uint64_t kBaseDivisor = 4;

// Between a half and one and a half times the layout's threshold. Tables that receive rows at equal rates, as after an
// import, would otherwise all merge within a few checkpoints.
uint64_t compute_merge_threshold_bytes(const Tree& base, const TableLayout& layout) {
  const uint64_t mean_bytes = layout.merge_threshold_bytes;
  return std::min(mean_bytes / 2 + base.root.page.key.checksum % (mean_bytes + 1), base.byte_count / kBaseDivisor);
}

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
  const bool is_delta_large = delta_bytes >= compute_merge_threshold_bytes(table_.base, layout_) ||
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

bool TableUpdate::load_inputs(size_t window_bytes) {
  if (!has_loaded_runs_ && !load_runs()) return false;
  return !merge_ || merge_->load_window(window_bytes);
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
  if (!merges_into_base_) return true;
  for (const PageReference& reference : run_pages_) run_pins_.push_back(loader_.get_pinned_page(reference.key));
  merge_.emplace(table_.base, rows_, layout_.page_bytes, loader_);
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

std::optional<TableDescriptor> TableUpdate::write_window(PageSink& sink) {
  for (const PageReference& reference : std::exchange(run_pages_, {})) sink.release_page(reference);
  if (merge_) {
    const std::optional<Tree> base = merge_->write_window(sink);
    return base ? std::optional(TableDescriptor{*base}) : std::nullopt;
  }
  table_.runs.erase(table_.runs.begin(), table_.runs.begin() + static_cast<ptrdiff_t>(absorbed_run_count_));
  table_.runs.insert(table_.runs.begin(), write_run(rows_, layout_.page_bytes, sink));
  return std::move(table_);
}

TableDescriptor TableUpdate::write_pages(PageSink& sink) {
  std::optional<TableDescriptor> table = write_window(sink);
  FSTORE_CHECK(table);
  return std::move(*table);
}

}  // namespace fstore
