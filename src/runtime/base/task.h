#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <coroutine>
#include <exception>
#include <optional>
#include <type_traits>
#include <utility>

namespace fstore {

class TaskGroup;

namespace detail {

template <typename T>
struct TaskResult {
  std::optional<T> value;
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }  // NOLINT(bugprone-unchecked-optional-access): set by co_return.
};

// Only such a task can be spawned. Its frame is then the node of its group's list.
template <>
struct TaskResult<void> : boost::intrusive::list_base_hook<> {
  void return_void() {}
  void take_value() {}
  // Destroys a spawned task that has finished.
  void leave_group();

  TaskGroup* group = nullptr;
};

}  // namespace detail

// A coroutine that starts when it is awaited or spawned in a TaskGroup. It stays on one executor. Destroying a
// suspended Task cancels it, along with the tasks that it awaits. Reference parameters must outlive it.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : detail::TaskResult<T> {
    std::coroutine_handle<> continuation = std::noop_coroutine();

    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> coroutine) noexcept {
        const std::coroutine_handle<> next = coroutine.promise().continuation;
        if constexpr (std::is_void_v<T>) {
          if (coroutine.promise().group != nullptr) coroutine.promise().leave_group();
        }
        return next;
      }
    };

    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() noexcept { std::terminate(); }
  };

  Task(Task&& other) noexcept : coroutine_(std::exchange(other.coroutine_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(coroutine_, other.coroutine_);
    return *this;
  }
  ~Task() {
    if (coroutine_) coroutine_.destroy();
  }

  [[nodiscard]] bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) {
    coroutine_.promise().continuation = continuation;
    return coroutine_;
  }
  T await_resume() { return coroutine_.promise().take_value(); }

 private:
  friend class TaskGroup;
  explicit Task(std::coroutine_handle<promise_type> coroutine) : coroutine_(coroutine) {}

  std::coroutine_handle<promise_type> coroutine_;
};

}  // namespace fstore
