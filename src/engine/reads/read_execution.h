#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>

#include "engine/core/table_cache.h"
#include "engine/reads/cursor_scan.h"
#include "engine/reads/probed_rows.h"
#include "engine/reads/read_request.h"

namespace fstore {

// One read against one snapshot, in slices of some tens of microseconds. It ignores the request's options.
class ReadExecution {
 public:
  enum class Progress : uint8_t { kFinished, kNoTable, kMissingPages, kBudgetExhausted, kResultFull };
  // Receives the strings and nils of the result, each once and in order.
  using ElementVisitor = absl::FunctionRef<void(std::optional<std::string_view> element)>;
  // Receives a value of a get that is larger than kMaxWholeValueBytes, in consecutive parts.
  using PartVisitor = absl::FunctionRef<void(std::string_view element, size_t offset, size_t byte_count)>;
  static constexpr size_t kMaxWholeValueBytes = 256 * kKiB;
  // Called before the result outgrows its capacity, with the size that it needs. Returns the new capacity.
  using ResultAllocator = absl::FunctionRef<size_t(size_t required_bytes)>;
  // No encoding of an element adds more.
  static constexpr size_t kElementOverheadBytes = 16;

  // The references must outlive it.
  ReadExecution(const ReadRequest& request, const Snapshot& snapshot, TableCache& tables, PageLoader& loader)
      : request_(&request), snapshot_(&snapshot), tables_(tables), loader_(&loader) {}
  // Makes it continue with a copy of its request, and with a loader that has the pinned and missing pages of its own.
  void rebind(const ReadRequest& request, PageLoader& loader) {
    request_ = &request;
    loader_ = &loader;
  }
  // Makes a scan continue with a snapshot that has the same rows in its range.
  void replace_snapshot(const Snapshot& snapshot) { snapshot_ = &snapshot; }

  // Needs an open ReadSection. After kMissingPages, the caller has the loader fetch them before the next slice. After
  // kResultFull, `allocate` has refused the next element, which the next slice starts with.
  Progress run_slice(ElementVisitor visit, ResultAllocator allocate, const PartVisitor* visit_part = nullptr);
  // Lets a long read request about this much in one round, if its pages are only in the store.
  void set_read_ahead_bytes(size_t byte_count) { read_ahead_bytes_ = byte_count; }
  // Replaces the first slice of a get in `table`. The loader has the pages that a lookup of its row has missed.
  void continue_lookup(TableId table);
  // Of the values that it keeps for the next slice, which only saves time.
  [[nodiscard]] size_t get_probed_bytes() const { return probed_rows_.get_byte_count(); }
  void forget_probed_rows() { probed_rows_.clear(); }

  [[nodiscard]] size_t get_element_count() const { return element_count_; }
  // See ReadOutcome::number.
  [[nodiscard]] int64_t get_number() const { return number_; }
  // See ReadOutcome::min_deadline_ms.
  [[nodiscard]] uint64_t get_min_deadline_ms() const;
  [[nodiscard]] const AbsentRows& get_absent_rows() const { return absent_rows_; }
  // Changes whenever it produces rows or passes deleted ones.
  [[nodiscard]] size_t get_progress_counter() const {
    return element_count_ + (scan_ ? scan_->get_skipped_bytes() : 0) +
           (cursor_scan_ ? cursor_scan_->get_progress_counter() : 0);
  }
  // The work of the last slice, in bytes copied.
  [[nodiscard]] size_t get_slice_bytes() const { return slice_bytes_; }
  // After kNoTable.
  [[nodiscard]] std::string_view get_missing_table() const { return missing_table_; }

 private:
  using KnownRows = boost::container::static_vector<std::optional<ValueLookup>, kMaxBatchSize>;

  Progress get_rows(ElementVisitor visit, ResultAllocator allocate, const PartVisitor* visit_part);
  // Ends a slice that has missed pages of the rows before `next_index`.
  Progress finish_probing(size_t next_index, size_t end_index);
  // Returns true if the next slice is to probe from `next_index` on, before the missing pages are fetched.
  bool try_postpone_fetch(size_t next_index);
  // Returns one element for each row. Those that an earlier slice has not probed are empty, and in `batch` instead.
  KnownRows look_up_rows(size_t begin_index, size_t end_index, RowBatch& batch);
  // Returns kFinished once it has visited all of `value`.
  Progress visit_value(const ValueLookup& lookup, ElementVisitor visit, ResultAllocator allocate,
                       const PartVisitor* visit_part);
  // Returns true if the part was the last.
  bool visit_next_part(std::string_view value, PartVisitor visit_part);
  Progress scan_rows(ElementVisitor visit, ResultAllocator allocate);
  Progress scan_matching_keys(const ResolvedTable& table, ElementVisitor visit, ResultAllocator allocate);
  Progress list_tables(ElementVisitor visit, ResultAllocator allocate);
  void release_visited_pages();
  // Counts `byte_count` as part of the result, unless it does not fit.
  bool try_extend_result(size_t byte_count, ResultAllocator allocate);

  const ReadRequest* request_;
  const Snapshot* snapshot_;
  TableCache& tables_;
  PageLoader* loader_;
  size_t element_count_ = 0;
  int64_t number_ = 0;
  uint64_t min_deadline_ms_ = kNoDeadlineMs;  // Without the rows of `scan_`.
  AbsentRows absent_rows_;
  size_t result_bytes_ = 0;
  size_t slice_bytes_ = 0;
  size_t part_offset_ = 0;     // In the next element.
  size_t capacity_bytes_ = 0;  // Of the result, in this slice.
  size_t batch_size_ = kMaxBatchSize;
  size_t probed_row_count_ = 0;    // The rows for which pages were requested; the pins are kept until they are visited.
  size_t released_row_count_ = 0;  // The rows that were visited when the pins were last released.
  ProbedRows probed_rows_;
  size_t read_ahead_bytes_ = 0;
  // Those that earlier slices of this round have missed, before `next_probe_index_`.
  std::vector<PageReference> postponed_pages_;
  size_t next_probe_index_ = 0;
  std::string_view missing_table_;
  std::optional<TableScan> scan_;
  std::unique_ptr<CursorScan> cursor_scan_;
  std::optional<KeyRange> remaining_names_;
};

}  // namespace fstore
