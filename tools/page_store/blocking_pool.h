#pragma once

#include <memory>
#include <type_traits>

#include "runtime/base/executor.h"
#include "runtime/base/future.h"

namespace fstore {

// Threads for blocking system calls. Each caller awaits its job, which bounds the queue.
class BlockingPool {
 public:
  explicit BlockingPool(size_t thread_count);
  // Waits for the running jobs and discards the others.
  ~BlockingPool();

  template <typename Job>
  Future<std::invoke_result_t<Job>> run_job(Job job) {
    Promise<std::invoke_result_t<Job>> promise;
    post([promise, work = std::move(job)]() mutable { promise.set_value(work()); });
    return promise.get_future();
  }

 private:
  struct Threads;

  void post(Callback callback);

  std::unique_ptr<Threads> threads_;
};

}  // namespace fstore
