// The client's side of RESP2: command encoding and reply parsing, with no I/O.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/base/result.h"

namespace fstore::client {

// A command is an array header followed by that many arguments.
void append_array_header(std::string& output, size_t element_count);
void append_argument(std::string& output, std::string_view argument);
void append_argument(std::string& output, uint64_t argument);
void append_command(std::string& output, std::span<const std::string_view> arguments);
inline void append_command(std::string& output, std::initializer_list<std::string_view> arguments) {
  append_command(output, std::span(arguments.begin(), arguments.size()));
}

enum class ReplyType : uint8_t { kStatus, kError, kInteger, kString, kNil, kArray };

struct ReplyValue {
  ReplyType type = ReplyType::kNil;
  int64_t integer = 0;    // The value of kInteger, or the element count of kArray.
  std::string_view text;  // Of kStatus, kError and kString. Points into the parser's input.
};

// One reply in pre-order: the elements of an array follow it. `[7, 2, [a, nil]]` has six values.
using Reply = std::span<const ReplyValue>;

// Returns the first word of an error reply, such as "NOTABLE", or "" for any other reply.
std::string_view get_error_code(Reply reply);
// Returns VALUE from `name=VALUE` in an error reply, or "".
std::string_view get_error_field(Reply reply, std::string_view name);

class ReplyParser {
 public:
  // Parses the reply at the start of `input` and returns its size in bytes, or 0 if it is incomplete. After 0, the
  // next `input` must start with the same bytes; they may have moved. The total work is linear in the reply's size.
  Result<size_t> parse_reply(std::string_view input);

  // Valid until the next parse_reply(), and while its input is.
  [[nodiscard]] Reply get_reply() const { return values_; }

 private:
  std::vector<ReplyValue> values_;
  size_t resume_offset_ = 0;
  int64_t missing_value_count_ = 1;
};

}  // namespace fstore::client
