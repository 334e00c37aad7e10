#include "runtime/client/resp.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <array>
#include <charconv>

namespace fstore::client {
namespace {

constexpr size_t kMaxLineSize = size_t{64} << 10;
constexpr int64_t kMaxLength = int64_t{128} << 20;

constexpr size_t kMaxHeaderBytes = 24;

// These two return the end of what they have written.
char* write_line_end(char* output) { return std::copy_n("\r\n", 2, output); }

char* write_header(char* output, char type, size_t length) {
  *output = type;
  return write_line_end(std::to_chars(output + 1, output + kMaxHeaderBytes - 2, length).ptr);
}

void append_header(std::string& output, char type, size_t length) {
  std::array<char, kMaxHeaderBytes> line{};
  output += std::string_view(line.data(), write_header(line.data(), type, length));
}

tl::unexpected<Error> make_syntax_error(std::string_view cause, std::string_view input) {
  return make_error(ErrorCode::kCorrupt, "invalid RESP ({}) at \"{}\"", cause,
                    absl::CHexEscape(std::string(input.substr(0, 40))));
}

// Returns the size of the value at the start of `input` without an array's elements, or 0 if it is incomplete.
Result<size_t> parse_value(std::string_view input, ReplyValue& value) {
  const size_t line_size = input.substr(0, kMaxLineSize).find("\r\n");
  if (line_size == std::string_view::npos) {
    if (input.size() >= kMaxLineSize) return make_syntax_error("line too long", input);
    return 0;
  }
  const char type = input[0];
  const size_t header_size = line_size + 2;
  if (type == '+' || type == '-') {
    value = {type == '+' ? ReplyType::kStatus : ReplyType::kError, 0, input.substr(1, line_size - 1)};
    return header_size;
  }
  if (type != ':' && type != '$' && type != '*') return make_syntax_error("unknown type", input);

  int64_t number = 0;
  const auto [end, error] = std::from_chars(&input[1], &input[line_size], number);
  if (error != std::errc() || end != &input[line_size]) return make_syntax_error("not an integer", input);
  if (type != ':' && (number < -1 || number > kMaxLength)) return make_syntax_error("length out of range", input);
  if (type == ':' || number == -1 || type == '*') {
    const ReplyType container_type = number == -1 ? ReplyType::kNil : ReplyType::kArray;
    value = {type == ':' ? ReplyType::kInteger : container_type, number, {}};
    return header_size;
  }
  const auto size = static_cast<size_t>(number);
  if (input.size() < header_size + size + 2) return 0;
  if (input.substr(header_size + size, 2) != "\r\n") return make_syntax_error("unterminated string", input);
  value = {ReplyType::kString, 0, input.substr(header_size, size)};
  return header_size + size + 2;
}

}  // namespace

void append_array_header(std::string& output, size_t element_count) { append_header(output, '*', element_count); }

void append_argument(std::string& output, std::string_view argument) {
  // A router encodes several short arguments for each read, and one append costs less than three.
  if (constexpr size_t kMaxShortBytes = 64; argument.size() <= kMaxShortBytes) {
    std::array<char, kMaxHeaderBytes + kMaxShortBytes> bytes{};
    char* end = std::ranges::copy(argument, write_header(bytes.data(), '$', argument.size())).out;
    output += std::string_view(bytes.data(), write_line_end(end));
    return;
  }
  append_header(output, '$', argument.size());
  output.append(argument).append("\r\n");
}

void append_argument(std::string& output, uint64_t argument) {
  const fmt::format_int digits(argument);
  append_argument(output, std::string_view(digits.data(), digits.size()));
}

void append_command(std::string& output, std::span<const std::string_view> arguments) {
  append_array_header(output, arguments.size());
  for (const std::string_view argument : arguments) append_argument(output, argument);
}

std::string_view get_error_code(Reply reply) {
  if (reply[0].type != ReplyType::kError) return {};
  return reply[0].text.substr(0, reply[0].text.find(' '));
}

std::string_view get_error_field(Reply reply, std::string_view name) {
  const std::string prefix = fmt::format(" {}=", name);
  const size_t offset = reply[0].text.find(prefix);
  if (reply[0].type != ReplyType::kError || offset == std::string_view::npos) return {};
  const std::string_view suffix = reply[0].text.substr(offset + prefix.size());
  return suffix.substr(0, suffix.find(' '));
}

Result<size_t> ReplyParser::parse_reply(std::string_view input) {
  while (true) {
    // The values of a resumed pass would point into earlier buffers, so it only finds the end of the reply.
    const bool is_resumed = resume_offset_ != 0;
    values_.clear();
    while (missing_value_count_ > 0) {
      ReplyValue& value = values_.emplace_back();
      Result<size_t> size = parse_value(input.substr(resume_offset_), value);
      if (!size || *size == 0) return size;
      resume_offset_ += *size;
      missing_value_count_ += value.type == ReplyType::kArray ? value.integer - 1 : -1;
    }
    missing_value_count_ = 1;
    const size_t reply_size = std::exchange(resume_offset_, 0);
    if (!is_resumed) return reply_size;
  }
}

}  // namespace fstore::client
