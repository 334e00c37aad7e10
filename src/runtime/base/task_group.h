#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <utility>

#include "runtime/base/future.h"
#include "runtime/base/task.h"

namespace fstore {

// Owns concurrent tasks of one executor and cancels them when destroyed. Declare it after the members that its tasks
// use. A task must not destroy or cancel its own group.
class TaskGroup {
 public:
  TaskGroup() = default;
  ~TaskGroup() { cancel_all(); }
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;

  // Runs `task` until it first suspends.
  void spawn(Task<> task);

  template <typename T>
  Future<T> spawn(Task<T> task) {
    const Promise<T> promise;
    spawn(forward_result(std::move(task), promise));
    return promise.get_future();
  }

  [[nodiscard]] size_t get_task_count() const { return tasks_.size(); }
  // Resumes once at most `task_count` tasks are unfinished.
  Task<> wait_for_task_count(size_t task_count);
  Task<> join() { return wait_for_task_count(0); }
  void cancel_all();

 private:
  using Member = detail::TaskResult<void>;
  friend Member;

  template <typename T>
  static Task<> forward_result(Task<T> task, Promise<T> promise) {
    promise.set_value(co_await task);
  }

  void destroy_task(Member& member);
  void notify_waiters();

  boost::intrusive::list<Member> tasks_;
  bool has_waiters_ = false;
  Signal task_finished_;
};

}  // namespace fstore
