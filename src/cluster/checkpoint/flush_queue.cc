#include "cluster/checkpoint/flush_queue.h"

#include <algorithm>
#include <deque>
#include <iterator>
#include <optional>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// A worker returns its results after this many flushes, or once they have this fraction of `max_staged_bytes`.
constexpr size_t kMaxBatchFlushCount = 32;

}  // namespace

struct FlushQueue::SharedState {
  SharedState(std::vector<Executor*> workers, size_t max_bytes)
      : max_staged_bytes(max_bytes), idle_workers(std::move(workers)) {}

  [[nodiscard]] bool can_start_job() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    return !jobs.empty() && staged_bytes < max_staged_bytes;
  }
  std::optional<Job> take_job() {
    const MutexLock lock(mutex);
    if (!can_start_job()) return std::nullopt;
    Job job = std::move(jobs.front());
    jobs.pop_front();
    return job;
  }

  const size_t max_staged_bytes;
  Mutex mutex;
  std::deque<Job> jobs ABSL_GUARDED_BY(mutex);
  std::vector<Executor*> idle_workers ABSL_GUARDED_BY(mutex);  // A null one is the submitting executor.
  size_t staged_bytes ABSL_GUARDED_BY(mutex) = 0;
};

FlushQueue::FlushQueue(std::vector<Executor*> workers, size_t max_staged_bytes) {
  if (workers.empty()) workers.push_back(nullptr);
  state_ = std::make_shared<SharedState>(std::move(workers), max_staged_bytes);
}

FlushQueue::~FlushQueue() {
  const MutexLock lock(state_->mutex);
  state_->jobs.clear();
}

Future<bool> FlushQueue::submit_flush(std::shared_ptr<TableFlush> flush) {
  if (batch_.empty()) tasks_.spawn(submit_batch());
  return batch_.emplace_back(std::move(flush)).result.get_future();
}

void FlushQueue::release_staged_bytes(const TableFlush& flush) {
  MutexLock lock(state_->mutex);
  const bool was_full = state_->staged_bytes >= state_->max_staged_bytes;
  state_->staged_bytes -= flush.get_staged_bytes();
  lock.unlock();
  if (!was_full) return;
  record_rare_branch("flushes wait for the installation of staged pages");
  start_idle_workers();
}

Task<> FlushQueue::submit_batch() {
  co_await yield_to_executor();
  MutexLock lock(state_->mutex);
  std::ranges::move(batch_, std::back_inserter(state_->jobs));
  lock.unlock();
  batch_.clear();
  start_idle_workers();
}

void FlushQueue::start_idle_workers() {
  std::vector<Executor*> workers;
  MutexLock lock(state_->mutex);
  if (state_->can_start_job()) workers.swap(state_->idle_workers);
  lock.unlock();
  for (Executor* worker : workers) {
    (worker != nullptr ? *worker : Executor::get_current()).post([state = state_, worker] {
      run_batch(state, worker);
    });
  }
}

void FlushQueue::run_batch(std::shared_ptr<SharedState> state, Executor* worker) {
  std::vector<std::pair<Promise<bool>, bool>> results;
  size_t staged_bytes = 0;
  while (results.size() < kMaxBatchFlushCount && staged_bytes <= state->max_staged_bytes / kMaxBatchFlushCount) {
    const std::optional<Job> job = state->take_job();
    if (!job) break;
    const bool is_staged = job->flush->try_stage_pages();
    if (is_staged) staged_bytes += job->flush->get_staged_bytes();
    results.emplace_back(job->result, is_staged);
  }
  MutexLock lock(state->mutex);
  state->staged_bytes += staged_bytes;
  const bool is_idle = !state->can_start_job();
  if (is_idle) state->idle_workers.push_back(worker);
  lock.unlock();
  for (auto& [promise, is_staged] : results) promise.set_value(is_staged);
  // The worker's other computations run between the batches.
  if (!is_idle) Executor::get_current().post([state = std::move(state), worker] { run_batch(state, worker); });
}

}  // namespace fstore
