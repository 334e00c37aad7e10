#include "server/resp/request_parser.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <optional>
#include <utility>

namespace fstore {
namespace {

using Outcome = ParseResult::Outcome;

constexpr size_t kMaxDigitCount = 18;
constexpr size_t kLineEndBytes = 2;
constexpr std::string_view kBlanks = " \t\r";

constexpr ParseResult kInvalidArrayHeader{Outcome::kMalformed, 0, "Protocol error: invalid multibulk length"};
constexpr ParseResult kInvalidBulkHeader{Outcome::kMalformed, 0, "Protocol error: expected '$' and a bulk length"};

struct Header {
  enum class State : uint8_t { kComplete, kIncomplete, kInvalid };
  State state;
  uint64_t length = 0;
  size_t end_offset = 0;
};

// Parses `<type><digits>\r\n` at `offset`.
inline Header parse_header(std::string_view input, size_t offset, char type) {
  if (offset == input.size()) return {Header::State::kIncomplete};
  if (input[offset] != type) return {Header::State::kInvalid};
  uint64_t length = 0;
  size_t index = offset + 1;
  for (; index < input.size() && input[index] >= '0' && input[index] <= '9'; ++index) {
    if (index - offset > kMaxDigitCount) return {Header::State::kInvalid};
    length = length * 10 + static_cast<uint64_t>(input[index] - '0');
  }
  if (index == input.size()) return {Header::State::kIncomplete};
  if (index == offset + 1 || input[index] != '\r') return {Header::State::kInvalid};
  if (index + 1 == input.size()) return {Header::State::kIncomplete};
  if (input[index + 1] != '\n') return {Header::State::kInvalid};
  return {Header::State::kComplete, length, index + kLineEndBytes};
}

// Removes the escape sequence that follows a backslash from `line`, which is not empty.
char take_escaped_byte(std::string_view& line) {
  const char letter = line.front();
  line.remove_prefix(1);
  uint8_t byte = 0;
  if (letter == 'x' && line.size() >= 2 &&
      std::from_chars(line.data(), line.data() + 2, byte, 16).ptr == &line[1] + 1) {
    line.remove_prefix(2);
    return static_cast<char>(byte);
  }
  const size_t index = std::string_view("nrtba").find(letter);
  return index == std::string_view::npos ? letter : "\n\r\t\b\a"[index];
}

// Moves one word from `line` to `output`, with the quoting rules of redis-cli. Returns false for unbalanced quotes.
bool take_word(std::string_view& line, std::string& output) {
  char quote = 0;
  while (!line.empty()) {
    const char byte = line.front();
    line.remove_prefix(1);
    if (quote == 0 && kBlanks.find(byte) != std::string_view::npos) break;
    if (quote != 0 && byte == quote) return line.empty() || kBlanks.find(line.front()) != std::string_view::npos;
    if (quote == 0 && (byte == '"' || byte == '\'')) {
      quote = byte;
    } else if (byte == '\\' && !line.empty() && (quote == '"' || (quote == '\'' && line.front() == '\''))) {
      output.push_back(take_escaped_byte(line));
    } else {
      output.push_back(byte);
    }
  }
  return quote == 0;
}

}  // namespace

ParseResult RequestParser::parse_request(std::string_view input, std::vector<std::string_view>& arguments,
                                         size_t max_collected_count) {
  if (input.empty()) return {};
  if (is_skipping_) return skip_bytes(input);
  arguments.clear();
  return input.front() == '*' ? parse_array(input, arguments, max_collected_count)
                              : parse_inline_request(input, arguments);
}

size_t RequestParser::skip_request() {
  is_skipping_ = true;
  return std::exchange(resume_offset_, 0);
}

ParseResult RequestParser::parse_array(std::string_view input, std::vector<std::string_view>& arguments,
                                       size_t max_collected_count) {
  size_t offset = std::exchange(resume_offset_, 0);
  uint64_t missing_count = missing_argument_count_;
  const bool is_resumed = offset != 0;
  if (!is_resumed) {
    const Header header = parse_header(input, 0, '*');
    if (header.state == Header::State::kIncomplete) return {};
    if (header.state == Header::State::kInvalid) return kInvalidArrayHeader;
    offset = header.end_offset;
    argument_count_ = missing_count = header.length;
    if (missing_count == 0) return {Outcome::kSkipped, offset};
    if (missing_count > max_argument_count_) {
      is_skipping_ = true;
      missing_argument_count_ = missing_count;
      return {Outcome::kOversized, offset, "request exceeds the limit of 4194304 arguments"};
    }
  }
  const bool collects_arguments = !is_resumed && argument_count_ <= max_collected_count;
  for (; missing_count > 0; --missing_count) {
    const Header header = parse_header(input, offset, '$');
    if (header.state == Header::State::kInvalid) return kInvalidBulkHeader;
    const size_t end_offset = header.end_offset + header.length + kLineEndBytes;
    if (end_offset > max_request_bytes_) {
      is_skipping_ = true;
      missing_argument_count_ = missing_count;
      return {Outcome::kOversized, offset, "request exceeds the limit of 64 MiB"};
    }
    if (header.state == Header::State::kIncomplete || end_offset > input.size()) {
      resume_offset_ = offset;
      missing_argument_count_ = missing_count;
      return {};
    }
    if (input[end_offset - 2] != '\r' || input[end_offset - 1] != '\n') {
      return {Outcome::kMalformed, 0, "Protocol error: expected CRLF after a bulk string"};
    }
    if (collects_arguments) arguments.emplace_back(input.data() + header.end_offset, header.length);
    offset = end_offset;
  }
  if (collects_arguments) return {Outcome::kRequest, offset};
  if (argument_count_ > max_collected_count) return {Outcome::kUncollected, offset, {}, argument_count_};
  // A resumed pass has not seen the first arguments, so one more pass collects all of them.
  return parse_array(input, arguments, max_collected_count);
}

ParseResult RequestParser::parse_inline_request(std::string_view input, std::vector<std::string_view>& arguments) {
  const size_t line_size = input.substr(0, kMaxInlineRequestBytes).find('\n', std::exchange(resume_offset_, 0));
  if (line_size == std::string_view::npos) {
    if (input.size() >= kMaxInlineRequestBytes) {
      return {Outcome::kMalformed, 0, "Protocol error: inline request exceeds the limit of 64 KiB"};
    }
    resume_offset_ = input.size();
    return {};
  }
  std::string_view line = input.substr(0, line_size);
  unescaped_.clear();
  unescaped_.reserve(line_size);  // Unescaping never grows the text, so the views below stay valid.
  while (true) {
    line.remove_prefix(std::min(line.find_first_not_of(kBlanks), line.size()));
    if (line.empty()) return {arguments.empty() ? Outcome::kSkipped : Outcome::kRequest, line_size + 1};
    const size_t word_offset = unescaped_.size();
    if (!take_word(line, unescaped_)) return {Outcome::kMalformed, 0, "Protocol error: unbalanced quotes in request"};
    arguments.push_back(std::string_view(unescaped_).substr(word_offset));
  }
}

ParseResult RequestParser::skip_bytes(std::string_view input) {
  size_t byte_count = 0;
  if (skipped_byte_count_ > 0) {
    byte_count = std::min<uint64_t>(skipped_byte_count_, input.size());
    skipped_byte_count_ -= byte_count;
  } else {
    const Header header = parse_header(input, 0, '$');
    if (header.state == Header::State::kIncomplete) return {};
    if (header.state == Header::State::kInvalid) return kInvalidBulkHeader;
    byte_count = header.end_offset;
    skipped_byte_count_ = header.length + kLineEndBytes;
    --missing_argument_count_;
  }
  is_skipping_ = skipped_byte_count_ > 0 || missing_argument_count_ > 0;
  return {Outcome::kSkipped, byte_count};
}

std::string peek_argument(std::string_view input, size_t index, size_t max_bytes) {
  const std::string_view bytes = input.substr(0, max_bytes);
  const size_t header_bytes = bytes.find('\r');
  if (!bytes.starts_with('*') || header_bytes == std::string_view::npos) return {};
  const std::string request = "*" + std::to_string(index + 1).append(bytes.substr(header_bytes));
  std::vector<std::string_view> arguments;
  const ParseResult result = RequestParser::create_for_links().parse_request(request, arguments);
  return std::string(result.outcome == ParseResult::Outcome::kRequest ? arguments[index] : "");
}

}  // namespace fstore
