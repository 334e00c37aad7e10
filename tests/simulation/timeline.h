#pragma once

#include <algorithm>
#include <vector>

#include "base/executor.h"
#include "format/types.h"

namespace fstore::simulation {

// The highest position over time.
class Timeline {
 public:
  // Called in ascending order of `time`.
  void add_position(TimePoint time, Position position) {
    if (entries_.empty() || position > entries_.back().position) entries_.push_back({time, position});
  }

  [[nodiscard]] Position get_position_before(TimePoint time) const {
    const auto end = std::ranges::lower_bound(entries_, time, {}, &Entry::time);
    return end == entries_.begin() ? 0 : std::prev(end)->position;
  }
  [[nodiscard]] Position get_position_at(TimePoint time) const { return get_position_before(time + 1ns); }

 private:
  struct Entry {
    TimePoint time;
    Position position;
  };
  std::vector<Entry> entries_;
};

}  // namespace fstore::simulation
