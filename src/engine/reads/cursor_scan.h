// Redis's SCAN, whose cursor is an integer. See journal/scan-cursors.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <string>

#include "engine/core/reads.h"
#include "engine/reads/glob_pattern.h"
#include "engine/reads/read_request.h"
#include "runtime/base/mutex.h"

namespace fstore {

// The keys of the cursors that a node has returned recently. It affects only speed. Thread-safe.
class ScanCursors {
 public:
  // From 1 to 2^53 - 1, which every client's integers hold.
  static uint64_t compute_cursor(TableId table, std::string_view key);

  // Returns its cursor.
  uint64_t add_key(TableId table, std::string_view key);
  std::optional<std::string> find_key(TableId table, uint64_t cursor);
  // The last one that was added for `table`, or any other.
  std::string get_recent_key(TableId table);

 private:
  Mutex mutex_;
  std::array<std::string, 2048> keys_ ABSL_GUARDED_BY(mutex_);          // By the cursor, modulo the size.
  std::array<uint16_t, 256> recent_indexes_ ABSL_GUARDED_BY(mutex_){};  // Into `keys_`, by the table modulo the size.
};

// Examines up to `limit` keys in order, starting at a cursor, and returns those that match the pattern.
//
// A cursor is the hash of the next key to examine. A node that does not remember that key searches for it, also among
// the deleted and expired rows. If a merge has removed it, the iteration starts again, which repeats keys but skips
// none.
class CursorScan {
 public:
  // Returns false to refuse the key, with which the next slice then starts.
  using KeyVisitor = absl::FunctionRef<bool(std::string_view key)>;

  CursorScan(const ReadRequest& request, TableId table);

  // As TableScan::run_slice(). `request` is the constructor's, or a copy.
  TableScan::Progress run_slice(const ReadRequest& request, const Snapshot& snapshot, const TableTrees& trees,
                                PageLoader& loader, size_t budget_bytes, KeyVisitor visit);
  void set_read_ahead_bytes(size_t byte_count) { read_ahead_bytes_ = byte_count; }
  [[nodiscard]] size_t get_progress_counter() const { return visited_count_ + scan_->get_skipped_bytes(); }
  // Of the last slice, in bytes copied. It is at most that slice's budget.
  [[nodiscard]] size_t get_match_work_bytes() const { return match_work_bytes_; }
  // Of the rows that it has examined.
  [[nodiscard]] uint64_t get_min_deadline_ms() const {
    return std::min(min_deadline_ms_, scan_->get_min_deadline_ms());
  }
  // After the last slice. It is 0 if no key is left.
  [[nodiscard]] uint64_t get_next_cursor() const { return next_cursor_; }

 private:
  void start_scan(std::string_view first_key);

  TableId table_;
  KeyRange range_;  // Of the keys that can match.
  size_t remaining_count_;
  bool is_searching_ = false;
  bool has_skipped_keys_ = false;  // The search has begun at a recent key.
  size_t visited_count_ = 0;
  PatternMatch match_;  // Of the next key.
  size_t match_work_bytes_ = 0;
  size_t read_ahead_bytes_ = 0;
  uint64_t next_cursor_ = 0;
  uint64_t min_deadline_ms_ = kNoDeadlineMs;  // Without the rows of `scan_`.
  std::optional<TableScan> scan_;
};

}  // namespace fstore
