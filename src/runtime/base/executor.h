// The source of time and scheduling for all protocol logic, so that a simulator can replace both.
#pragma once

#include <absl/functional/any_invocable.h>

#include <chrono>
#include <compare>
#include <cstdint>

namespace fstore {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// CLOCK_BOOTTIME: monotonic, and it advances while the machine is suspended. Readings with different ids are never
// compared.
struct BootClock {
  static std::chrono::time_point<BootClock, Duration> now();
  // Equal only for the processes of one boot of a machine that have the same clock offsets. 0 if it is unknown.
  static uint64_t get_id();
  using duration = Duration;
};
using TimePoint = std::chrono::time_point<BootClock, Duration>;

inline constexpr TimePoint kNoDeadline = TimePoint::max();
// Earlier than any clock reading, yet far enough from the minimum that differences do not overflow.
inline constexpr TimePoint kDistantPast{Duration::min() / 4};

inline int64_t to_milliseconds(Duration duration) { return duration / 1ms; }

// The Unix time, for code that runs on no executor.
uint64_t read_system_time_ms();

using Callback = absl::AnyInvocable<void()>;

struct TimerId {
  TimePoint time;
  uint64_t serial = 0;
  auto operator<=>(const TimerId&) const = default;
};

// Runs callbacks one at a time. An executor must outlive everything that can post to it.
class Executor {
 public:
  virtual ~Executor() = default;

  // Thread-safe.
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  // Thread-safe. Identifies the clock of get_time() across processes, unless it is 0.
  [[nodiscard]] virtual uint64_t get_clock_id() const { return 0; }
  // Thread-safe. The Unix time, which can jump. It only dates the history of a database.
  [[nodiscard]] virtual uint64_t get_wall_time_ms() const { return read_system_time_ms(); }
  // Thread-safe. Callbacks posted by one thread run in order.
  virtual void post(Callback callback) = 0;

  // Timers are used from this executor only, or while it is not running.
  virtual TimerId start_timer(TimePoint time, Callback callback) = 0;
  // Does nothing if the timer has fired.
  virtual void cancel_timer(TimerId timer) = 0;

  // The executor that is running the calling code.
  static Executor& get_current();

  // Makes an executor current on this thread for the lifetime of the scope.
  class Scope {
   public:
    explicit Scope(Executor& executor);
    ~Scope();
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;

   private:
    Executor* previous_;
  };
};

inline TimePoint get_current_time() { return Executor::get_current().get_time(); }
inline uint64_t get_wall_time_ms() { return Executor::get_current().get_wall_time_ms(); }

}  // namespace fstore
