// The mutations that read a row: the conditions of ROW.CAS, and the increments of ROW.INCRBY.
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

struct ConditionResult {
  enum class Verdict : uint8_t { kHolds, kViolated, kNotInteger, kMissingPages };

  Verdict verdict = Verdict::kHolds;
  int64_t new_value = 0;  // Of an increment that holds.
};

// Accepts only decimal digits, after an optional minus sign.
std::optional<int64_t> parse_decimal_integer(std::string_view text);

// `value` is that of the row, if it exists.
ConditionResult evaluate_condition(const Mutation& condition, std::optional<std::string_view> value);

}  // namespace fstore
