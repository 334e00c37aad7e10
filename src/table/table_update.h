#pragma once

#include <span>
#include <vector>

#include "cache/page_loader.h"
#include "format/manifest.h"
#include "table/page_sink.h"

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

  // Returns false while pages are missing from the loader.
  bool load_inputs();
  // Called once, after load_inputs() returned true.
  TableDescriptor write_pages(PageSink& sink);

 private:
  void choose_inputs(Scope scope);
  bool load_runs();
  bool collect_run(const PageReference& reference, std::vector<Row>& rows);
  bool load_touched_pages(const PageReference& reference, std::span<const Row> rows);

  TableDescriptor table_;
  std::vector<Row> rows_;  // After load_runs(), merged with the absorbed runs.
  TableLayout layout_;
  PageLoader& loader_;
  size_t absorbed_run_count_ = 0;
  bool merges_into_base_ = false;
  bool has_loaded_runs_ = false;
  std::vector<PageReference> run_pages_;
};

}  // namespace fstore
