#include "runtime/base/time_slicer.h"

#include <sched.h>
#include <unistd.h>

#include <cerrno>
#include <mutex>

#include "runtime/base/scheduling.h"

namespace fstore {
namespace {

// Null while the thread has no slicer, or none with a timer.
constinit thread_local std::atomic<TimeSlicer*> current_slicer = nullptr;

}  // namespace

TimeSlicer::TimeSlicer() {
  static std::once_flag once;
  std::call_once(once, [] {
    struct sigaction action{};
    action.sa_handler = handle_signal;
    action.sa_flags = SA_RESTART;
    FSTORE_CHECK(sigaction(SIGURG, &action, nullptr) == 0);
  });
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = SIGURG;
  event._sigev_un._tid = gettid();
  if (timer_create(CLOCK_MONOTONIC, &event, &timer_) != 0) return;  // RLIMIT_SIGPENDING can forbid it.
  current_slicer = this;
  // A yield discards the remainder of the kernel's slice, which is otherwise ten times as long.
  set_current_thread_slice(kSliceDuration);
}

TimeSlicer::~TimeSlicer() {
  if (current_slicer.exchange(nullptr) != nullptr) timer_delete(timer_);
}

void TimeSlicer::start() {
  is_started_ = true;
  set_timer(kSliceDuration);
}

void TimeSlicer::stop() {
  is_started_ = false;
  set_timer(Duration::zero());
}

void TimeSlicer::handle_signal(int /*signal_number*/) {
  TimeSlicer* slicer = current_slicer;
  if (slicer == nullptr || !slicer->is_started_) return;
  const int error_number = errno;
  sched_yield();
  ++slicer->yield_count_;
  slicer->start();  // A periodic timer would expire during the yield.
  errno = error_number;
}

void TimeSlicer::set_timer(Duration duration) {
  const itimerspec timeout{.it_value = {.tv_nsec = duration.count()}};
  if (current_slicer == this) timer_settime(timer_, 0, &timeout, nullptr);
}

}  // namespace fstore
