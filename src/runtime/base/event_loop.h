#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "runtime/base/busy_poller.h"
#include "runtime/base/executor.h"
#include "runtime/base/file_descriptor.h"
#include "runtime/base/loop_activity.h"
#include "runtime/base/mutex.h"
#include "runtime/base/time_slicer.h"

namespace fstore {

// The production executor: one thread around epoll.
class EventLoop final : public Executor {
 public:
  class Watcher {
   public:
    virtual ~Watcher() = default;
    // `events` is a mask of EPOLL* bits. A spurious call is possible after a descriptor number is reused.
    virtual void handle_events(uint32_t events) = 0;
  };

  // Work that the loop finds without a system call, such as the entries of a ring that is shared with the kernel.
  class Poller {
   public:
    virtual ~Poller() = default;
    // Called before each poll of the descriptors, also while the loop busy-polls, and after its watchers. Returns true
    // if it has done work. Work that arrives while the loop sleeps must wake it through a descriptor.
    virtual bool poll() = 0;
  };

  EventLoop();
  ~EventLoop() override;

  [[nodiscard]] TimePoint get_time() const override { return BootClock::now(); }
  [[nodiscard]] uint64_t get_clock_id() const override { return BootClock::get_id(); }
  void post(Callback callback) override;
  TimerId start_timer(TimePoint time, Callback callback) override;
  void cancel_timer(TimerId timer) override;

  // Timers are otherwise rounded up to 1 ms, which batches wakeups. Called while the loop is not running.
  void enable_precise_timers();

  // Called on this loop. It then polls for up to `poll_time` before it sleeps, when its BusyPoller allows it.
  void enable_busy_polling(Duration poll_time, int tolerated_delay_percent = kDefaultToleratedDelayPercent) {
    busy_poller_.emplace(poll_time, polled_time_, tolerated_delay_percent);
  }
  // Thread-safe. The CPU time of polls that returned no event.
  [[nodiscard]] Duration get_polled_time() const { return polled_time_; }

  // Its callbacks are then interrupted by a TimeSlicer. Called while the loop is not running.
  void enable_time_slicing() { is_time_sliced_ = true; }

  // Adds `descriptor`, or changes its EPOLL* mask. Called on this loop, or while it is not running.
  void watch(int descriptor, uint32_t events, Watcher& watcher);
  // The watcher gets no further call, even for events that were already collected.
  void unwatch(int descriptor);

  // Thread-safe. The first half of unwatch(), which lets another loop take over `descriptor` while this one is stalled.
  void remove_descriptor(int descriptor);
  // The second half. The number of `descriptor` may have been watched again since.
  void forget_watcher(int descriptor, const Watcher& watcher);

  // These three are thread-safe; see LoopActivity.
  [[nodiscard]] Duration get_wait_time(TimePoint now) const { return activity_.get_wait_time(now); }
  Duration measure_delay(TimePoint now, Duration min_wait_time);
  // Returns a prefix of `buffer` with level-triggered descriptors that are ready. The loop still gets their events.
  std::span<int> find_ready_descriptors(std::span<int> buffer);

  // These two are called while the loop is not running.
  void add_poller(Poller& poller) { pollers_.push_back(&poller); }
  void remove_poller(Poller& poller) { std::erase(pollers_, &poller); }

  // Called from a watcher. `callback` runs after the watchers of all events that were collected together, and before
  // any timer or posted callback.
  void call_after_watchers(Callback callback) { after_watchers_.push_back(std::move(callback)); }

  // `observer` gets the time after the watchers of each poll. Called while the loop is not running.
  void observe_polls(std::function<void(TimePoint)> observer) { poll_observer_ = std::move(observer); }

  // Runs on the calling thread until stop().
  void run();
  // Runs on the calling thread until `is_finished` or stop(), while the loop's own thread is blocked in a poller. See
  // StandbyThread.
  void run_as_substitute(const std::atomic<bool>& is_finished);
  // Runs on a new thread until stop(). `thread_name` has at most 15 characters.
  void start_thread(std::string thread_name);
  // Thread-safe. Joins the thread of start_thread() unless called from it. Pending callbacks do not run.
  void stop();

 private:
  void run_iteration();
  // Returns the time that the watchers took.
  Duration poll_descriptors();
  // Returns the result of epoll_wait(). An empty `timeout` never expires.
  int wait_for_events(std::span<epoll_event> events, std::optional<Duration> timeout);
  bool call_pollers();
  void call_watchers(std::span<const epoll_event> events);
  void run_due_timers(Duration budget);
  void run_posted_callbacks(Duration budget);
  void wake_up();

  FileDescriptor epoll_;
  FileDescriptor wakeup_;
  std::vector<Watcher*> watchers_;  // Indexed by descriptor.
  std::vector<Poller*> pollers_;
  std::vector<Callback> after_watchers_;
  std::function<void(TimePoint)> poll_observer_;
  std::map<TimerId, Callback> timers_;
  std::vector<Callback> taken_;  // From posted_. Those before the next index have run.
  size_t next_taken_index_ = 0;
  uint64_t next_timer_serial_ = 1;
  bool has_precise_timers_ = false;
  std::atomic<Duration> polled_time_{};
  std::optional<BusyPoller> busy_poller_;
  bool is_time_sliced_ = false;
  std::optional<TimeSlicer> time_slicer_;  // While the loop runs.

  LoopActivity activity_;
  Mutex mutex_;
  std::vector<Callback> posted_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> has_posted_ = false;
  std::atomic<bool> is_stopped_ = false;
  std::atomic<std::thread::id> running_thread_;
  std::thread thread_;
};

}  // namespace fstore
