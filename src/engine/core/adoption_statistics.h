#pragma once

#include <atomic>

#include "engine/core/duration_statistics.h"
#include "runtime/base/mutex.h"
#include "runtime/metrics/counter.h"

namespace fstore {

struct AdoptionSummary {
  uint64_t adoption_count = 0;
  uint64_t rebased_count = 0;
  uint64_t restart_count = 0;  // Starts from a full catalog, the first included.
  uint64_t opened_handle_count = 0;
  uint64_t replaced_handle_count = 0;
  Duration lock_time_total{};
  Duration lock_time_p99{};  // Of the last 1,024 adoptions.
  Duration lock_time_max{};
};

// One thread records; any thread reads.
class AdoptionStatistics {
 public:
  void record_restart(size_t opened_handle_count);
  void record_adoption(Duration lock_time, size_t replaced_handle_count, bool was_rebased);
  [[nodiscard]] AdoptionSummary get_summary() const;
  [[nodiscard]] const DurationStatistics& get_lock_times() const { return lock_times_; }

 private:
  mutable Mutex mutex_;
  AdoptionSummary summary_ ABSL_GUARDED_BY(mutex_);
  DurationStatistics lock_times_;
};

// The compactions of a primary. One thread records; any thread reads.
class MergeStatistics {
 public:
  struct Backlog {
    uint64_t pending_bytes = 0;  // Of the runs of the tables whose merge is overdue.
    uint64_t backlog_bytes = 0;  // Those beyond what each table may have without slowing its writes.
    uint64_t max_run_count = 0;  // Among those tables.
    uint64_t limited_table_count = 0;
  };

  void set_backlog(const Backlog& backlog) {
    const MutexLock lock(mutex_);
    backlog_ = backlog;
  }
  [[nodiscard]] Backlog get_backlog() const {
    const MutexLock lock(mutex_);
    return backlog_;
  }
  void add_input_bytes(uint64_t byte_count) { input_bytes_ += byte_count; }
  [[nodiscard]] uint64_t get_input_bytes() const { return input_bytes_; }

 private:
  mutable Mutex mutex_;
  Backlog backlog_ ABSL_GUARDED_BY(mutex_);
  std::atomic<uint64_t> input_bytes_ = 0;
};

// The durations of the work that prepares the engine's snapshots, recorded by the components that do it.
struct BackgroundTimes {
  DurationStatistics prepare;       // Adoption's whole first phase: reading manifests, warming pages and the plan.
  DurationStatistics pack_wait;     // The part of it that only waits for the new packs to reach the disks.
  DurationStatistics plan;          // AdoptionPlan::prepare() alone.
  DurationStatistics catalog_load;  // A start from the full catalog.
  DurationStatistics checkpoint;    // On the primary, from a frozen memtable to the published root.
  Counter partial_warming_count;    // First phases that left pages on a disk to the readers, for lack of time.
  MergeStatistics merges;
};

}  // namespace fstore
