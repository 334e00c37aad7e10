// Deterministic execution of any number of executors on one thread, in virtual time.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <type_traits>
#include <vector>

#include "runtime/base/executor.h"
#include "runtime/base/task_group.h"

namespace fstore {

class Scheduler;

// Only get_time() is thread-safe: everything else that uses it runs on the thread of its Scheduler.
class VirtualExecutor final : public Executor {
 public:
  VirtualExecutor(const Scheduler& scheduler, Duration clock_offset)
      : scheduler_(scheduler), clock_offset_(clock_offset) {}

  [[nodiscard]] TimePoint get_time() const override;
  // The same on all executors, apart from set_wall_clock_error().
  [[nodiscard]] uint64_t get_wall_time_ms() const override;
  void set_wall_clock_error(Duration error) { wall_clock_error_ = error; }
  void post(Callback callback) override;
  TimerId start_timer(TimePoint time, Callback callback) override;
  void cancel_timer(TimerId timer) override;

  // A paused executor keeps its callbacks and timers, and its clock advances.
  void pause() { is_paused_ = true; }
  void resume() { is_paused_ = false; }
  // Models preemption: after a callback that leaves another one runnable, the executor stalls for `draw_stall()`.
  void set_preemption(std::function<Duration()> draw_stall) { draw_stall_ = std::move(draw_stall); }
  // Drops all pending and future callbacks. The executor stays valid until its Scheduler is destroyed.
  void kill();

 private:
  friend class Scheduler;

  // The scheduler time at which a callback can run next, or kNoDeadline.
  [[nodiscard]] TimePoint get_next_run_time() const;
  void run_one_callback();
  void apply_preemption();

  const Scheduler& scheduler_;
  Duration clock_offset_;
  Duration wall_clock_error_{};
  std::deque<Callback> posted_;
  std::map<TimerId, Callback> timers_;
  uint64_t next_timer_serial_ = 1;
  std::function<Duration()> draw_stall_;
  TimePoint stall_end_time_;
  bool is_paused_ = false;
  bool is_killed_ = false;
  bool prefers_timer_ = false;
};

// Runs one callback at a time, on a runnable executor that `seed` selects. When none is runnable, time jumps to the
// next timer. Declare it before everything that uses its executors.
class Scheduler {
 public:
  static constexpr Duration kDefaultTimeout = 60s;
  static constexpr TimePoint kStartTime{1h};

  explicit Scheduler(uint64_t seed = 1) : random_(seed) {}
  ~Scheduler();
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;

  // The clock of the new executor reads get_time() + `clock_offset`.
  VirtualExecutor& create_executor(Duration clock_offset = {});

  [[nodiscard]] TimePoint get_time() const { return time_; }
  [[nodiscard]] uint64_t get_step_count() const { return step_count_; }

  // Tests `predicate` after every callback. Returns false if it is still false after `timeout` of virtual time.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> predicate, Duration timeout = kDefaultTimeout);
  // run_for(0s) runs everything that is runnable without advancing time.
  void run_for(Duration duration);

  // Returns the value of `future`. Aborts if it is not ready within `timeout`.
  template <typename T>
  T wait_for_future(Future<T> future, Duration timeout = kDefaultTimeout) {
    FSTORE_CHECK(run_until([&] { return future.is_ready(); }, timeout));
    return future.take_value();
  }

  // Runs `task` on `executor` and returns its result. Aborts if it does not finish within `timeout`.
  template <typename T>
  T run_task(Executor& executor, Task<T> task, Duration timeout = kDefaultTimeout) {
    const Executor::Scope scope(executor);
    TaskGroup tasks;
    if constexpr (std::is_void_v<T>) {
      tasks.spawn(std::move(task));
      FSTORE_CHECK(run_until([&] { return tasks.get_task_count() == 0; }, timeout));
    } else {
      return wait_for_future(tasks.spawn(std::move(task)), timeout);
    }
  }

 private:
  // Returns false, with the time at `deadline`, if no callback can run by then.
  bool run_step(TimePoint deadline);

  std::mt19937_64 random_;
  std::atomic<TimePoint> time_{kStartTime};
  uint64_t step_count_ = 0;
  std::vector<std::unique_ptr<VirtualExecutor>> executors_;
  std::vector<VirtualExecutor*> live_executors_;
  std::vector<VirtualExecutor*> candidates_;
};

}  // namespace fstore
