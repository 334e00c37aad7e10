#pragma once

#include <memory>
#include <vector>

#include "cluster/checkpoint/table_flush.h"
#include "runtime/base/task_group.h"

namespace fstore {

// Passes the flushes of one checkpoint to the workers, and their results back, in batches. On busy CPUs a thread waits
// for milliseconds whenever it wakes up, and most flushes take microseconds. See journal/slow-checkpoints.md.
//
// The workers share the queue, so one that gets little CPU time delays only the flushes that it has started.
class FlushQueue {
 public:
  // With no `workers`, flushes run on the calling executor. Workers start no flush while the pages that they have
  // returned, and that are not released, total `max_staged_bytes`.
  FlushQueue(std::vector<Executor*> workers, size_t max_staged_bytes);
  // Flushes that have not started are dropped.
  ~FlushQueue();
  FlushQueue(const FlushQueue&) = delete;
  FlushQueue& operator=(const FlushQueue&) = delete;

  // Returns the result of TableFlush::try_stage_pages(). A flush still runs if the caller is cancelled.
  Future<bool> submit_flush(std::shared_ptr<TableFlush> flush);
  // Called for each staged flush once its pages are in packs.
  void release_staged_bytes(const TableFlush& flush);

 private:
  struct Job {
    std::shared_ptr<TableFlush> flush;
    Promise<bool> result;
  };
  struct SharedState;

  Task<> submit_batch();
  void start_idle_workers();
  static void run_batch(std::shared_ptr<SharedState> state, Executor* worker);

  std::shared_ptr<SharedState> state_;
  std::vector<Job> batch_;  // Of the executor's current turn.
  TaskGroup tasks_;
};

}  // namespace fstore
