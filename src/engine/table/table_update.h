#pragma once

#include <vector>

#include "engine/table/merge_policy.h"
#include "engine/table/tree_writer.h"

namespace fstore {

// Adds one checkpoint's rows to a table: as a new run that absorbs the smaller existing runs or, once the runs are
// large enough, by merging everything into the leaves of the base that it touches.
//
// The pages written are a pure function of the constructor's arguments and of the references that the
// sink returns. A follower relies on that to rebuild them instead of fetching them.
class TableUpdate {
 public:
  // kRunsOnly leaves a merge that is due to MergeStep.
  enum class Scope : uint8_t { kRunsAndBase, kRunsOnly };

  // `rows` is sorted by key and not empty. `loader` is in Mode::kBackground. Compactions have reserved the oldest
  // `reserved_run_count` runs, which stay as they are.
  TableUpdate(TableDescriptor table, std::vector<Row> rows, const TableLayout& layout, PageLoader& loader,
              Scope scope = Scope::kRunsAndBase, size_t reserved_run_count = 0);

  [[nodiscard]] bool merges_into_base() const { return merges_into_base_; }
  [[nodiscard]] size_t get_kept_run_count() const { return table_.runs.size() - absorbed_run_count_; }
  [[nodiscard]] uint64_t get_new_row_bytes() const { return new_row_bytes_; }
  // Returns false while pages are missing from the loader, or if over about `max_base_bytes` of the base are needed.
  bool load_inputs(size_t max_base_bytes = SIZE_MAX);
  // These two are called after load_inputs() returned true, the second one once.
  [[nodiscard]] size_t get_base_input_bytes() const { return base_input_bytes_; }
  TableDescriptor write_pages(PageSink& sink);

 private:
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
