// The mutations that read a row: the conditions of ROW.CAS, the increments of ROW.INCRBY, and updates.
#pragma once

#include <optional>
#include <string_view>

#include "cluster/primary/write.h"

namespace fstore {

struct Increment {
  static constexpr bool kIsFixedWidth = true;
  int64_t delta = 0;
  int64_t min_value = INT64_MIN;  // Of the result, like the next one.
  int64_t max_value = INT64_MAX;
  uint64_t command_index = 0;  // In its transaction, for the reply.
};

// The row that an update has found.
struct OldRow {
  bool exists = false;
  uint64_t deadline_ms = kNoDeadlineMs;
  size_t value_bytes = 0;
  std::optional<int64_t> integer;  // If the update is an increment, and the row is missing or holds one.
  std::string value;               // If needs_old_value(), and it is not too large.
};

struct ConditionResult {
  enum class Verdict : uint8_t { kHolds, kViolated, kNotInteger, kMissingPages };

  Verdict verdict = Verdict::kHolds;
  int64_t new_value = 0;  // Of an increment that holds.
  OldRow old_row;         // For an update, which always holds. Other conditions have only the deadline.
};

// Accepts only decimal digits, after an optional minus sign.
std::optional<int64_t> parse_decimal_integer(std::string_view text);

// `row` is the newest version. A missing row is passed as a deletion. A value over `max_copied_bytes` is not copied.
ConditionResult evaluate_condition(const Mutation& condition, const Row& row, const WriteTime& time,
                                   size_t max_copied_bytes);

}  // namespace fstore
