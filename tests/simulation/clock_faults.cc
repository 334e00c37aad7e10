#include "simulation/clock_faults.h"

#include <spdlog/spdlog.h>

namespace fstore::simulation {
namespace {

constexpr Duration kMaxClockError = 30min;
// The store's `Date` may not reveal an error of up to 1.1 s.
constexpr Duration kMinDetectedError = 1100ms + kTimeRoundingError;

}  // namespace

Task<> ClockFaults::step_clocks() {
  const bool is_store_wrong = random_.draw_chance(0.33);
  const auto min_error = random_.draw_value<Duration>({20ms, kMinDetectedError});
  ClockTolerances& tolerances = store_.get_clock_tolerances();
  for (const Duration max_gap = random_.draw_duration(200ms, 5s);;
       co_await sleep_for(random_.draw_duration(1ms, max_gap))) {
    const size_t index = workload_.choose_node(/*prefers_primary=*/random_.draw_chance(0.5));
    const Duration size = random_.draw_duration(min_error, random_.draw_value<Duration>({10s, kMaxClockError}));
    const Duration error = random_.draw_value({-1, 0, 1}) * size;
    has_wrong_clock_ |= error != 0s;
    max_error_ = std::max(max_error_, error);
    tolerances.late = std::max(tolerances.late, max_error_ + kTimeRoundingError);
    if (is_store_wrong) {
      spdlog::info("fault: the store's clock is ahead by {} ms", to_milliseconds(error));
      cluster_.get_bucket().set_date_error(error);
    } else {
      spdlog::info("fault: the wall clock of node{} is ahead by {} ms", index, to_milliseconds(error));
      cluster_.get_node(index).set_wall_clock_error(error);
      if (error != 0s && size < kMinDetectedError)
        tolerances.early = std::max(tolerances.early, size + kTimeRoundingError);
    }
    if (random_.draw_chance(0.2)) tasks_.spawn(faults_.promote_nodes(index));
  }
}

void ClockFaults::stop_faults() {
  tasks_.cancel_all();
  cluster_.get_bucket().set_date_error({});
  for (SimulatedNode& node : cluster_.get_nodes()) node.set_wall_clock_error({});
}

// New deadlines then count from the upper bound of the store's clock. Right clocks disagree only while slow responses
// leave its bounds over 1.2 s apart.
void ClockFaults::observe_disagreement() {
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (!node.is_running() || &node.get_executor(ExecutorRole::kControl) != &Executor::get_current()) continue;
    const TimeRange range = node.get_store().get_dates().find_range(get_current_time()).value_or(TimeRange());
    const Duration width = std::chrono::milliseconds(range.max_ms - range.min_ms);
    Duration& tolerance = store_.get_clock_tolerances().late;
    if (has_wrong_clock_ || width > 1200ms) tolerance = std::max(tolerance, max_error_ + width + kTimeRoundingError);
  }
}

}  // namespace fstore::simulation
