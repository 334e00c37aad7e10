// The text of row keys, which sorts like their numbers.
#pragma once

#include <boost/static_string/static_string.hpp>
#include <optional>
#include <string_view>

#include "tools/history/event.h"

namespace fstore::history {

enum class KeyFormat : uint8_t {
  kDecimal,  // Key 34 is 000000000034.
  // 36 characters: the number in 8 hexadecimal digits, then 24 pseudorandom ones. As among sorted random UUIDs,
  // neighbors share only a few leading digits.
  kUuid,
};

using KeyText = boost::static_string<36>;

KeyText format_key(KeyNumber key, KeyFormat format);
// Returns nothing unless format_key() returns exactly `text` for some key.
std::optional<KeyNumber> parse_key(std::string_view text, KeyFormat format);

}  // namespace fstore::history
