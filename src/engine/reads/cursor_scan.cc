#include "engine/reads/cursor_scan.h"

namespace fstore {
namespace {

// A step of a PatternMatch takes as long as copying this many bytes.
constexpr size_t kMatchStepBytes = 4;

}  // namespace

uint64_t ScanCursors::compute_cursor(TableId table, std::string_view key) {
  constexpr uint64_t kMaxCursor = (uint64_t{1} << 53) - 1;
  constexpr uint64_t kTableMultiplier = 0x9e3779b97f4a7c15;
  return 1 + (compute_hash(key) + table * kTableMultiplier) % kMaxCursor;
}

uint64_t ScanCursors::add_key(TableId table, std::string_view key) {
  const uint64_t cursor = compute_cursor(table, key);
  const MutexLock lock(mutex_);
  const auto index = static_cast<uint16_t>(cursor % keys_.size());
  keys_[index] = key;
  recent_indexes_[table % recent_indexes_.size()] = index;
  return cursor;
}

std::string ScanCursors::get_recent_key(TableId table) {
  const MutexLock lock(mutex_);
  return keys_[recent_indexes_[table % recent_indexes_.size()]];
}

std::optional<std::string> ScanCursors::find_key(TableId table, uint64_t cursor) {
  const MutexLock lock(mutex_);
  const std::string& key = keys_[cursor % keys_.size()];
  return compute_cursor(table, key) == cursor ? std::optional(key) : std::nullopt;
}

CursorScan::CursorScan(const ReadRequest& request, TableId table) : table_(table), remaining_count_(request.limit) {
  range_.intersect_with_prefix(get_literal_prefix(request.pattern));
  const std::optional<std::string> key = request.cursor != 0 ? request.cursors->find_key(table, request.cursor) : "";
  // An iteration that alternates between nodes is only a few steps past this node's last cursor.
  is_searching_ = has_skipped_keys_ = !key;
  start_scan(key ? *key : request.cursors->get_recent_key(table));
}

void CursorScan::start_scan(std::string_view first_key) {
  KeyRange range = range_;
  if (first_key > range.lower) range.lower = first_key;
  // The key after the last examined one gives the next cursor.
  const size_t limit = is_searching_ || remaining_count_ == SIZE_MAX ? SIZE_MAX : remaining_count_ + 1;
  scan_.emplace(table_, std::move(range), Direction::kForward, limit, /*needs_values=*/false);
  if (is_searching_) scan_->include_absent_rows();
}

TableScan::Progress CursorScan::run_slice(const ReadRequest& request, const Snapshot& snapshot, const TableTrees& trees,
                                          PageLoader& loader, size_t budget_bytes, KeyVisitor visit) {
  std::optional<std::string> restart_key;
  const size_t max_step_count = budget_bytes / kMatchStepBytes;
  size_t remaining_step_count = max_step_count;
  // Returns false if the next slice has to start with `key`.
  const auto try_match_key = [&](std::string_view key) {
    const std::optional<bool> is_match = match_.continue_match(request.pattern, key, remaining_step_count);
    if (!is_match) return false;
    match_ = {};
    return !*is_match || visit(key);
  };
  const auto examine_key = [&](std::string_view key, std::string_view /*value*/) {
    if (restart_key) return;
    ++visited_count_;
    if (is_searching_) {
      if (ScanCursors::compute_cursor(table_, key) == request.cursor) restart_key = key;
    } else if (remaining_count_ == 0) {
      next_cursor_ = request.cursors->add_key(table_, key);
    } else if (!try_match_key(key)) {
      restart_key = key;
    } else if (remaining_count_ != SIZE_MAX) {
      --remaining_count_;
    }
  };
  scan_->set_read_ahead_bytes(read_ahead_bytes_);
  const TableScan::Progress progress = scan_->run_slice(snapshot, trees, loader, budget_bytes, examine_key);
  match_work_bytes_ = (max_step_count - remaining_step_count) * kMatchStepBytes;
  if (!restart_key && (!is_searching_ || progress != TableScan::Progress::kFinished)) return progress;
  if (!is_searching_) min_deadline_ms_ = get_min_deadline_ms();
  is_searching_ = !restart_key && std::exchange(has_skipped_keys_, false);
  start_scan(restart_key.value_or(""));
  return TableScan::Progress::kBudgetExhausted;
}

}  // namespace fstore
