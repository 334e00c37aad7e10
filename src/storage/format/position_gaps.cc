#include "storage/format/position_gaps.h"

#include <algorithm>

namespace fstore {

void PositionGaps::add_gap(PositionGap gap) {
  const auto next = std::ranges::lower_bound(gaps_, gap.start, {}, &PositionGap::start);
  if (!gap.is_valid() || (next != gaps_.end() && *next == gap)) return;
  gaps_.insert(next, gap);
  total_length_ += gap.end - gap.start;
}

const PositionGap* PositionGaps::find_gap(Position position) const {
  const auto gap = std::ranges::upper_bound(gaps_, position, {}, &PositionGap::end);
  return gap != gaps_.end() && gap->start < position ? &*gap : nullptr;
}

std::vector<PositionGap> PositionGaps::list_gaps(Position start, Position end) const {
  const auto first = std::ranges::lower_bound(gaps_, start, {}, &PositionGap::start);
  return {first, std::ranges::upper_bound(first, gaps_.end(), end, {}, &PositionGap::end)};
}

}  // namespace fstore
