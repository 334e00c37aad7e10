#include "router/nodes/reply_scanner.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "runtime/base/bytes.h"

namespace fstore::router {
namespace {

constexpr uint64_t kMaxLength = 128 * kMiB;
constexpr size_t kLineEndBytes = 2;

// Removes the line `<type><digits>\r\n` from the start of `text`.
std::optional<uint64_t> take_number(std::string_view& text, char type) {
  if (!text.starts_with(type)) return std::nullopt;
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin() + 1, text.end(), number);
  if (error != std::errc()) return std::nullopt;
  text.remove_prefix(std::min(text.size(), static_cast<size_t>(end - text.begin()) + kLineEndBytes));
  return number;
}

}  // namespace

std::optional<size_t> ReplyScanner::scan_bytes(std::string_view bytes) {
  size_t offset = 0;
  while (offset < bytes.size() && !is_complete()) {
    if (missing_string_bytes_ > 0) {
      const size_t byte_count = std::min<uint64_t>(missing_string_bytes_, bytes.size() - offset);
      missing_string_bytes_ -= byte_count;
      offset += byte_count;
      continue;
    }
    if (type_ == 0) type_ = bytes[offset++];
    uint64_t number = number_;
    for (; offset < bytes.size() && bytes[offset] != '\n'; ++offset) {
      const char byte = bytes[offset];
      if (byte >= '0' && byte <= '9') number = number * 10 + static_cast<uint64_t>(byte - '0');
      if (byte == '-') is_negative_ = true;
    }
    number_ = number;
    if (offset == bytes.size()) break;
    ++offset;
    if (!finish_line()) return std::nullopt;
  }
  return offset;
}

bool ReplyScanner::finish_line() {
  const char type = std::exchange(type_, 0);
  const uint64_t length = std::exchange(number_, 0);
  const bool is_nil = std::exchange(is_negative_, false);
  --missing_value_count_;
  switch (type) {
    case '$':
    case '=':
      if (!is_nil) missing_string_bytes_ = length + kLineEndBytes;
      return length <= kMaxLength;
    case '*':
    case '%':
      if (!is_nil) missing_value_count_ += type == '%' ? 2 * length : length;
      return length <= kMaxLength;
    default:
      return type == ':' || type == '+' || type == '-' || type == '_';
  }
}

std::optional<Position> find_position(std::string_view reply) {
  std::string_view text = reply;
  if (is_error(reply)) {
    // Only the second word counts: later ones can quote a client's text.
    constexpr std::string_view kField = " position";
    text.remove_prefix(std::min(text.find(' '), text.size()));
    if (!text.starts_with(kField)) return {};
    text.remove_prefix(kField.size());
    return take_number(text, '=');
  }
  // The first element of the reply to EXEC can be an array too.
  while (take_number(text, '*')) {
  }
  return take_number(text, ':');
}

std::string_view skip_lines(std::string_view text, size_t line_count) {
  for (; line_count > 0; --line_count) text.remove_prefix(text.find('\n') + 1);
  return text;
}

}  // namespace fstore::router
