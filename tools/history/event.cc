#include "tools/history/event.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>

namespace fstore::history {

ValueHash hash_value(std::string_view value) {
  return std::max(static_cast<ValueHash>(XXH3_64bits(value.data(), value.size())), kNil + 1);
}

std::string_view get_outcome_name(Outcome outcome) {
  static constexpr std::array<std::string_view, kOutcomeCount> kNames = {
      "ok",       "NOTABLE", "EXISTS",   "BEHIND",        "STALE",   "LOADING",      "UNAVAILABLE", "EXPIRED",
      "READONLY", "ERR",     "not_sent", "INDETERMINATE", "timeout", "disconnected", "malformed",   "CONFLICT"};
  return kNames.at(static_cast<size_t>(outcome));
}

}  // namespace fstore::history
