#include "engine/reads/glob_pattern.h"

#include <algorithm>
#include <cstdint>

namespace fstore {
namespace {

// Removes one character from `pattern`, with its escape character.
char take_literal(std::string_view& pattern) {
  if (pattern.size() >= 2 && pattern.front() == '\\') pattern.remove_prefix(1);
  const char literal = pattern.front();
  pattern.remove_prefix(1);
  return literal;
}

// Removes a set from `pattern`, which starts after the '['. As in Redis, the end of the pattern also ends the set.
bool take_set(std::string_view& pattern, char byte) {
  const bool is_negated = pattern.starts_with('^');
  pattern.remove_prefix(is_negated ? 1 : 0);
  bool contains_byte = false;
  while (!pattern.empty() && pattern.front() != ']') {
    if (pattern.size() >= 3 && pattern[0] != '\\' && pattern[1] == '-') {
      const auto [first, last] = std::minmax({static_cast<uint8_t>(pattern[0]), static_cast<uint8_t>(pattern[2])});
      contains_byte |= static_cast<uint8_t>(byte) >= first && static_cast<uint8_t>(byte) <= last;
      pattern.remove_prefix(3);
    } else {
      contains_byte |= take_literal(pattern) == byte;
    }
  }
  pattern.remove_prefix(pattern.empty() ? 0 : 1);
  return contains_byte != is_negated;
}

// Removes the part of `pattern` that stands for one byte, and returns whether it matches `byte`.
bool take_element(std::string_view& pattern, char byte) {
  const char type = pattern.front();
  if (type != '?' && type != '[') return take_literal(pattern) == byte;
  pattern.remove_prefix(1);
  return type == '?' || take_set(pattern, byte);
}

}  // namespace

std::optional<bool> PatternMatch::continue_match(std::string_view pattern, std::string_view key,
                                                 size_t& remaining_step_count) {
  while (next_.key < key.size()) {
    if (remaining_step_count == 0) return std::nullopt;
    std::string_view rest = pattern.substr(next_.pattern);
    if (rest.starts_with('*')) {
      --remaining_step_count;
      if (++next_.pattern == pattern.size()) return true;
      retry_ = next_;
      continue;
    }
    const bool is_match = !rest.empty() && take_element(rest, key[next_.key]);
    const size_t end_offset = pattern.size() - rest.size();
    remaining_step_count -= std::clamp<size_t>(end_offset - next_.pattern, 1, remaining_step_count);
    if (is_match) {
      next_ = {end_offset, next_.key + 1};
    } else if (retry_) {
      ++retry_->key;
      next_ = *retry_;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*', next_.pattern) == std::string_view::npos;
}

std::string get_literal_prefix(std::string_view pattern) {
  std::string prefix;
  while (!pattern.empty() && pattern.front() != '*' && pattern.front() != '?' && pattern.front() != '[')
    prefix += take_literal(pattern);
  return prefix;
}

}  // namespace fstore
