#include "server/session/report_queue.h"

namespace fstore {

void ReportQueue::add_job(Executor& executor, Flow flow, std::weak_ptr<Callback> job) {
  {
    const MutexLock lock(mutex_);
    const auto [entry, is_new] = flows_.try_emplace(std::move(flow));
    entry->second.push_back(std::move(job));
    if (is_new) turns_.push_back(entry);
    if (std::exchange(is_running_, true)) return;
  }
  executor.post([this, &executor] { run_next_job(executor); });
}

void ReportQueue::run_next_job(Executor& executor) {
  const std::shared_ptr<Callback> job = take_next_job();
  if (!job) return;
  (*job)();
  executor.post([this, &executor] { run_next_job(executor); });
}

std::shared_ptr<Callback> ReportQueue::take_next_job() {
  const MutexLock lock(mutex_);
  while (!turns_.empty()) {
    const Flows::iterator flow = turns_.front();
    turns_.pop_front();
    std::shared_ptr<Callback> job = flow->second.front().lock();
    flow->second.pop_front();
    if (flow->second.empty()) {
      flows_.erase(flow);
    } else {
      turns_.push_back(flow);
    }
    if (job) return job;
  }
  is_running_ = false;
  return nullptr;
}

}  // namespace fstore
