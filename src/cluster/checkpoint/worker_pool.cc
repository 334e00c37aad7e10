#include "cluster/checkpoint/worker_pool.h"

#include <algorithm>

namespace fstore {

Future<bool> WorkerPool::submit_computation(absl::AnyInvocable<bool()> computation) {
  const auto least_loaded =
      std::ranges::min_element(*pending_counts_, {}, [](const std::atomic<size_t>& count) { return count.load(); });
  const auto index = static_cast<size_t>(least_loaded - pending_counts_->begin());
  ++*least_loaded;
  Promise<bool> promise;
  Future<bool> result = promise.get_future();
  Executor& executor = executors_.empty() ? Executor::get_current() : *executors_[index];
  executor.post([computation = std::move(computation), promise, pending_counts = pending_counts_, index]() mutable {
    const bool value = computation();
    --(*pending_counts)[index];
    promise.set_value(value);
  });
  return result;
}

}  // namespace fstore
