#include "cluster/primary/condition.h"

#include <charconv>

#include "cluster/primary/row_update.h"
#include "storage/format/coding.h"

namespace fstore {

std::optional<int64_t> parse_decimal_integer(std::string_view text) {
  constexpr size_t kMaxTextBytes = 256;  // Leading zeros do not overflow, so nothing else bounds the time.
  if (text.size() > kMaxTextBytes) return std::nullopt;
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

namespace {

ConditionResult evaluate_on_value(const Mutation& condition, std::optional<std::string_view> value) {
  using enum ConditionResult::Verdict;
  if (condition.type == Mutation::Type::kUpdateRow) return {.old_row = describe_old_row(condition.update, value)};
  if (condition.type == Mutation::Type::kExpectAbsent) return {value ? kViolated : kHolds};
  if (condition.type == Mutation::Type::kExpectValue) return {value == condition.value ? kHolds : kViolated};
  const std::optional<int64_t> old_value = parse_decimal_integer(value.value_or("0"));
  if (!old_value) return {kNotInteger};
  const auto increment = decode_valid_value<Increment>(condition.value);
  int64_t new_value = 0;
  const bool overflows = __builtin_add_overflow(*old_value, increment.delta, &new_value);
  return {overflows || new_value < increment.min_value || new_value > increment.max_value ? kViolated : kHolds,
          new_value};
}

}  // namespace

ConditionResult evaluate_condition(const Mutation& condition, const Row& row, const WriteTime& time,
                                   size_t max_copied_bytes) {
  if (row.is_absent_at(time.log_time_ms)) return evaluate_on_value(condition, std::nullopt);
  ConditionResult result = evaluate_on_value(condition, row.value);
  result.old_row.deadline_ms = row.deadline_ms;
  if (row.value.size() <= max_copied_bytes && needs_old_value(condition, result.old_row, time))
    result.old_row.value = row.value;
  return result;
}

}  // namespace fstore
