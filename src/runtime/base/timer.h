#pragma once

#include <optional>

#include "runtime/base/executor.h"

namespace fstore {

// At most one pending call on the executor that has constructed it. Destroying it cancels the call.
class Timer {
 public:
  Timer() = default;
  ~Timer() { cancel(); }
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  [[nodiscard]] bool is_pending() const { return id_.has_value(); }
  template <typename Function>
  void start(TimePoint time, Function function) {
    cancel();
    id_ = executor_.start_timer(time, [this, function] {
      id_.reset();
      function();
    });
  }
  void cancel() {
    if (id_) executor_.cancel_timer(*std::exchange(id_, std::nullopt));
  }

 private:
  Executor& executor_ = Executor::get_current();
  std::optional<TimerId> id_;
};

}  // namespace fstore
