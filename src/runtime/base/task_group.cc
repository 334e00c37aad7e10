#include "runtime/base/task_group.h"

namespace fstore {

void detail::TaskResult<void>::leave_group() {
  group->notify_waiters();
  group->destroy_task(*this);
}

void TaskGroup::spawn(Task<> task) {
  const auto coroutine = std::exchange(task.coroutine_, nullptr);
  coroutine.promise().group = this;
  tasks_.push_back(coroutine.promise());
  coroutine.resume();
}

Task<> TaskGroup::wait_for_task_count(size_t task_count) {
  while (tasks_.size() > task_count) {
    has_waiters_ = true;
    co_await task_finished_.wait();
  }
}

void TaskGroup::cancel_all() {
  while (!tasks_.empty()) destroy_task(tasks_.back());
  notify_waiters();
}

void TaskGroup::destroy_task(Member& member) {
  using TaskPromise = Task<>::promise_type;
  tasks_.erase(tasks_.iterator_to(member));
  std::coroutine_handle<TaskPromise>::from_promise(static_cast<TaskPromise&>(member)).destroy();
}

void TaskGroup::notify_waiters() {
  if (std::exchange(has_waiters_, false)) task_finished_.notify_all();
}

}  // namespace fstore
