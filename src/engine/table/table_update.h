#pragma once

#include <vector>

#include "engine/table/tree_writer.h"

namespace fstore {

[[nodiscard]] uint64_t count_run_bytes(const TableDescriptor& table);
// True if the table's runs are large enough to be merged into its base, even without new rows.
[[nodiscard]] bool is_merge_overdue(const TableDescriptor& table, const TableLayout& layout);

// Adds one checkpoint's rows to a table: as a new run that absorbs the smaller existing runs or, once the runs are
// large enough, by merging everything into the leaves of the base that it touches.
//
// The pages written are a pure function of the descriptor, the rows, the layout, the scope and the references that the
// sink returns. A follower relies on that to rebuild them instead of fetching them.
class TableUpdate {
 public:
  // kRunsOnly leaves the oldest run of an overdue table to MergeStep.
  enum class Scope : uint8_t { kRunsAndBase, kRunsOnly };

  // `rows` is sorted by key and not empty. `loader` is in Mode::kBackground.
  TableUpdate(TableDescriptor table, std::vector<Row> rows, const TableLayout& layout, PageLoader& loader,
              Scope scope = Scope::kRunsAndBase);

  [[nodiscard]] bool merges_into_base() const { return merges_into_base_; }
  [[nodiscard]] size_t get_kept_run_count() const { return table_.runs.size() - absorbed_run_count_; }
  [[nodiscard]] uint64_t get_new_row_bytes() const { return new_row_bytes_; }
  // Returns false while pages are missing from the loader, or if over about `max_base_bytes` of the base are needed.
  bool load_inputs(size_t max_base_bytes = SIZE_MAX);
  // These two are called after load_inputs() returned true, the second one once.
  [[nodiscard]] size_t get_base_input_bytes() const { return base_input_bytes_; }
  TableDescriptor write_pages(PageSink& sink);

 private:
  void choose_inputs(Scope scope);
  bool load_runs();

  TableDescriptor table_;
  std::vector<Row> rows_;  // After load_runs(), merged with the absorbed runs.
  TableLayout layout_;
  PageLoader& loader_;
  uint64_t new_row_bytes_ = 0;
  size_t base_input_bytes_ = 0;
  size_t absorbed_run_count_ = 0;
  bool merges_into_base_ = false;
  bool has_loaded_runs_ = false;
  std::vector<PageReference> run_pages_;
};

}  // namespace fstore
