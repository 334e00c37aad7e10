#include "engine/reads/read_execution.h"

#include <algorithm>
#include <utility>

#include "engine/reads/row_batch.h"

namespace fstore {
namespace {

// Work is measured in bytes copied.
constexpr size_t kSliceBytes = 128 * kKiB;
constexpr size_t kLookupCostBytes = kKiB;
constexpr size_t kSeekCostBytes = 4 * kKiB;
constexpr size_t kNamesPerSlice = 512;
constexpr size_t kMaxFetchBytes = 8 * kMiB;
// With one more slice, this stays within a node's initial limit on store requests.
constexpr size_t kMaxPostponedPageCount = 384;
constexpr size_t kMaxProbedRowCount = 4096;
constexpr ValueLookup kMissingRow;

int64_t measure_row(ReadRequest::RowResult result, const ValueLookup& lookup, uint64_t time_ms) {
  using enum ReadRequest::RowResult;
  if (!lookup.value) return result == kTimeToLive ? -2 : 0;
  if (result != kTimeToLive) return result == kLength ? std::ssize(*lookup.value) : 1;
  return lookup.deadline_ms == kNoDeadlineMs
             ? -1
             : static_cast<int64_t>(lookup.deadline_ms - std::min(lookup.deadline_ms, time_ms));
}

// Returns null if the row's table is missing and required.
const ValueLookup* find_result(const ReadRequest& request, const RowBatch& batch, size_t batch_index) {
  const ValueLookup* result = batch.get_result(batch_index);
  return result == nullptr && request.is_table_optional ? &kMissingRow : result;
}

}  // namespace

uint64_t ReadExecution::get_min_deadline_ms() const {
  if (cursor_scan_) return cursor_scan_->get_min_deadline_ms();
  return std::min(min_deadline_ms_, scan_ ? scan_->get_min_deadline_ms() : kNoDeadlineMs);
}

ReadExecution::Progress ReadExecution::run_slice(ElementVisitor visit, ResultAllocator allocate,
                                                 const PartVisitor* visit_part) {
  capacity_bytes_ = slice_bytes_ = 0;
  if (!request_->rows.empty()) return get_rows(visit, allocate, visit_part);
  const size_t start_bytes = result_bytes_;
  const Progress progress = request_->type == ReadRequest::Type::kScan         ? scan_rows(visit, allocate)
                            : request_->type == ReadRequest::Type::kListTables ? list_tables(visit, allocate)
                                                                               : Progress::kFinished;
  slice_bytes_ = progress == Progress::kBudgetExhausted ? kSliceBytes : kSeekCostBytes + result_bytes_ - start_bytes;
  if (cursor_scan_) slice_bytes_ += cursor_scan_->get_match_work_bytes();
  return progress;
}

void ReadExecution::continue_lookup(TableId table) {
  probed_row_count_ = 1;
  probed_rows_.add_missing_row(0, table, loader_->get_missing_pages().front().key);
}

ReadExecution::Progress ReadExecution::get_rows(ElementVisitor visit, ResultAllocator allocate,
                                                const PartVisitor* visit_part) {
  const size_t row_count = request_->get_row_count();
  bool is_missing_page = !postponed_pages_.empty();
  if (element_count_ >= probed_row_count_ && !is_missing_page) {
    release_visited_pages();
    probed_rows_.clear();
  }
  // After a miss the remaining rows of the slice are only probed, so that all their pages are fetched together.
  // A slice after a fetch ends where the probing did, which bounds the pinned pages.
  size_t end_index = element_count_ < probed_row_count_ ? probed_row_count_ : row_count;
  size_t index = is_missing_page ? next_probe_index_ : element_count_;
  while (index < end_index && slice_bytes_ < kSliceBytes) {
    RowBatch batch;
    const size_t batch_end = std::min(end_index, index + batch_size_);
    const size_t earlier_missing_count = loader_->get_missing_pages().size();
    const KnownRows known_rows = look_up_rows(index, batch_end, batch);
    if (loader_->has_missing_pages() && loader_->get_missing_bytes() > kMaxFetchBytes) {
      end_index = batch_end;
      // The rows are large. Repeating the slice one row at a time lets it stop at the limit.
      if (std::exchange(batch_size_, 1) > 1) {
        loader_->forget_missing_pages();
        return Progress::kBudgetExhausted;
      }
    }
    size_t next_batch_index = 0;
    for (size_t offset = 0; offset < known_rows.size() && slice_bytes_ < kSliceBytes; ++offset, ++index) {
      const std::optional<ValueLookup>& known_row = known_rows[offset];
      const size_t batch_index = known_row ? 0 : next_batch_index++;
      const ValueLookup* lookup = known_row ? &*known_row : find_result(*request_, batch, batch_index);
      if (lookup == nullptr) {
        missing_table_ = request_->get_table(index);
        return Progress::kNoTable;
      }
      slice_bytes_ += kLookupCostBytes;
      is_missing_page = is_missing_page || lookup->is_missing_page;
      if (is_missing_page && !known_row) {
        probed_rows_.add_row(index, batch, batch_index, loader_->get_missing_pages().subspan(earlier_missing_count));
      }
      if (is_missing_page) continue;
      if (const Progress progress = visit_value(*lookup, visit, allocate, visit_part);
          progress != Progress::kFinished) {
        loader_->forget_missing_pages();
        return progress;
      }
    }
  }
  if (!is_missing_page) {
    loader_->forget_missing_pages();  // Of rows that the slice has not reached.
    return index == row_count ? Progress::kFinished : Progress::kBudgetExhausted;
  }
  return finish_probing(index, end_index);
}

ReadExecution::Progress ReadExecution::finish_probing(size_t next_index, size_t end_index) {
  if (next_index < end_index && try_postpone_fetch(next_index)) return Progress::kBudgetExhausted;
  for (const PageReference& reference : std::exchange(postponed_pages_, {})) loader_->note_missing_page(reference);
  probed_row_count_ = std::max(probed_row_count_, next_index);
  if (loader_->get_pinned_bytes() > kMaxFetchBytes) release_visited_pages();
  return Progress::kMissingPages;
}

bool ReadExecution::try_postpone_fetch(size_t next_index) {
  const std::span<const PageReference> pages = loader_->get_missing_pages();
  size_t byte_count = loader_->get_missing_bytes();
  for (const PageReference& reference : postponed_pages_) byte_count += reference.get_plain_length();
  if (byte_count >= read_ahead_bytes_ || postponed_pages_.size() + pages.size() > kMaxPostponedPageCount ||
      next_index - element_count_ >= kMaxProbedRowCount ||
      (postponed_pages_.empty() && !loader_->needs_store(pages.front()))) {
    return false;
  }
  postponed_pages_.insert(postponed_pages_.end(), pages.begin(), pages.end());
  loader_->forget_missing_pages();
  next_probe_index_ = next_index;
  return true;
}

ReadExecution::KnownRows ReadExecution::look_up_rows(size_t begin_index, size_t end_index, RowBatch& batch) {
  const bool needs_values =
      request_->row_result == ReadRequest::RowResult::kValue || request_->row_result == ReadRequest::RowResult::kLength;
  KnownRows known_rows;
  for (size_t index = begin_index; index < end_index; ++index) {
    const std::string_view key = request_->get_key(index);
    if (!known_rows.emplace_back(probed_rows_.find_row(index, key, *snapshot_, *loader_))) {
      batch.add_row(request_->get_table(index), key, needs_values);
    }
  }
  if (batch.get_row_count() > 0) batch.look_up_rows(*snapshot_, tables_, *loader_);
  return known_rows;
}

ReadExecution::Progress ReadExecution::visit_value(const ValueLookup& lookup, ElementVisitor visit,
                                                   ResultAllocator allocate, const PartVisitor* visit_part) {
  const std::optional<std::string_view>& value = lookup.value;
  const std::string_view bytes = value.value_or("");
  min_deadline_ms_ = std::min(min_deadline_ms_, lookup.deadline_ms);
  if (!value && element_count_ < absent_rows_.size()) absent_rows_[element_count_] = true;
  if (request_->row_result != ReadRequest::RowResult::kValue) {
    number_ += measure_row(request_->row_result, lookup, snapshot_->log_time_ms);
    ++element_count_;
    return Progress::kFinished;
  }
  if (part_offset_ == 0 && !try_extend_result(bytes.size() + kElementOverheadBytes, allocate))
    return Progress::kResultFull;
  if (bytes.size() <= kMaxWholeValueBytes || visit_part == nullptr) {
    visit(value);
    slice_bytes_ += bytes.size();
  } else if (!visit_next_part(bytes, *visit_part)) {
    return Progress::kBudgetExhausted;
  }
  if (!request_->value_sizes.empty()) request_->value_sizes[element_count_] = static_cast<uint32_t>(bytes.size());
  ++element_count_;
  return Progress::kFinished;
}

// Only after progress, so that a row that needs several rounds of fetches keeps its pages.
void ReadExecution::release_visited_pages() {
  if (std::exchange(released_row_count_, element_count_) < element_count_) loader_->release_pages();
}

bool ReadExecution::visit_next_part(std::string_view value, PartVisitor visit_part) {
  const size_t byte_count = std::min(kSliceBytes - 2 * kElementOverheadBytes, value.size() - part_offset_);
  visit_part(value, part_offset_, byte_count);
  slice_bytes_ += byte_count;
  part_offset_ = (part_offset_ + byte_count) % value.size();
  return part_offset_ == 0;
}

ReadExecution::Progress ReadExecution::scan_rows(ElementVisitor visit, ResultAllocator allocate) {
  const bool needs_values = request_->scan_result == ReadRequest::ScanResult::kRows;
  const size_t elements_per_row = needs_values ? 2 : 1;
  ResolvedTable table;
  tables_.find_tables(*snapshot_, {&request_->table, 1}, &table);
  if (table.id == kNoTable) {
    missing_table_ = request_->table;
    return request_->is_table_optional ? Progress::kFinished : Progress::kNoTable;
  }
  if (request_->scan_result == ReadRequest::ScanResult::kMatchingKeys)
    return scan_matching_keys(table, visit, allocate);
  if (!scan_) scan_.emplace(table.id, request_->get_key_range(), request_->direction, request_->limit, needs_values);
  scan_->set_read_ahead_bytes(read_ahead_bytes_);
  std::optional<std::string> refused_key;
  const auto progress = scan_->run_slice(*snapshot_, table.trees, *loader_, kSliceBytes, [&](auto key, auto value) {
    if (refused_key) return;
    const size_t byte_count = key.size() + (needs_values ? value.size() : 0) + elements_per_row * kElementOverheadBytes;
    if (!request_->is_count() && !try_extend_result(byte_count, allocate)) {
      refused_key = key;
      return;
    }
    if (!request_->is_count()) visit(key);
    if (needs_values) visit(value);
    element_count_ += elements_per_row;
  });
  if (refused_key) {
    min_deadline_ms_ = get_min_deadline_ms();
    KeyRange range = request_->get_key_range();
    if (request_->direction == Direction::kForward) {
      range.lower = *refused_key;
    } else {
      range.upper = *refused_key + '\0';
    }
    scan_.emplace(table.id, std::move(range), request_->direction, request_->limit - element_count_ / elements_per_row,
                  needs_values);
    loader_->forget_missing_pages();
    return Progress::kResultFull;
  }
  if (progress == TableScan::Progress::kMissingPages) return Progress::kMissingPages;
  loader_->forget_missing_pages();
  return progress == TableScan::Progress::kFinished ? Progress::kFinished : Progress::kBudgetExhausted;
}

ReadExecution::Progress ReadExecution::scan_matching_keys(const ResolvedTable& table, ElementVisitor visit,
                                                          ResultAllocator allocate) {
  if (!cursor_scan_) cursor_scan_ = std::make_unique<CursorScan>(*request_, table.id);
  cursor_scan_->set_read_ahead_bytes(read_ahead_bytes_);
  bool is_result_full = false;
  const auto progress =
      cursor_scan_->run_slice(*request_, *snapshot_, table.trees, *loader_, kSliceBytes, [&](auto key) {
        is_result_full = !try_extend_result(key.size() + kElementOverheadBytes, allocate);
        if (is_result_full) return false;
        visit(key);
        ++element_count_;
        return true;
      });
  number_ = static_cast<int64_t>(cursor_scan_->get_next_cursor());
  if (progress == TableScan::Progress::kMissingPages) return Progress::kMissingPages;
  loader_->forget_missing_pages();
  if (is_result_full) return Progress::kResultFull;
  return progress == TableScan::Progress::kFinished ? Progress::kFinished : Progress::kBudgetExhausted;
}

ReadExecution::Progress ReadExecution::list_tables(ElementVisitor visit, ResultAllocator allocate) {
  if (!remaining_names_) remaining_names_ = request_->get_key_range();
  const size_t end_count = std::min(request_->limit, element_count_ + kNamesPerSlice);
  if (end_count == element_count_) return Progress::kFinished;
  const size_t max_bytes = result_bytes_ + (end_count - element_count_) * (kMaxTableNameBytes + kElementOverheadBytes);
  if (allocate(max_bytes) < max_bytes) return Progress::kResultFull;
  std::string_view last_name;
  for (const std::string& prefix : request_->visible_prefixes) {
    KeyRange range = *remaining_names_;
    range.intersect_with_prefix(prefix);
    if (element_count_ == end_count || (range.upper && *range.upper <= range.lower)) continue;
    snapshot_->names.visit_names(range, end_count - element_count_, [&](std::string_view name) {
      visit(name);
      last_name = name;
      result_bytes_ += name.size() + kElementOverheadBytes;
      ++element_count_;
    });
  }
  if (element_count_ < end_count || element_count_ == request_->limit) return Progress::kFinished;
  remaining_names_->lower.assign(last_name).push_back('\0');
  return Progress::kBudgetExhausted;
}

bool ReadExecution::try_extend_result(size_t byte_count, ResultAllocator allocate) {
  const size_t required_bytes = result_bytes_ + byte_count;
  if (required_bytes > capacity_bytes_) capacity_bytes_ = allocate(required_bytes);
  if (required_bytes > capacity_bytes_) return false;
  result_bytes_ = required_bytes;
  return true;
}

}  // namespace fstore
