#pragma once

#include <list>
#include <map>
#include <memory>

#include "cluster/checkpoint/background_reader.h"
#include "cluster/checkpoint/checkpoint_context.h"
#include "cluster/checkpoint/pack_writer.h"
#include "cluster/checkpoint/step_queue.h"
#include "cluster/checkpoint/worker_pool.h"
#include "engine/table/merge_step.h"

namespace fstore {

// Runs compactions beside the checkpoints. A compaction merges consecutive runs into the next older tree, in steps.
// A step loads its inputs and builds its pages on a worker, within a memory budget. A checkpoint installs the steps
// that are staged by then, and waits for none. The tenants have fair shares of that budget. See journal/compaction.md.
//
// A table may have several compactions, on different trees. Apart from their steps, only relocation changes those
// trees.
class Compactor {
 public:
  // The references outlive it. It is used on the executor that calls start().
  Compactor(const CheckpointContext& context, const CheckpointOptions& options, BackgroundReader& reader,
            const PackWriter& packs)
      : context_(context), options_(options), reader_(reader), packs_(packs), workers_(context.workers.compaction) {}
  void start() { tasks_.spawn(start_steps()); }

  struct TableState {
    // The runs from the oldest up to the newest one that a compaction uses, and those below the oldest such run.
    uint32_t reserved_run_count = 0;
    uint32_t free_oldest_run_count = UINT32_MAX;
    uint64_t copied_bytes = 0;  // The part of the runs whose rows are in an older tree already.
    bool is_unreadable = false;
  };
  // Estimates of what the compactions have yet to read, apart from those with unreadable inputs.
  struct PendingBytes {
    std::map<TenantId, uint64_t> next_base_steps;  // Of the merges into bases.
    uint64_t all_steps = 0;
  };

  [[nodiscard]] bool is_empty() const { return tables_.empty(); }
  [[nodiscard]] TableState get_table_state(TableId table) const;
  [[nodiscard]] std::vector<TableId> list_staged_tables() const;
  [[nodiscard]] PendingBytes estimate_pending_bytes() const;
  [[nodiscard]] uint64_t estimate_next_step_bytes(uint64_t remaining_bytes) const;
  // Of all steps so far.
  [[nodiscard]] uint64_t get_input_bytes() const { return input_bytes_; }

  // These are called between checkpoints, with descriptors whose pages are durable. The first returns an estimate of
  // what the compaction reads. No other compaction uses its trees.
  uint64_t add_compaction(TenantId tenant, TableId table, const TableDescriptor& descriptor, RunRange source_runs);
  void update_table(TableId table, const TableDescriptor& descriptor);
  void remove_table(TableId table);
  void clear_tables();
  // From now on, the steps of the table's merges into the base take their inputs from an allowance, and wait while
  // that is exhausted. This adds `byte_count` to it, up to `max_bytes`.
  void add_allowance(TableId table, uint64_t byte_count, uint64_t max_bytes);
  void remove_allowance(TableId table) { allowances_.erase(table); }
  // Follows the updates of a checkpoint.
  void resume_compactions();
  // Follows that, and the new compactions.
  void divide_budget();

  // The reads that fail now do not show that their pages are damaged.
  void note_outage() { outage_time_ = get_current_time(); }

  // For a checkpoint that has relocated pages of `table`. A step that is being built still refers to the old pages.
  void note_moves(TableId table, const PageMoves& moves);
  // Applies one staged step to `descriptor`, and returns its source runs. Empty if there is none. The newest runs go
  // first, so the results of consecutive calls all refer to the first `descriptor`.
  std::optional<RunRange> install_step(TableId table, TableDescriptor& descriptor, PackSink& sink);

 private:
  struct Step;
  enum class State : uint8_t { kIdle, kQueued, kLoading, kBuilding, kStaged, kUnreadable };
  struct Compaction {
    TenantId tenant = kNoTenant;
    RunRange source_runs;
    MergeTrees trees;
    PageMoves moves;  // At least those since `trees`, or since the trees of the step that is being built or staged.
    MergeProgress progress;
    State state = State::kIdle;
    size_t reserved_bytes = 0;
    // Set by a failed read. It limits the steps and grows with each, so that a damaged table takes little of the
    // budget.
    std::optional<size_t> retry_step_bytes;
    std::shared_ptr<Step> step;  // In State::kStaged.
    TaskGroup task;
  };

  struct TenantState {
    size_t reserved_bytes = 0;
    size_t table_count = 0;  // At the last divide_budget().
  };

  [[nodiscard]] uint64_t estimate_remaining_bytes(const Compaction& compaction) const;
  void enqueue_step(TableId table, Compaction& compaction);
  void set_reserved_bytes(Compaction& compaction, size_t byte_count);
  Task<> start_steps();
  void start_step(const StepQueue::Entry& entry, size_t free_bytes);
  Task<> run_step(TableId table, Compaction& compaction, size_t max_bytes);
  Task<bool> try_build_step(Compaction& compaction, std::shared_ptr<Step> step);

  CheckpointContext context_;
  const CheckpointOptions& options_;
  BackgroundReader& reader_;
  const PackWriter& packs_;
  WorkerPool workers_;
  Signal queue_changed_;  // Or the reserved bytes.
  StepQueue queue_;       // It may name tables that have no queued step any more.
  std::map<TenantId, TenantState> tenants_;
  size_t tenant_budget_bytes_ = 0;  // The most that one tenant reserves.
  TimePoint outage_time_ = kDistantPast;
  std::map<TableId, uint64_t> allowances_;
  size_t reserved_bytes_ = 0;
  uint64_t input_bytes_ = 0;
  std::map<TableId, std::list<Compaction>> tables_;  // No list is empty.
  TaskGroup tasks_;
};

}  // namespace fstore
