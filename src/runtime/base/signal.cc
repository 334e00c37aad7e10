#include "runtime/base/signal.h"

#include <algorithm>
#include <utility>

namespace fstore {

struct Signal::Waiter {
  Executor* executor = nullptr;
  std::coroutine_handle<> coroutine;  // Null once resumed or cancelled. Accessed on `executor` only.
  std::atomic<bool> is_finished = false;

  void resume() {
    if (coroutine) std::exchange(coroutine, nullptr).resume();
  }
};

Signal::Awaiter::~Awaiter() {
  if (!waiter_) return;
  waiter_->coroutine = nullptr;
  waiter_->is_finished = true;
  if (timer_) waiter_->executor->cancel_timer(*timer_);
}

bool Signal::Awaiter::await_suspend(std::coroutine_handle<> coroutine) {
  waiter_ = std::make_shared<Waiter>();
  waiter_->executor = &Executor::get_current();
  waiter_->coroutine = coroutine;
  if (signal_ != nullptr) {
    const MutexLock lock(signal_->mutex_);
    if (signal_->generation_ != generation_) return false;
    auto& waiters = signal_->waiters_;
    if (waiters.size() == waiters.capacity()) {  // Amortized removal of waits that timed out or were cancelled.
      const auto is_finished = [](const auto& waiter) { return waiter->is_finished.load(); };
      waiters.erase(std::ranges::remove_if(waiters, is_finished).begin(), waiters.end());
      waiters.reserve(2 * waiters.size());
    }
    waiters.push_back(waiter_);
  }
  if (deadline_ != kNoDeadline) {
    timer_ = waiter_->executor->start_timer(deadline_, [waiter = waiter_.get()] { waiter->resume(); });
  }
  return true;
}

void Signal::notify_all() {
  MutexLock lock(mutex_);
  ++generation_;
  Waiters waiters = std::move(waiters_);
  waiters_.clear();
  lock.unlock();
  for (std::shared_ptr<Waiter>& waiter : waiters) {
    Executor& executor = *waiter->executor;
    if (!waiter->is_finished) executor.post([resumed = std::move(waiter)] { resumed->resume(); });
  }
}

}  // namespace fstore
