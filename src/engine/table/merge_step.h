#pragma once

#include <optional>
#include <string>
#include <vector>

#include "engine/table/tree_writer.h"

namespace fstore {

// The trees of one compaction: consecutive runs of a table, and the next older tree, into which they are merged.
struct MergeTrees {
  // `source_runs` is within the runs of `table`, and not empty.
  static MergeTrees select_trees(const TableDescriptor& table, RunRange source_runs);
  // Replaces those that select_trees() has returned for the same `source_runs`.
  void replace_trees(TableDescriptor& table, RunRange source_runs) const;

  TreeKind target_kind = TreeKind::kBase;
  Tree target;
  std::vector<Tree> sources;  // Newest first. Empty after the last step.

  bool operator==(const MergeTrees&) const = default;
};

// How much of the sources is in the target.
struct MergeProgress {
  std::string next_key;     // The rows below it.
  uint64_t byte_count = 0;  // The part of the sources' Tree::byte_count that those rows take.
};

// Merges the next key range of a compaction's sources into its target. The sources stay as they are, and hide the same
// rows in the target, until the step that merges their last row removes them. The table's content thus never depends
// on the progress, and losing that only repeats work.
class MergeStep {
 public:
  // The inputs take about `max_bytes`. `loader` is in Mode::kBackground, and keeps its pins.
  MergeStep(MergeProgress progress, size_t max_bytes, const TableLayout& layout, PageLoader& loader)
      : progress_(std::move(progress)), max_bytes_(max_bytes), layout_(layout), loader_(loader) {}

  // Returns false while pages are missing from the loader. Between calls, pages of `trees` may be relocated.
  bool load_inputs(const MergeTrees& trees);
  // Valid after load_inputs() returned true.
  [[nodiscard]] size_t get_input_bytes() const { return source_bytes_ + target_bytes_; }
  // Called once, after load_inputs() returned true for the same `trees`.
  void write_pages(MergeTrees& trees, PageSink& sink);
  // Includes this step after write_pages().
  [[nodiscard]] const MergeProgress& get_progress() const { return progress_; }

 private:
  // Sets `end_key_`. Returns false if an interior page is missing.
  bool choose_key_range(const MergeTrees& trees);
  bool collect_rows(std::span<const Tree> sources);
  bool collect_source_pages(std::span<const Tree> sources);

  MergeProgress progress_;
  size_t max_bytes_;
  TableLayout layout_;
  PageLoader& loader_;
  std::optional<std::string> end_key_;  // Exclusive. Empty in the last step.
  std::vector<Row> rows_;               // Each round of loading the target can only shorten it.
  std::vector<Tree> row_sources_;       // From which `rows_` were read. Only their pages are pinned after a relocation.
  size_t source_bytes_ = 0;
  size_t target_bytes_ = 0;
  std::vector<PageReference> source_pages_;  // For the last step.
};

}  // namespace fstore
