#include "runtime/base/standby_thread.h"

#include <fmt/core.h>
#include <unistd.h>

#include <fstream>

namespace fstore {
namespace {

constexpr Duration kInspectionInterval = 10ms;
// A call can also sleep briefly for a lock or a page fault, so a second inspection has to confirm the first.
constexpr Duration kConfirmationDelay = 1ms;

// A thread that only waits for a CPU is runnable. Without /proc, every thread counts as asleep.
bool is_thread_runnable(pid_t thread_id) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread_id)), status);
  const size_t name_end = status.rfind(')');
  return name_end != std::string::npos && status.compare(name_end, 3, ") R") == 0;
}

}  // namespace

StandbyThread::StandbyThread(EventLoop& loop) : loop_(loop) { own_loop_.start_thread("standby"); }

bool StandbyThread::call_with_standby(absl::FunctionRef<void()> call) {
  if (thread_id_.load(std::memory_order_relaxed) == 0) thread_id_ = gettid();
  state_ = State::kInCall;
  has_new_call_ = true;
  if (!is_inspecting_ && !is_inspecting_.exchange(true)) own_loop_.post([this] { inspect_loop(/*was_asleep=*/false); });
  call();
  State expected = State::kInCall;
  if (state_.compare_exchange_strong(expected, State::kNoCall)) return false;
  has_call_returned_ = true;
  loop_.post([] {});
  state_.wait(State::kSubstituting);
  has_call_returned_ = false;
  return true;
}

void StandbyThread::inspect_loop(bool was_asleep) {
  // Either a new call sees that the inspections have ended, or this one sees that call.
  is_inspecting_ = false;
  const bool has_new_call = has_new_call_.exchange(false);
  const bool is_in_call = state_ == State::kInCall;
  if ((!has_new_call && !is_in_call) || is_inspecting_.exchange(true)) return;
  const bool is_asleep = is_in_call && !is_thread_runnable(thread_id_) && state_ == State::kInCall;
  State expected = State::kInCall;
  if (is_asleep && was_asleep && state_.compare_exchange_strong(expected, State::kSubstituting)) {
    loop_.run_as_substitute(has_call_returned_);
    state_ = State::kNoCall;
    state_.notify_one();
  }
  own_loop_.start_timer(own_loop_.get_time() + (is_asleep ? kConfirmationDelay : kInspectionInterval),
                        [this, is_asleep] { inspect_loop(is_asleep); });
}

}  // namespace fstore
