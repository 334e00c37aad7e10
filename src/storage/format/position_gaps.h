// A database skips positions wherever another history may have continued from the same state: in a copy, in a
// duplicate, and from stored format 5 on in each term, which may follow a rollback of the store. A token inside a gap
// therefore names a write that this database lacks.
#pragma once

#include <vector>

#include "storage/format/types.h"

namespace fstore {

// `start` and `end` name the same state. The positions strictly between them are skipped.
struct PositionGap {
  Position start = 0;
  Position end = 0;

  [[nodiscard]] bool is_valid() const { return start < end; }
  [[nodiscard]] bool skips_position(Position position) const { return start < position && position < end; }
  bool operator==(const PositionGap&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.start, self.end); }
};

// Disjoint, and ordered by position.
class PositionGaps {
 public:
  // Merges `gap` with those that it overlaps: the gap of a copy contains all later ones of its source.
  void add_gap(PositionGap gap);
  // Null unless `position` is skipped.
  [[nodiscard]] const PositionGap* find_gap(Position position) const;
  // Returns the gaps that start at or after `start` and end at or before `end`.
  [[nodiscard]] std::vector<PositionGap> list_gaps(Position start = 0, Position end = UINT64_MAX) const;
  [[nodiscard]] uint64_t get_total_length() const { return total_length_; }

 private:
  std::vector<PositionGap> gaps_;
  uint64_t total_length_ = 0;
};

}  // namespace fstore
