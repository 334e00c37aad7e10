#include "admission/fair_semaphore.h"

namespace fstore {

void FairSemaphore::Awaiter::await_suspend(std::coroutine_handle<> coroutine) {
  coroutine_ = coroutine;
  semaphore_.executor_ = &Executor::get_current();
  semaphore_.queue_.push(*this, request_, cost_, get_current_time());
  semaphore_.schedule_dispatch();
}

Result<FairSemaphore::Permit> FairSemaphore::Awaiter::await_resume() {
  if (is_refused_) return make_refusal_error(semaphore_.resource_);
  if (!coroutine_) semaphore_.queue_.record_immediate_admission();
  return Permit(semaphore_, cost_);
}

FairSemaphore::~FairSemaphore() {
  if (timer_) executor_->cancel_timer(*timer_);
}

void FairSemaphore::set_capacity(uint64_t capacity) {
  capacity_ = capacity;
  if (!queue_.is_empty()) schedule_dispatch();
}

// Waiters resume from a timer, never inside the call that releases a permit.
void FairSemaphore::schedule_dispatch() {
  const TimePoint time = used_cost_ < capacity_ ? kDistantPast : queue_.get_next_refusal_time();
  if (time >= dispatch_time_) return;
  if (timer_) executor_->cancel_timer(*timer_);
  dispatch_time_ = time;
  timer_ = executor_->start_timer(time, [this] { dispatch_waiters(); });
}

void FairSemaphore::dispatch_waiters() {
  timer_.reset();
  dispatch_time_ = kDistantPast;  // The coroutines that resume here start no timer.
  const TimePoint now = executor_->get_time();
  while (true) {
    const bool has_capacity = used_cost_ < capacity_;
    auto* waiter = static_cast<Awaiter*>(has_capacity ? queue_.pop(now) : queue_.pop_refused(now));
    if (waiter == nullptr) break;
    waiter->is_refused_ = !has_capacity;
    waiter->coroutine_.resume();
  }
  dispatch_time_ = kNoDeadline;
  if (!queue_.is_empty()) schedule_dispatch();
}

}  // namespace fstore
