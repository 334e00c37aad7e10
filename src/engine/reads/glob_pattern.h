// Redis's patterns for keys: *, ?, [set], [^set] and \ as the escape character.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace fstore {

// Matches one key. That takes up to the product of the key's length and that of the pattern after its first '*', so it
// can be interrupted.
class PatternMatch {
 public:
  // Each call has the same `pattern` and `key`. It subtracts the examined bytes of the pattern from
  // `remaining_step_count`, and returns nothing if that reaches 0 first.
  std::optional<bool> continue_match(std::string_view pattern, std::string_view key, size_t& remaining_step_count);

 private:
  struct Offsets {
    size_t pattern = 0;
    size_t key = 0;
  };

  Offsets next_;
  std::optional<Offsets> retry_;  // After a mismatch, only the last '*' needs to take another byte.
};

// With which every matching key starts.
std::string get_literal_prefix(std::string_view pattern);

}  // namespace fstore
