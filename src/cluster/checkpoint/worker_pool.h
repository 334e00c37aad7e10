#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "runtime/base/future.h"

namespace fstore {

// The executors that build pages for the checkpointer. Without any, it uses its own.
struct CheckpointWorkers {
  std::vector<Executor*> flush;       // For the new rows of a checkpoint.
  std::vector<Executor*> compaction;  // Their work is long, and must not delay a checkpoint.
};

// Distributes computations of one executor over others.
class WorkerPool {
 public:
  // With no `executors`, computations run on the calling executor.
  explicit WorkerPool(std::vector<Executor*> executors)
      : executors_(std::move(executors)),
        pending_counts_(std::make_shared<std::vector<std::atomic<size_t>>>(get_worker_count())) {}

  [[nodiscard]] size_t get_worker_count() const { return std::max<size_t>(executors_.size(), 1); }
  // `computation` still runs if the caller is cancelled or the pool is destroyed, so it owns the data that it uses.
  Future<bool> submit_computation(absl::AnyInvocable<bool()> computation);

 private:
  std::vector<Executor*> executors_;
  std::shared_ptr<std::vector<std::atomic<size_t>>> pending_counts_;  // By executor.
};

}  // namespace fstore
