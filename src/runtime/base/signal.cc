#include "runtime/base/signal.h"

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
      std::erase_if(waiters, [](const auto& waiter) { return waiter->is_finished.load(); });
      waiters.reserve(2 * waiters.size());
    }
    waiters.push_back(waiter_);
  }
  if (deadline_ != kNoDeadline) {
    timer_ = waiter_->executor->start_timer(deadline_, [waiter = waiter_] { waiter->resume(); });
  }
  return true;
}

void Signal::notify_all() {
  std::vector<std::shared_ptr<Waiter>> waiters;
  {
    const MutexLock lock(mutex_);
    ++generation_;
    waiters.swap(waiters_);
  }
  for (const auto& waiter : waiters) {
    if (!waiter->is_finished) waiter->executor->post([waiter] { waiter->resume(); });
  }
}

}  // namespace fstore
