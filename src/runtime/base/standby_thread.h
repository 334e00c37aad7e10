#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <atomic>

#include "runtime/base/event_loop.h"

namespace fstore {

// Lets an event loop make a system call that normally returns at once, but can sleep for any time. The loop's own
// thread makes the call, so nothing is handed over. If the standby thread finds it asleep in the call, the standby
// thread runs the loop until the call returns. Only one of them uses the loop's state at any time.
// See journal/disk-submission.md.
class StandbyThread {
 public:
  // It is constructed and destroyed while `loop` is not running.
  explicit StandbyThread(EventLoop& loop);

  // Called from a poller of the loop, which has nothing in progress. `call` uses no state of the loop, because the loop
  // may run meanwhile. Returns true if it did.
  bool call_with_standby(absl::FunctionRef<void()> call);
  // Called on the loop. True while its own thread is still in such a call, and no other one may start.
  [[nodiscard]] bool is_running_loop() const { return state_ != State::kNoCall; }
  // Runs `callback` on the standby thread, which cannot replace the loop's thread until it has returned.
  void post(Callback callback) { own_loop_.post(std::move(callback)); }

 private:
  enum class State : uint8_t { kNoCall, kInCall, kSubstituting };

  void inspect_loop(bool was_asleep);

  EventLoop& loop_;
  std::atomic<State> state_ = State::kNoCall;
  std::atomic<bool> has_new_call_ = false;  // Since the last inspection.
  std::atomic<pid_t> thread_id_ = 0;        // Of the loop's own thread.
  std::atomic<bool> is_inspecting_ = false;
  std::atomic<bool> has_call_returned_ = false;
  EventLoop own_loop_;
};

}  // namespace fstore
