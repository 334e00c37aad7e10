#include "cluster/primary/row_update.h"

#include <fmt/format.h>

#include "storage/format/coding.h"

namespace fstore {
namespace {

using Action = RowUpdate::Action;
using Effect = RowReport::Effect;

bool meets_conditions(const RowUpdate& update, const OldRow& row, uint64_t new_deadline_ms) {
  if (!row.exists && (update.action == Action::kDelete || update.action == Action::kSetDeadline)) return false;
  using enum RowUpdate::Condition;
  const unsigned true_conditions =
      (row.exists ? kIfPresent : kIfAbsent) | (row.deadline_ms == kNoDeadlineMs ? kIfNoDeadline : kIfDeadline) |
      (new_deadline_ms > row.deadline_ms ? kIfLater : 0) | (new_deadline_ms < row.deadline_ms ? kIfEarlier : 0);
  return (update.conditions & ~true_conditions) == 0;
}

}  // namespace

std::optional<int64_t> parse_canonical_integer(std::string_view text) {
  const std::optional<int64_t> value = parse_decimal_integer(text);
  return value && fmt::format_int(*value).size() == text.size() ? value : std::nullopt;
}

bool needs_old_value(const Mutation& mutation, const OldRow& row, const WriteTime& time) {
  const RowUpdate& update = mutation.update;
  return update.returns_value || (update.action == Action::kSetDeadline &&
                                  meets_conditions(update, row, time.resolve_deadline(mutation.expiry)));
}

OldRow describe_old_row(const RowUpdate& update, std::optional<std::string_view> value) {
  if (!value) return {.integer = 0};
  OldRow row{.exists = true, .value_bytes = value->size()};
  if (update.action == Action::kIncrement) row.integer = parse_canonical_integer(*value);
  return row;
}

RowReport evaluate_update(const Mutation& mutation, const OldRow& row, const WriteTime& time) {
  RowReport report{.existed = row.exists, .old_value_bytes = row.value_bytes};
  if (row.deadline_ms != kNoDeadlineMs)
    report.old_time_to_live_ms = static_cast<int64_t>(row.deadline_ms - std::min(row.deadline_ms, time.clock_ms));
  if (mutation.update.action == Action::kNone ||
      !meets_conditions(mutation.update, row, time.resolve_deadline(mutation.expiry))) {
    return report;
  }
  report.effect = Effect::kApplied;
  if (mutation.update.action != Action::kIncrement) return report;
  if (!row.integer) {
    report.effect = Effect::kNotInteger;
  } else if (__builtin_add_overflow(*row.integer, decode_valid_value<Increment>(mutation.value).delta,
                                    &report.new_integer)) {
    report.effect = Effect::kOverflow;
  }
  return report;
}

}  // namespace fstore
