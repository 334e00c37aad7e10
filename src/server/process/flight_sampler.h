#pragma once

#include <deque>
#include <span>

#include "runtime/base/event_loop.h"
#include "server/monitoring/info.h"

namespace fstore {

// Feeds the FlightRecorder from the node's counters, its threads and the kernel, and logs the slow seconds. It is
// constructed before the loops run, and destroyed after they have stopped.
class FlightSampler {
 public:
  FlightSampler(FlightRecorder& recorder, std::span<EventLoop> reader_loops, EventLoop& warm_loop);

  // Called on the executor of INFO, several times a second.
  void observe_condition(const NodeCondition& condition);

 private:
  // The kernel's accounts of one loop's thread. They read as 0 until the loop runs.
  class ThreadAccounts {
   public:
    explicit ThreadAccounts(EventLoop& loop);
    [[nodiscard]] uint64_t read_cpu_us() const;
    [[nodiscard]] uint64_t read_run_delay_us() const;

   private:
    clockid_t cpu_clock_ = 0;
    std::optional<RunDelayReader> run_delay_;
    std::atomic<bool> is_open_ = false;
  };

  // Measures the long intervals between a reader's polls, in which requests wait where no histogram sees them.
  class alignas(64) ReaderProbe final : private EventLoop::Poller {
   public:
    explicit ReaderProbe(EventLoop& loop) : accounts(loop), loop_(loop) { loop.add_poller(*this); }
    ~ReaderProbe() override { loop_.remove_poller(*this); }

    ThreadAccounts accounts;
    Counter stall_us;
    Counter sleep_us;

   private:
    bool poll() override;

    EventLoop& loop_;
    TimePoint poll_time_ = kNoDeadline;
    Duration wait_time_{};
  };

  [[nodiscard]] FlightSample take_sample(const NodeCondition& condition) const;

  FlightRecorder& recorder_;
  std::deque<ReaderProbe> readers_;
  ThreadAccounts warm_;
  TimePoint next_sample_time_ = kDistantPast;
  TimePoint next_log_time_ = kDistantPast;
};

}  // namespace fstore
