#include "runtime/base/task_group.h"

namespace fstore {

void TaskGroup::spawn(Task<> task) {
  const auto entry = tasks_.emplace(tasks_.end());
  entry->emplace(run_and_remove(std::move(task), entry)).coroutine_.resume();
}

Task<> TaskGroup::run_and_remove(Task<> task, std::list<std::optional<Task<>>>::iterator entry) {
  // Erasing the entry destroys this coroutine, which is allowed only while it is suspended.
  struct Removal : std::suspend_always {
    TaskGroup* group;
    std::list<std::optional<Task<>>>::iterator entry;
    void await_suspend(std::coroutine_handle<> /*coroutine*/) const {
      std::list<std::optional<Task<>>> finished;
      finished.splice(finished.end(), group->tasks_, entry);
      group->task_finished_.notify_all();
    }
  };
  co_await task;
  co_await Removal{{}, this, entry};
}

Task<> TaskGroup::wait_for_task_count(size_t task_count) {
  while (tasks_.size() > task_count) co_await task_finished_.wait();
}

void TaskGroup::cancel_all() {
  while (!tasks_.empty()) tasks_.pop_back();
  task_finished_.notify_all();
}

}  // namespace fstore
