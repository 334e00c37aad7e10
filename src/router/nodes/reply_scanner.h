// Finds the ends of RESP2 and RESP3 replies, and the few fields that the router needs, without decoding the rest.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "storage/format/types.h"

namespace fstore::router {

// Keeps no bytes, so a reply that nobody needs is skipped in constant memory.
class ReplyScanner {
 public:
  // Treats the next `value_count` values as one reply. Requires is_complete().
  void start_reply(uint64_t value_count) { missing_value_count_ = value_count; }
  // Returns how many of `bytes` belong to the reply, or nothing if they are not RESP.
  std::optional<size_t> scan_bytes(std::string_view bytes);
  [[nodiscard]] bool is_complete() const { return missing_value_count_ == 0 && missing_string_bytes_ == 0; }

 private:
  bool finish_line();

  uint64_t missing_value_count_ = 0;
  uint64_t missing_string_bytes_ = 0;
  // Of the line that is being scanned:
  char type_ = 0;
  bool is_negative_ = false;
  uint64_t number_ = 0;
};

// Of a read, a write, a transaction, NOTABLE, EXISTS or CONFLICT. `reply` is one complete value, here and below.
std::optional<Position> find_position(std::string_view reply);

// True if `reply` is an error whose text starts with `prefix`.
inline bool is_error(std::string_view reply, std::string_view prefix = {}) {
  return reply.starts_with('-') && reply.substr(1).starts_with(prefix);
}

// Returns `text` without its first `line_count` lines.
std::string_view skip_lines(std::string_view text, size_t line_count);

}  // namespace fstore::router
