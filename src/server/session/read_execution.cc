#include "server/session/read_execution.h"

#include <algorithm>
#include <utility>

#include "server/session/row_batch.h"

namespace fstore {
namespace {

// Work is measured in bytes copied.
constexpr size_t kSliceBytes = 128 * kKiB;
constexpr size_t kLookupCostBytes = kKiB;
constexpr size_t kNamesPerSlice = 512;
constexpr size_t kMaxFetchBytes = 8 * kMiB;

}  // namespace

ReadExecution::Progress ReadExecution::run_slice(ElementVisitor visit) {
  if (request_.command == CommandId::kRowScan) return scan_rows(visit);
  if (request_.command == CommandId::kTableList) return list_tables(visit);
  return get_rows(visit);
}

ReadExecution::Progress ReadExecution::get_rows(ElementVisitor visit) {
  const size_t row_count = request_.rows.size() / 2;
  if (element_count_ > 0 && element_count_ >= probed_row_count_) loader_.release_pages();
  // After a miss the remaining rows of the slice are only probed, so that all their pages are fetched together.
  // A slice after a fetch ends where the probing did, which bounds the pinned pages.
  size_t end_index = element_count_ < probed_row_count_ ? probed_row_count_ : row_count;
  bool is_missing_page = false;
  size_t index = element_count_;
  for (size_t work_bytes = 0; index < end_index && work_bytes < kSliceBytes;) {
    RowBatch batch;
    const size_t batch_end = std::min(end_index, index + batch_size_);
    for (size_t row = index; row < batch_end; ++row) batch.add_row(request_.rows[2 * row], request_.rows[2 * row + 1]);
    batch.look_up_rows(snapshot_, tables_, loader_);
    if (loader_.has_missing_pages() && loader_.get_missing_bytes() > kMaxFetchBytes) {
      end_index = batch_end;
      // The rows are large. Repeating the slice one row at a time lets it stop at the limit.
      if (std::exchange(batch_size_, 1) > 1) {
        loader_.forget_missing_pages();
        return Progress::kBudgetExhausted;
      }
    }
    for (size_t offset = 0; offset < batch.get_row_count() && work_bytes < kSliceBytes; ++offset, ++index) {
      const ValueLookup* lookup = batch.get_result(offset);
      if (lookup == nullptr) {
        missing_table_ = request_.rows[2 * index];
        return Progress::kNoTable;
      }
      work_bytes += kLookupCostBytes;
      is_missing_page = is_missing_page || lookup->is_missing_page;
      if (is_missing_page) continue;
      visit(lookup->value);
      work_bytes += lookup->value.value_or("").size();
      ++element_count_;
    }
  }
  if (!is_missing_page) return index == row_count ? Progress::kFinished : Progress::kBudgetExhausted;
  probed_row_count_ = std::max(probed_row_count_, index);
  return Progress::kMissingPages;
}

ReadExecution::Progress ReadExecution::scan_rows(ElementVisitor visit) {
  if (!scan_) {
    const std::optional<TableId> table = find_table(request_.table);
    if (!table) return Progress::kNoTable;
    scan_.emplace(*table, request_.get_key_range(), request_.direction, request_.limit);
  }
  const auto progress = scan_->run_slice(snapshot_, loader_, kSliceBytes, [&](auto key, auto value) {
    visit(key);
    visit(value);
    element_count_ += 2;
  });
  if (progress == TableScan::Progress::kFinished) return Progress::kFinished;
  return progress == TableScan::Progress::kMissingPages ? Progress::kMissingPages : Progress::kBudgetExhausted;
}

ReadExecution::Progress ReadExecution::list_tables(ElementVisitor visit) {
  if (!remaining_names_) remaining_names_ = request_.get_key_range();
  const size_t end_count = std::min(request_.limit, element_count_ + kNamesPerSlice);
  if (end_count == element_count_ || request_.visible_tables == nullptr) return Progress::kFinished;
  std::string_view last_name;
  for (const std::string& prefix : request_.visible_tables->get_prefixes()) {
    KeyRange range = *remaining_names_;
    range.intersect_with_prefix(prefix);
    if (element_count_ == end_count || (range.upper && *range.upper <= range.lower)) continue;
    snapshot_.names.visit_names(range, end_count - element_count_, [&](std::string_view name) {
      visit(name);
      last_name = name;
      ++element_count_;
    });
  }
  if (element_count_ < end_count || element_count_ == request_.limit) return Progress::kFinished;
  remaining_names_->lower.assign(last_name).push_back('\0');
  return Progress::kBudgetExhausted;
}

std::optional<TableId> ReadExecution::find_table(std::string_view name) {
  const std::optional<TableId> table = snapshot_.names.find_table(name);
  if (!table) missing_table_ = name;
  return table;
}

}  // namespace fstore
