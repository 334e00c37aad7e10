#pragma once

#include <optional>
#include <vector>

#include "table/tree_writer.h"

namespace fstore {

// Adds one checkpoint's rows to a table: as a new run that absorbs the smaller existing runs or, once the runs are
// large enough, by merging everything into the leaves of the base that it touches.
//
// The pages written are a pure function of the descriptor, the rows, the layout and the references that the sink
// returns. A follower relies on that to rebuild them instead of fetching them.
class TableUpdate {
 public:
  enum class Scope : uint8_t { kRunsAndBase, kRunsOnly };

  // `rows` is sorted by key and not empty. `loader` is in Mode::kBackground.
  TableUpdate(TableDescriptor table, std::vector<Row> rows, const TableLayout& layout, PageLoader& loader,
              Scope scope = Scope::kRunsAndBase);

  // Returns false while pages are missing from the loader. A merge loads about `window_bytes` of the base at a time.
  bool load_inputs(size_t window_bytes = SIZE_MAX);
  // Called after load_inputs() returned true. Returns nothing, and releases the loader's pins, if a merge has further
  // windows; the caller then repeats both calls.
  std::optional<TableDescriptor> write_window(PageSink& sink);
  // The same, for inputs that were loaded as one window.
  TableDescriptor write_pages(PageSink& sink);

 private:
  void choose_inputs(Scope scope);
  bool load_runs();
  bool collect_run(const PageReference& reference, std::vector<Row>& rows);

  TableDescriptor table_;
  std::vector<Row> rows_;  // After load_runs(), merged with the absorbed runs.
  TableLayout layout_;
  PageLoader& loader_;
  size_t absorbed_run_count_ = 0;
  bool merges_into_base_ = false;
  bool has_loaded_runs_ = false;
  std::vector<PageReference> run_pages_;  // Emptied when they are released.
  std::vector<PagePointer> run_pins_;     // rows_ points into these.
  std::optional<BaseMerge> merge_;
};

}  // namespace fstore
