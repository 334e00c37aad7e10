#pragma once

#include <deque>
#include <map>
#include <memory>

#include "cluster/checkpoint/background_reader.h"
#include "cluster/checkpoint/checkpoint_context.h"
#include "cluster/checkpoint/write_credits.h"
#include "engine/table/merge_step.h"

namespace fstore {

// The tables whose merge is overdue, because its inputs were not in memory or were too large for one checkpoint.
//
// It loads the inputs of their next steps beside the checkpoints, in turns and within a memory budget. A checkpoint
// writes the steps that are loaded by then, and waits for no other. See journal/bounded-merges.md.
class MergeBacklog {
 public:
  struct Step {
    Step(PageFetcher& fetcher, const MergeProgress& progress, size_t max_bytes, const TableLayout& layout)
        : loader(fetcher, PageLoader::Mode::kBackground), merge(progress, max_bytes, layout, loader) {}

    PageLoader loader;
    MergeStep merge;
  };

  // The arguments outlive it. It is used on the executor that calls start().
  MergeBacklog(const CheckpointContext& context, const CheckpointOptions& options, BackgroundReader& reader)
      : context_(context), options_(options), reader_(reader) {}
  void start() { tasks_.spawn(start_loads()); }

  // Called for each checkpoint, once its pages are durable.
  void apply_manifest(const Manifest& manifest);
  void clear_tables();
  // From the next apply_manifest() that has the table, it is overdue until its oldest `run_count` runs are merged.
  void set_forced_run_count(TableId table, size_t run_count);
  [[nodiscard]] bool is_merge_forced(TableId table) const { return forced_run_counts_.contains(table); }

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] std::vector<TableId> list_loaded_tables() const;
  [[nodiscard]] WriteCredits::ByteCounts compute_credits() const;

  // These four are for the builder of a checkpoint. The first is called when a table loses its oldest run.
  void remove_table(TableId table);
  // Null unless the table's step is loaded. The step is repeated unless one of the other three follows.
  std::unique_ptr<Step> take_loaded_step(TableId table, const TableDescriptor& current);
  void set_progress(TableId table, const MergeProgress& progress) { entries_.at(table).progress = progress; }
  void finish_oldest_run(TableId table);

 private:
  enum class State : uint8_t { kIdle, kQueued, kLoading, kLoaded, kUnreadable };
  struct Entry {
    TableDescriptor table;
    MergeProgress progress;
    State state = State::kIdle;
    size_t reserved_bytes = 0;
    // Set by a failed read. It limits the steps and grows with each, so that a damaged table takes little of the
    // budget.
    std::optional<size_t> retry_step_bytes;
    std::unique_ptr<Step> step;
    TaskGroup load;

    [[nodiscard]] uint64_t get_unmerged_bytes() const;
    void check_oldest_run(const TableDescriptor& current) const;
  };

  void enqueue_table(TableId table, Entry& entry);
  void set_reserved_bytes(Entry& entry, size_t byte_count);
  Task<> start_loads();
  [[nodiscard]] size_t choose_step_bytes(const Entry& entry) const;
  Task<> load_step(TableId table, Entry& entry, size_t max_bytes);

  CheckpointContext context_;
  const CheckpointOptions& options_;
  BackgroundReader& reader_;
  Signal changed_;
  std::deque<TableId> queue_;  // May name tables that are no longer queued.
  size_t reserved_bytes_ = 0;
  uint64_t unmerged_bytes_ = 0;  // As of the last manifest.
  std::map<TableId, Entry> entries_;
  // An upper bound of the oldest runs that hold rows to be merged: a run that absorbs one of them takes its index.
  std::map<TableId, size_t> forced_run_counts_;
  TaskGroup tasks_;
};

}  // namespace fstore
