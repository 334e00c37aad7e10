#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace fstore {

namespace detail {

template <typename T>
struct TaskResult {
  std::optional<T> value;
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }  // NOLINT(bugprone-unchecked-optional-access): set by co_return.
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take_value() {}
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
        return coroutine.promise().continuation;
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
