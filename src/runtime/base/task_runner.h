#pragma once

#include <future>
#include <string>
#include <utility>

#include "runtime/base/event_loop.h"
#include "runtime/base/task_group.h"

namespace fstore {

// Lets blocking code run coroutines, on a thread of its own. It must outlive whatever completes their futures.
class TaskRunner {
 public:
  explicit TaskRunner(std::string thread_name) { loop_.start_thread(std::move(thread_name)); }
  ~TaskRunner() { loop_.stop(); }

  // Thread-safe. Blocks until `task` has finished.
  template <typename T>
  T run_task(Task<T> task) {
    std::promise<T> promise;
    std::future<T> result = promise.get_future();
    loop_.post([this, task = std::move(task), promise = std::move(promise)]() mutable {
      tasks_.spawn(forward_result(std::move(task), std::move(promise)));
    });
    // ThreadSanitizer runs no signal handler on a thread that stays in one futex wait.
    while (result.wait_for(std::chrono::seconds(1)) == std::future_status::timeout) {
    }
    return result.get();
  }

 private:
  template <typename T>
  static Task<> forward_result(Task<T> task, std::promise<T> promise) {
    promise.set_value(co_await task);
  }

  EventLoop loop_;
  TaskGroup tasks_;
};

}  // namespace fstore
