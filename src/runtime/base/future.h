#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "runtime/base/result.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace fstore {

// The result of an operation that is already running, possibly on another thread. It has one consumer, and
// discarding it does not stop the operation.
template <typename T>
class Future {
 public:
  [[nodiscard]] bool is_ready() const { return state_->signal.get_generation() != 0; }

  // Requires is_ready().
  T take_value() {
    FSTORE_CHECK(is_ready());
    return std::move(*state_->value);  // NOLINT(bugprone-unchecked-optional-access): set before the notification.
  }

  // Resumes when the value is ready or at `deadline`; is_ready() distinguishes the two.
  Signal::Awaiter wait_until_ready(TimePoint deadline) { return state_->signal.wait_for_change(0, deadline); }

  auto operator co_await() {
    struct Awaiter {
      Future future;
      Signal::Awaiter wait;
      [[nodiscard]] bool await_ready() const { return future.is_ready(); }
      bool await_suspend(std::coroutine_handle<> coroutine) { return wait.await_suspend(coroutine); }
      T await_resume() { return future.take_value(); }
    };
    return Awaiter{*this, wait_until_ready(kNoDeadline)};
  }

 private:
  template <typename>
  friend class Promise;

  struct State {
    std::optional<T> value;
    Signal signal;
  };

  explicit Future(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

// The producer's side of a Future. If it is destroyed without a value, the Future never becomes ready.
template <typename T>
class Promise {
 public:
  [[nodiscard]] Future<T> get_future() const { return Future<T>(state_); }

  // Called at most once, from any thread.
  void set_value(T value) {
    FSTORE_CHECK(!state_->value);
    state_->value.emplace(std::move(value));
    state_->signal.notify_all();
  }

 private:
  using State = typename Future<T>::State;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

template <typename T>
Future<T> make_ready_future(T value) {
  Promise<T> promise;
  promise.set_value(std::move(value));
  return promise.get_future();
}

}  // namespace fstore
