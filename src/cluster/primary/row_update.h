// The general read-modify-write of one row: Mutation::Type::kUpdateRow.
#pragma once

#include <optional>
#include <string_view>

#include "cluster/primary/condition.h"

namespace fstore {

// Accepts only the text that std::to_string() produces, as Redis does.
std::optional<int64_t> parse_canonical_integer(std::string_view text);

// True if `mutation` returns the value of `row`, or writes it again.
bool needs_old_value(const Mutation& mutation, const OldRow& row, const WriteTime& time);

// What the result of `update` depends on, without a copy of the value. `value` is that of the row, if it exists.
OldRow describe_old_row(const RowUpdate& update, std::optional<std::string_view> value);

// Decides whether the action of `mutation` applies to `row`. The report lacks the old value.
RowReport evaluate_update(const Mutation& mutation, const OldRow& row, const WriteTime& time);

}  // namespace fstore
