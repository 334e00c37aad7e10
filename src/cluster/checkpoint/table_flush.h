#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "cluster/checkpoint/staged_pages.h"
#include "engine/core/memtable.h"
#include "engine/table/table_update.h"

namespace fstore {

// What the flushes of one checkpoint share.
struct FlushInputs {
  FlushInputs(std::vector<std::shared_ptr<const Memtable>> frozen_memtables, const TableLayout& table_layout,
              size_t max_bytes, int64_t budget_bytes)
      : memtables(std::move(frozen_memtables)),
        layout(table_layout),
        max_merge_bytes(max_bytes),
        merge_budget_bytes(budget_bytes) {}

  std::vector<std::shared_ptr<const Memtable>> memtables;  // Oldest first.
  TableLayout layout;
  size_t max_merge_bytes;  // Of the base pages that one merge may read.
  // What all merges may still read out of proportion to their rows. Concurrent ones can make it negative.
  std::atomic<int64_t> merge_budget_bytes;
  std::atomic<uint64_t> merge_input_bytes = 0;  // Of all merges so far.
};

// Builds the pages for the new rows that one table has in a checkpoint. It owns its data, so it can run on a worker.
//
// The rows become a run. Only if a merge into the base is due, small, and has its inputs in memory, it is done at once.
class TableFlush {
 public:
  TableFlush(std::shared_ptr<FlushInputs> inputs, TableId table, TableDescriptor descriptor, size_t reserved_run_count,
             PageFetcher& fetcher, StagedPages pages);

  // For a late checkpoint: a merge that reads far more than the new rows is left to a compaction.
  void defer_merge() { defers_merge_ = true; }
  // Returns false while pages are missing from get_loader().
  bool try_stage_pages();
  PageLoader& get_loader() { return loader_; }
  // The next attempt leaves one more run as it is. The update of no runs needs no input.
  void reserve_next_run();

  // These follow a call of try_stage_pages() that returned true.
  [[nodiscard]] size_t get_reserved_run_count() const { return reserved_run_count_; }
  [[nodiscard]] size_t get_kept_run_count() const { return kept_run_count_; }
  [[nodiscard]] size_t get_staged_bytes() const { return pages_.get_byte_count(); }
  // Returns the table's new descriptor.
  TableDescriptor install_pages(PackSink& sink);

 private:
  bool try_merge_rows();

  std::shared_ptr<FlushInputs> inputs_;
  TableId table_;
  TableDescriptor descriptor_;
  size_t reserved_run_count_;
  size_t kept_run_count_ = 0;
  bool defers_merge_ = false;
  PageFetcher& fetcher_;
  PageLoader loader_;
  StagedPages pages_;
  std::vector<Row> rows_;
  std::optional<TableUpdate> update_;
};

}  // namespace fstore
