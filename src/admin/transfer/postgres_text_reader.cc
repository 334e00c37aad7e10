#include "admin/transfer/postgres_text_reader.h"

#include <charconv>

#include "admin/transfer/record_parser.h"
#include "admin/transfer/text.h"

namespace fstore::transfer {
namespace {

constexpr std::string_view kNull = "\\N";
constexpr std::string_view kEndMarker = "\\.";

// `text` follows a backslash, and is not empty.
char take_escaped_byte(std::string_view& text) {
  const bool is_hexadecimal = text.front() == 'x';
  const std::string_view digits = is_hexadecimal ? text.substr(1, 2) : text.substr(0, 3);
  unsigned value = 0;
  if (const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value, is_hexadecimal ? 16 : 8);
      error == std::errc()) {
    text = {end, text.end()};
    return static_cast<char>(value);
  }
  const char letter = text.front();
  text.remove_prefix(1);
  const size_t index = std::string_view("bfnrtv").find(letter);
  return index == std::string_view::npos ? letter : std::string_view("\b\f\n\r\t\v")[index];
}

}  // namespace

Result<std::span<const std::string>> PostgresTextReader::read_row() {
  std::string_view line = take_line(text_, '\n');
  ++line_count_;
  line = line.substr(0, line.find_last_not_of("\r\n") + 1);
  if (line.find('\r') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "the line contains a CR, which COPY writes as \\r");
  }
  are_null_.clear();
  for (bool has_cell = line != kEndMarker; has_cell;) {
    if (are_null_.size() == kMaxColumnCount) {
      return make_error(ErrorCode::kInvalidArgument, "the row exceeds the limit of {} columns", kMaxColumnCount);
    }
    if (are_null_.size() == cells_.size()) cells_.emplace_back();
    std::string& cell = cells_[are_null_.size()];
    cell.clear();
    are_null_.push_back(line.starts_with(kNull) && (line == kNull || line[kNull.size()] == separator_));
    if (are_null_.back()) line.remove_prefix(kNull.size());
    bool has_escape = false;
    while (!line.empty() && line.front() != separator_) {
      const char byte = line.front();
      line.remove_prefix(1);
      if (byte == '\\' && line.empty()) return make_error(ErrorCode::kInvalidArgument, "the line ends in a backslash");
      has_escape = has_escape || byte == '\\';
      cell.push_back(byte == '\\' ? take_escaped_byte(line) : byte);
    }
    if (has_escape) FSTORE_RETURN_IF_ERROR(check_utf8(cell));
    has_cell = !line.empty();
    if (has_cell) line.remove_prefix(1);
  }
  return std::span<const std::string>(cells_).first(are_null_.size());
}

bool has_postgres_escape(std::string_view cell) {
  for (size_t offset = cell.find('\\'); offset != std::string_view::npos; offset = cell.find('\\', offset + 1)) {
    if (cell.substr(offset + 1, 1).find_first_of("bfnrtv\\") == 0) return true;
  }
  return cell == kNull;
}

}  // namespace fstore::transfer
