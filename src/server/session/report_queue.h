#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "runtime/base/executor.h"
#include "runtime/base/future.h"
#include "runtime/base/mutex.h"

namespace fstore {

// Runs the costly reports that clients request, such as INFO and CLIENT LIST, on an executor that also answers probes.
// At most one is posted at a time, so the executor's other work waits for one report only. Thread-safe.
class ReportQueue {
 public:
  // Flows take turns.
  struct Flow {
    std::string user;
    std::string_view command;  // A literal.

    auto operator<=>(const Flow&) const = default;
  };

  // `executor` is the same in all calls. Destroying the task cancels a report that has not started.
  template <typename Function>
  Task<std::invoke_result_t<Function>> run_report(Executor& executor, Flow flow, Function produce_report) {
    Promise<std::invoke_result_t<Function>> promise;
    const auto job = std::make_shared<Callback>(
        [promise, produce = std::move(produce_report)]() mutable { promise.set_value(produce()); });
    add_job(executor, std::move(flow), job);
    co_return co_await promise.get_future();
  }

 private:
  using Flows = std::map<Flow, std::deque<std::weak_ptr<Callback>>>;

  void add_job(Executor& executor, Flow flow, std::weak_ptr<Callback> job);
  void run_next_job(Executor& executor);
  // Returns null, and ends the run, if no job is left.
  std::shared_ptr<Callback> take_next_job();

  Mutex mutex_;
  Flows flows_ ABSL_GUARDED_BY(mutex_);  // None is empty.
  std::deque<Flows::iterator> turns_ ABSL_GUARDED_BY(mutex_);
  bool is_running_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace fstore
