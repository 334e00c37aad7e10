#include "cluster/primary/row_update.h"

#include <fmt/format.h>

#include "storage/format/coding.h"

namespace fstore {
namespace {

using Action = RowUpdate::Action;
using Effect = RowReport::Effect;

bool meets_conditions(const RowUpdate& update, const OldRow& row) {
  if (!row.exists && (update.action == Action::kDelete || update.action == Action::kSetDeadline)) return false;
  return (update.conditions & (row.exists ? RowUpdate::kIfAbsent : RowUpdate::kIfPresent)) == 0;
}

}  // namespace

std::optional<int64_t> parse_canonical_integer(std::string_view text) {
  const std::optional<int64_t> value = parse_decimal_integer(text);
  return value && fmt::format_int(*value).size() == text.size() ? value : std::nullopt;
}

OldRow describe_old_row(const RowUpdate& update, std::optional<std::string_view> value) {
  if (!value) return {.integer = 0};
  OldRow row{.exists = true, .value_bytes = value->size()};
  if (update.action == Action::kIncrement) row.integer = parse_canonical_integer(*value);
  if (update.returns_value || update.action == Action::kSetDeadline) row.value = *value;
  return row;
}

RowReport evaluate_update(const Mutation& mutation, const OldRow& row) {
  RowReport report{.existed = row.exists, .old_value_bytes = row.value_bytes};
  if (mutation.update.action == Action::kNone || !meets_conditions(mutation.update, row)) return report;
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
