#pragma once

#include <algorithm>
#include <deque>

#include "tools/history/event.h"

namespace fstore::history {

// The highest position observed before each point in time. Observations that arrive out of order only lower the
// results, so a result is always a valid lower bound.
class PositionTimeline {
 public:
  void add_observation(TimePoint time, Position position) {
    if (position <= get_highest_position()) return;
    steps_.push_back({steps_.empty() ? time : std::max(time, steps_.back().time), position});
  }

  [[nodiscard]] Position get_highest_position() const { return steps_.empty() ? 0 : steps_.back().position; }

  [[nodiscard]] Position find_position_before(TimePoint time) const {
    const auto next = std::ranges::lower_bound(steps_, time, {}, &Step::time);
    return next == steps_.begin() ? 0 : std::prev(next)->position;
  }

  // Keeps the results for `time` and later.
  void prune_before(TimePoint time) {
    while (steps_.size() > 1 && steps_[1].time < time) steps_.pop_front();
  }

 private:
  struct Step {
    TimePoint time;
    Position position;
  };

  std::deque<Step> steps_;
};

}  // namespace fstore::history
