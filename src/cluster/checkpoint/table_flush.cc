#include "cluster/checkpoint/table_flush.h"

#include <algorithm>

#include "engine/core/snapshot.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// Reading this multiple of the merged bytes is in proportion, since runs merge at a quarter of a small base.
constexpr size_t kProportionalInputFactor = 4;

}  // namespace

TableFlush::TableFlush(std::shared_ptr<FlushInputs> inputs, TableId table, TableDescriptor descriptor,
                       size_t reserved_run_count, PageFetcher& fetcher, StagedPages pages)
    : inputs_(std::move(inputs)),
      table_(table),
      descriptor_(std::move(descriptor)),
      reserved_run_count_(reserved_run_count),
      fetcher_(fetcher),
      loader_(fetcher, PageLoader::Mode::kBackground),
      pages_(std::move(pages)) {
  // The next checkpoints read short-lived pages again to merge them.
  pages_.enable_caching(fetcher.get_cache(), PageCache::Admission::kProtected);
}

bool TableFlush::try_stage_pages() {
  bool is_merged = false;
  if (rows_.empty()) {
    rows_ = collect_table_rows(inputs_->memtables, table_);
    if (rows_.empty()) return true;
    is_merged = try_merge_rows();
  }
  if (!is_merged) {
    if (!update_) {
      update_.emplace(descriptor_, rows_, inputs_->layout, loader_, TableUpdate::Scope::kRunsOnly, reserved_run_count_);
    }
    if (!update_->load_inputs()) return false;
    kept_run_count_ = update_->get_kept_run_count();
    descriptor_ = update_->write_pages(pages_);
  }
  update_.reset();
  loader_.release_pages();
  pages_.finish_pages();
  return true;
}

bool TableFlush::try_merge_rows() {
  const TableLayout& layout = inputs_->layout;
  PageLoader loader(fetcher_, PageLoader::Mode::kBackground);
  TableUpdate update(descriptor_, rows_, layout, loader, TableUpdate::Scope::kRunsAndBase, reserved_run_count_);
  if (!update.merges_into_base()) return false;
  const size_t run_bytes = count_run_bytes(descriptor_);
  const size_t proportional_bytes = kProportionalInputFactor * (update.get_new_row_bytes() + run_bytes);
  const auto budget_bytes = static_cast<size_t>(std::max<int64_t>(inputs_->merge_budget_bytes, 0));
  // Large runs are not read again in every checkpoint.
  const bool has_large_runs =
      run_bytes > kProportionalInputFactor * (update.get_new_row_bytes() + layout.merge_threshold_bytes);
  const size_t late_bytes = kProportionalInputFactor * update.get_new_row_bytes();
  const size_t max_bytes = defers_merge_ ? late_bytes : proportional_bytes + budget_bytes;
  if (has_large_runs || (defers_merge_ && run_bytes > late_bytes) ||
      !update.load_inputs(std::min(max_bytes, inputs_->max_merge_bytes))) {
    record_rare_branch("merge deferred");
    return false;
  }
  inputs_->merge_budget_bytes -=
      static_cast<int64_t>(std::max(update.get_base_input_bytes(), proportional_bytes) - proportional_bytes);
  inputs_->merge_input_bytes += update.get_base_input_bytes() + run_bytes;
  descriptor_ = update.write_pages(pages_);
  return true;
}

void TableFlush::reserve_next_run() {
  reserved_run_count_ = update_->get_kept_run_count() + 1;  // NOLINT(bugprone-unchecked-optional-access): it has run.
  update_.reset();
}

TableDescriptor TableFlush::install_pages(PackSink& sink) {
  pages_.install_pages(sink);
  pages_.resolve_root(descriptor_.runs.empty() ? descriptor_.base : descriptor_.runs.front());
  return std::move(descriptor_);
}

}  // namespace fstore
