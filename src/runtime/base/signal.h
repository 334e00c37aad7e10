// Suspension of coroutines until a notification or a deadline. Every other awaitable is built on this one.
#pragma once

#include <atomic>
#include <boost/container/small_vector.hpp>
#include <coroutine>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"

namespace fstore {

// A thread-safe condition. A waiter resumes on its own executor, never inside notify_all(). Destroying a suspended
// coroutine, on its executor, cancels the wait.
class Signal {
  struct Waiter;

 public:
  class [[nodiscard]] Awaiter {
   public:
    Awaiter(Signal* signal, uint64_t generation, TimePoint deadline)
        : signal_(signal), generation_(generation), deadline_(deadline) {}
    ~Awaiter();
    Awaiter(const Awaiter&) = delete;
    Awaiter& operator=(const Awaiter&) = delete;

    static bool await_ready() { return false; }
    bool await_suspend(std::coroutine_handle<> coroutine);
    void await_resume() const {}

   private:
    Signal* signal_;
    uint64_t generation_;
    TimePoint deadline_;
    std::shared_ptr<Waiter> waiter_;
    std::optional<TimerId> timer_;
  };

  // The number of notifications so far. Read it before testing a condition that another thread changes.
  [[nodiscard]] uint64_t get_generation() const { return generation_.load(); }

  // Resumes once the generation differs from `generation`, or at `deadline`.
  Awaiter wait_for_change(uint64_t generation, TimePoint deadline = kNoDeadline) {
    return {this, generation, deadline};
  }
  // For a condition that only the calling executor changes.
  Awaiter wait(TimePoint deadline = kNoDeadline) { return {this, get_generation(), deadline}; }

  void notify_all();

 private:
  using Waiters = boost::container::small_vector<std::shared_ptr<Waiter>, 1>;

  Mutex mutex_;
  std::atomic<uint64_t> generation_ = 0;
  Waiters waiters_ ABSL_GUARDED_BY(mutex_);
};

inline Signal::Awaiter sleep_until(TimePoint time) { return {nullptr, 0, time}; }
inline Signal::Awaiter sleep_for(Duration duration) { return sleep_until(get_current_time() + duration); }
// Lets the executor run its other pending work.
inline Signal::Awaiter yield_to_executor() { return sleep_until(kDistantPast); }

}  // namespace fstore
