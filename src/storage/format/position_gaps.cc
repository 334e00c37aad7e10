#include "storage/format/position_gaps.h"

#include <algorithm>

namespace fstore {

void PositionGaps::add_gap(PositionGap gap) {
  if (!gap.is_valid()) return;
  const auto first = std::ranges::upper_bound(gaps_, gap.start, {}, &PositionGap::end);
  auto last = first;
  for (; last != gaps_.end() && last->start < gap.end; ++last) {
    gap = {std::min(gap.start, last->start), std::max(gap.end, last->end)};
    total_length_ -= last->end - last->start;
  }
  gaps_.insert(gaps_.erase(first, last), gap);
  total_length_ += gap.end - gap.start;
}

const PositionGap* PositionGaps::find_gap(Position position) const {
  const auto gap = std::ranges::upper_bound(gaps_, position, {}, &PositionGap::end);
  return gap != gaps_.end() && gap->skips_position(position) ? &*gap : nullptr;
}

std::vector<PositionGap> PositionGaps::list_gaps(Position start, Position end) const {
  const auto first = std::ranges::lower_bound(gaps_, start, {}, &PositionGap::start);
  return {first, std::ranges::upper_bound(first, gaps_.end(), end, {}, &PositionGap::end)};
}

}  // namespace fstore
