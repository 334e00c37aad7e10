#pragma once

#include "runtime/base/executor.h"
#include "runtime/base/task_group.h"

namespace fstore {
namespace detail {

template <typename T>
Task<> fulfill_promise(Task<T> task, Promise<T> promise) {
  promise.set_value(co_await task);
}

}  // namespace detail

// Thread-safe. Runs `task` in `tasks`, which belongs to `executor`. Discarding the result does not cancel it.
template <typename T>
Future<T> post_task(Executor& executor, TaskGroup& tasks, Task<T> task) {
  const Promise<T> promise;
  executor.post(
      [&tasks, task = detail::fulfill_promise(std::move(task), promise)]() mutable { tasks.spawn(std::move(task)); });
  return promise.get_future();
}

}  // namespace fstore
