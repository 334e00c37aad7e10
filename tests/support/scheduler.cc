#include "support/scheduler.h"

#include <algorithm>
#include <utility>

namespace fstore {

TimePoint VirtualExecutor::get_time() const { return scheduler_.get_time() + clock_offset_; }

uint64_t VirtualExecutor::get_wall_time_ms() const {
  return to_milliseconds(scheduler_.get_time().time_since_epoch() + wall_clock_error_);
}

void VirtualExecutor::post(Callback callback) {
  if (!is_killed_) posted_.push_back(std::move(callback));
}

TimerId VirtualExecutor::start_timer(TimePoint time, Callback callback) {
  const TimerId timer{time, next_timer_serial_++};
  if (!is_killed_) timers_.emplace(timer, std::move(callback));
  return timer;
}

// The callback is destroyed after it is unlinked, because its destructor can cancel other timers.
void VirtualExecutor::cancel_timer(TimerId timer) { const auto unlinked = timers_.extract(timer); }

void VirtualExecutor::kill() {
  is_killed_ = true;
  const Scope scope(*this);
  const auto posted = std::exchange(posted_, {});
  const auto timers = std::exchange(timers_, {});
}

TimePoint VirtualExecutor::get_next_run_time() const {
  if (is_paused_) return kNoDeadline;
  const TimePoint earliest_time = std::max(scheduler_.get_time(), stall_end_time_);
  if (!posted_.empty()) return earliest_time;
  if (timers_.empty() || timers_.begin()->first.time == kNoDeadline) return kNoDeadline;
  return std::max(earliest_time, timers_.begin()->first.time - clock_offset_);
}

void VirtualExecutor::run_one_callback() {
  const Scope scope(*this);
  // Due timers and posted callbacks alternate, so that neither kind starves the other.
  prefers_timer_ = !prefers_timer_;
  const bool has_due_timer = !timers_.empty() && timers_.begin()->first.time <= get_time();
  if (has_due_timer && (prefers_timer_ || posted_.empty())) {
    timers_.extract(timers_.begin()).mapped()();
    return;
  }
  Callback callback = std::move(posted_.front());
  posted_.pop_front();
  callback();
}

void VirtualExecutor::apply_preemption() {
  const TimePoint now = scheduler_.get_time();
  if (draw_stall_ && get_next_run_time() == now) stall_end_time_ = now + draw_stall_();
}

Scheduler::~Scheduler() {
  for (const auto& executor : executors_) executor->kill();
}

VirtualExecutor& Scheduler::create_executor(Duration clock_offset) {
  std::erase_if(live_executors_, [](const VirtualExecutor* executor) { return executor->is_killed_; });
  executors_.push_back(std::make_unique<VirtualExecutor>(*this, clock_offset));
  return *live_executors_.emplace_back(executors_.back().get());
}

bool Scheduler::run_until(absl::FunctionRef<bool()> predicate, Duration timeout) {
  const TimePoint deadline = get_time() + timeout;
  while (!predicate()) {
    if (!run_step(deadline)) return predicate();
  }
  return true;
}

void Scheduler::run_for(Duration duration) {
  const TimePoint deadline = get_time() + duration;
  while (run_step(deadline)) {
  }
}

bool Scheduler::run_step(TimePoint deadline) {
  TimePoint next_time = deadline;
  candidates_.clear();
  for (VirtualExecutor* executor : live_executors_) {
    const TimePoint run_time = executor->get_next_run_time();
    if (run_time < next_time) {
      next_time = run_time;
      candidates_.clear();
    }
    if (run_time == next_time) candidates_.push_back(executor);
  }
  time_ = std::max(get_time(), next_time);
  if (candidates_.empty()) return false;
  ++step_count_;
  VirtualExecutor& executor = *candidates_[random_() % candidates_.size()];
  executor.run_one_callback();
  executor.apply_preemption();
  return true;
}

}  // namespace fstore
