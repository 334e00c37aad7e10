// Reads against one snapshot. They never block: when a page is not in memory they note it in the loader and return,
// and the caller repeats the call after PageLoader::fetch_missing_pages(). Returned views are valid while both the
// snapshot and the loader's views are.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>

#include "cache/fetch/page_loader.h"
#include "engine/core/snapshot.h"
#include "engine/table/row_cursor.h"
#include "engine/table/tree_reader.h"

namespace fstore {

struct ValueLookup {
  bool is_missing_page = false;           // If true, `value` is meaningless.
  uint16_t missing_page_count = 0;        // The loader has noted these in the order of the queries.
  std::optional<std::string_view> value;  // Absent for a row that has expired at the snapshot's log time.
  uint64_t deadline_ms = kNoDeadlineMs;   // Of a row that has a value.
};

struct ResolvedTable {
  TableId id = kNoTable;
  TableTrees trees;
};

// For up to kMaxBatchSize names. A table that does not exist has the id kNoTable. The others count as read.
void resolve_tables(const Snapshot& snapshot, std::span<const std::string_view> names, ResolvedTable* tables);

struct RowQuery {
  ResolvedTable table;
  HashedKey key;
  ValueLookup result;
  bool needs_value = true;  // Otherwise the result may have an empty one, which saves the fetch of a large leaf.
};

// For up to kMaxBatchSize queries. A batch is much faster than its queries one by one.
void get_row_values(const Snapshot& snapshot, std::span<RowQuery> queries, PageLoader& loader);

ValueLookup get_row_value(const Snapshot& snapshot, TableId table, std::string_view key, PageLoader& loader,
                          bool needs_value = true);

// Finishes a lookup in `snapshot` whose pages have been fetched, if the first of them is a leaf that has the row: no
// newer layer has it then. Otherwise the lookup has to be repeated.
std::optional<ValueLookup> resume_row_lookup(const Snapshot& snapshot, TableId table, std::string_view key,
                                             const PageKey& first_missing_page, PageLoader& loader);

// A scan that can stop and resume. Between slices it holds only its remaining range, no view and no ReadSection.
class TableScan {
 public:
  enum class Progress : uint8_t { kFinished, kMissingPages, kBudgetExhausted };
  using RowVisitor = absl::FunctionRef<void(std::string_view key, std::string_view value)>;

  // Unless it `needs_values`, it visits a large row with an empty value, and does not fetch its leaf.
  TableScan(TableId table, KeyRange range, Direction direction, size_t limit, bool needs_values = true)
      : table_(table),
        range_(std::move(range)),
        direction_(direction),
        needs_values_(needs_values),
        remaining_row_count_(limit) {}

  // Visits the next rows, doing about `budget_bytes` of work; deleted and expired rows count too. Every slice of a scan
  // takes the same snapshot. It releases the loader's pins once it has moved past many.
  Progress run_slice(const Snapshot& snapshot, PageLoader& loader, size_t budget_bytes, RowVisitor visit);
  // The same, for a caller that has the table's `trees` in `snapshot`.
  Progress run_slice(const Snapshot& snapshot, const TableTrees& trees, PageLoader& loader, size_t budget_bytes,
                     RowVisitor visit);
  // See ScanStatistics.
  void set_read_ahead_bytes(size_t byte_count) { read_ahead_bytes_ = byte_count; }
  // Makes it also visit the deleted and expired rows that no merge has removed yet.
  void include_absent_rows() { includes_absent_rows_ = true; }
  [[nodiscard]] size_t get_skipped_bytes() const { return skipped_bytes_; }
  // Of the rows that it has visited.
  [[nodiscard]] uint64_t get_min_deadline_ms() const { return min_deadline_ms_; }

 private:
  Progress merge_cursors(std::span<RowCursor*> cursors, uint64_t log_time_ms, size_t budget_bytes, RowVisitor visit,
                         std::optional<std::string_view>& last_key);
  [[nodiscard]] bool is_past_range(std::string_view key) const {
    return direction_ == Direction::kForward ? range_.upper && key >= *range_.upper : key < range_.lower;
  }

  TableId table_;
  KeyRange range_;
  Direction direction_;
  bool needs_values_;
  bool includes_absent_rows_ = false;
  size_t remaining_row_count_;
  size_t read_ahead_bytes_ = 0;
  size_t scanned_bytes_ = 0;
  size_t released_bytes_ = 0;  // scanned_bytes_ at the last release of the pins.
  size_t visited_row_count_ = 0;
  size_t visited_bytes_ = 0;
  size_t skipped_bytes_ = 0;  // Of deletions, expired rows and the rows that they hide.
  uint64_t min_deadline_ms_ = kNoDeadlineMs;
};

}  // namespace fstore
