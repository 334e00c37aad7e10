#pragma once

#include <string>
#include <vector>

#include "engine/table/tree_writer.h"

namespace fstore {

// How much of a table's oldest run is in its base.
struct MergeProgress {
  std::string next_key;  // The rows below it.
  uint64_t row_count = 0;
};

// Merges the next rows of a table's oldest run into its base. The run stays as it is, and hides the same rows in the
// base, until the step that merges its last row removes it. The table's content thus never depends on the progress,
// and losing that only repeats work.
class MergeStep {
 public:
  // The inputs take about `max_bytes`. `loader` is in Mode::kBackground, and keeps its pins.
  MergeStep(MergeProgress progress, size_t max_bytes, const TableLayout& layout, PageLoader& loader)
      : progress_(std::move(progress)), max_bytes_(max_bytes), layout_(layout), loader_(loader) {}

  // Returns false while pages are missing from the loader. Between calls, `table` may get newer runs and have pages
  // relocated. Its oldest run is the one that the progress refers to.
  bool load_inputs(const TableDescriptor& table);
  // Valid after load_inputs() returned true.
  [[nodiscard]] size_t get_input_bytes() const { return run_bytes_ + base_bytes_; }
  // Called once, after load_inputs() returned true for the same `table`.
  void write_pages(TableDescriptor& table, PageSink& sink);
  // Includes this step after write_pages().
  [[nodiscard]] const MergeProgress& get_progress() const { return progress_; }

 private:
  bool collect_rows(const Tree& run);
  bool collect_run_pages(const Tree& run);
  [[nodiscard]] bool is_last_step(const Tree& run) const { return progress_.row_count + rows_.size() == run.row_count; }

  MergeProgress progress_;
  size_t max_bytes_;
  TableLayout layout_;
  PageLoader& loader_;
  bool has_loaded_rows_ = false;
  std::vector<Row> rows_;  // Each round of loading the base can only shorten it.
  size_t run_bytes_ = 0;
  size_t base_bytes_ = 0;
  std::vector<PageReference> run_pages_;  // For the last step.
};

}  // namespace fstore
