// The checks that string commands share. Their messages are those of Redis.
#pragma once

#include <string_view>

#include "cluster/primary/row_update.h"
#include "runtime/base/result.h"

namespace fstore {

inline constexpr std::string_view kNotIntegerMessage = "value is not an integer or out of range";

inline tl::unexpected<Error> make_syntax_error() { return make_error(ErrorCode::kInvalidArgument, "syntax error"); }

inline Result<int64_t> parse_integer_argument(std::string_view text) {
  if (const std::optional<int64_t> value = parse_canonical_integer(text)) return *value;
  return make_error(ErrorCode::kInvalidArgument, "{}", kNotIntegerMessage);
}

}  // namespace fstore
