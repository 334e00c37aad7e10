#pragma once

#include <map>

#include "admission/tenant_policy.h"
#include "cluster/checkpoint/compactor.h"
#include "cluster/checkpoint/write_credits.h"

namespace fstore {

// True if `table` has so many runs, or so much backlog beyond what a takeover tolerates, that it may get no credit.
[[nodiscard]] bool exceeds_takeover_tolerance(const TableDescriptor& table, const CheckpointOptions& options);

// The tables that have runs to merge. It starts their compactions, and limits the writes to those that fall behind.
//
// Reads are cheapest without runs, but merging a few scattered rows rewrites a leaf for each. So a merge into the base
// that is overdue but not urgent starts only while all merges together read less than a fixed rate. Under heavier
// writes the runs grow, which makes each merge denser, and afterwards they are merged at that rate.
// See journal/compaction.md.
//
// A takeover loses the progress of merges, and a store outage stops them. The backlog from these is *tolerated*: it
// limits no write, so a table keeps the rate that it had. See journal/bug-merge-backlog-stops-writes.md.
class MergeBacklog {
 public:
  // The references outlive it. It is used on the executor that calls start().
  MergeBacklog(const CheckpointContext& context, const CheckpointOptions& options, BackgroundReader& reader,
               const PackWriter& packs, TenantRule tenant_rule = {})
      : context_(context), options_(options), tenant_rule_(tenant_rule), compactor_(context, options, reader, packs) {}
  ~MergeBacklog();
  MergeBacklog(const MergeBacklog&) = delete;
  MergeBacklog& operator=(const MergeBacklog&) = delete;
  void start() { compactor_.start(); }

  // Called for each checkpoint once its pages are durable, and otherwise only between checkpoints.
  void apply_manifest(const Manifest& manifest);
  void clear_tables();
  // From the next apply_manifest() that has the table, its merge is urgent until its oldest `run_count` runs are in the
  // base.
  void set_forced_run_count(TableId table, size_t run_count);
  // Paces a forced merge unless the table's own runs make it urgent. See Compactor. apply_manifest() must follow both.
  void add_allowance(TableId table, uint64_t byte_count, uint64_t max_bytes) {
    compactor_.add_allowance(table, byte_count, max_bytes);
  }
  void cancel_forced_merge(TableId table);
  [[nodiscard]] bool is_merge_forced(TableId table) const { return forced_run_counts_.contains(table); }

  // The present backlog of each table becomes tolerated, up to a limit.
  void tolerate_backlog();
  void note_outage() { compactor_.note_outage(); }

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] std::vector<TableId> list_staged_tables() const { return compactor_.list_staged_tables(); }
  // The part of the table's runs whose rows are in an older tree already.
  [[nodiscard]] uint64_t get_copied_bytes(TableId table) const {
    return compactor_.get_table_state(table).copied_bytes;
  }
  // Also publishes the statistics of the backlog.
  [[nodiscard]] WriteCredits::Grants compute_credits() const;

  // The rest is for the builder of a checkpoint. See Compactor.
  [[nodiscard]] uint32_t get_reserved_run_count(TableId table) const {
    return compactor_.get_table_state(table).reserved_run_count;
  }
  // What its flushes may read for merges that could wait. It then reports what all of their merges have read.
  [[nodiscard]] int64_t get_flush_budget_bytes() const;
  void add_flush_input_bytes(uint64_t byte_count) { flush_input_bytes_ += byte_count; }
  void note_moves(TableId table, const PageMoves& moves) { compactor_.note_moves(table, moves); }
  std::optional<RunRange> install_step(TableId table, TableDescriptor& descriptor, PackSink& sink);

 private:
  struct Entry {
    TableDescriptor table;
    uint64_t serial = 0;  // Orders the tables by how long they have waited for a merge into the base.
    TenantId tenant = kNoTenant;
    uint64_t unmerged_bytes = 0;   // Of the runs, without their copied part.
    uint64_t backlog_bytes = 0;    // The part of that beyond compute_max_deferred_bytes().
    uint64_t tolerated_bytes = 0;  // A part of the backlog.
  };

  [[nodiscard]] uint64_t count_unmerged_bytes(TableId table, const TableDescriptor& descriptor) const;
  void update_entry(const CatalogEntry& table);
  [[nodiscard]] uint64_t compute_max_tolerated_bytes(const Entry& entry) const;
  void start_base_merges();
  void start_run_merges();
  void refill_rate_budget();

  CheckpointContext context_;
  const CheckpointOptions& options_;
  TenantRule tenant_rule_;
  Compactor compactor_;
  std::map<TableId, Entry> entries_;
  uint64_t next_serial_ = 0;
  // An upper bound of the oldest runs that hold rows to be merged: a run that absorbs one of them takes its index.
  std::map<TableId, size_t> forced_run_counts_;
  // A token bucket, from which all merges take their inputs.
  double rate_budget_bytes_ = 0;
  TimePoint refill_time_ = kDistantPast;
  uint64_t charged_input_bytes_ = 0;  // Of the compactions.
  uint64_t flush_input_bytes_ = 0;    // Not charged yet.
};

}  // namespace fstore
