// Redis's patterns for keys: *, ?, [set], [^set] and \ as the escape character.
#pragma once

#include <string>
#include <string_view>

namespace fstore {

// Takes up to the product of the key's length and that of the pattern after its first '*'.
bool matches_pattern(std::string_view pattern, std::string_view key);

// With which every matching key starts.
std::string get_literal_prefix(std::string_view pattern);

}  // namespace fstore
