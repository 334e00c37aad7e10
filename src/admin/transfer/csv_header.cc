#include "admin/transfer/csv_header.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "admin/transfer/postgres_text_reader.h"
#include "admin/transfer/record_parser.h"
#include "admin/transfer/text.h"
#include "runtime/base/bytes.h"

namespace fstore::transfer {
namespace {

// A header with one column gets the first.
constexpr std::string_view kSeparators = ",;\t|";
constexpr std::string_view kPostgresTextSeparators = "\t,;|";
constexpr size_t kMaxHeaderBytes = 512 * kKiB;

// The first line break outside quotes decides.
char find_line_end(std::string_view text) {
  size_t offset = 0;
  for (bool is_quoted = false; offset < text.size() && (is_quoted || (text[offset] != '\r' && text[offset] != '\n'));
       ++offset) {
    if (text[offset] != '"') continue;
    // A title can have a quote that starts no cell, as in 5" nails.
    is_quoted =
        !is_quoted && (offset == 0 || std::string_view(",;\t| \"").find(text[offset - 1]) != std::string_view::npos);
  }
  if (offset == text.size()) offset = text.find_first_of("\r\n");
  const bool has_only_cr = offset != std::string_view::npos && text[offset] == '\r' &&
                           text.find_first_not_of('\r', offset) != text.find('\n', offset);
  return has_only_cr ? '\r' : '\n';
}

// True if a space follows each separator before the last name of `row`, and there is one.
bool has_padded_separators(std::string_view row, char separator) {
  row = row.substr(0, row.find_last_not_of(std::string{separator, ' ', '\r', '\n'}) + 1);
  bool is_quoted = false;
  bool has_separator = false;
  for (size_t index = 0; index < row.size(); ++index) {
    if (row[index] == '"') is_quoted = !is_quoted;
    if (is_quoted || row[index] != separator) continue;
    if (row[index + 1] != ' ') return false;
    has_separator = true;
  }
  return has_separator;
}

// Returns the first row of `reader` if that has a key column or, if there are none, any name.
std::optional<Header> read_header(const FieldMapping& mapping, auto reader) {
  const size_t byte_count = reader.get_remaining_text().size();
  const Result<std::span<const std::string>> cells = reader.read_row();
  Header header{.end_offset = byte_count - reader.get_remaining_text().size(), .line_count = reader.get_line_count()};
  if (!cells || header.end_offset == kMaxHeaderBytes) return std::nullopt;
  for (const std::string& cell : *cells) header.cells.emplace_back(trim_column_name(cell));
  const auto is_key_column = [&](const std::string& name) {
    return mapping.has_key_field() ? mapping.classify_field(name) == kKeyField
                                   : name.find_first_not_of(kSeparators) != std::string::npos;
  };
  if (std::ranges::none_of(header.cells, is_key_column)) return std::nullopt;
  // A spreadsheet pads a title with empty cells, and no key column tells it from the header.
  if (!mapping.has_key_field() && std::ranges::count_if(header.cells, is_key_column) == 1) {
    while (header.cells.back().empty()) header.cells.pop_back();
  }
  return header;
}

// Returns the first row of `text` under the separator that gives it a key column and the most columns.
std::optional<Header> parse_header(const FieldMapping& mapping, FileFormat format, std::string_view text,
                                   char line_end) {
  const bool is_postgres_text = format == FileFormat::kPostgresText;
  std::optional<Header> best;
  for (const char separator : is_postgres_text ? kPostgresTextSeparators : kSeparators) {
    std::optional<Header> header = is_postgres_text
                                       ? read_header(mapping, PostgresTextReader(separator, text))
                                       : read_header(mapping, CsvReader({separator, line_end, true}, text));
    if (!header || (best && best->cells.size() >= header->cells.size())) continue;
    // Spaces are data, unless the header shows that they pad the separators.
    header->dialect = {
        separator, line_end,
        format == FileFormat::kCsv && has_padded_separators(text.substr(0, header->end_offset), separator)};
    best = std::move(header);
  }
  return best;
}

}  // namespace

std::string_view trim_column_name(std::string_view cell) {
  if (cell.starts_with(kByteOrderMark)) cell.remove_prefix(kByteOrderMark.size());
  const absl::string_view name = absl::StripAsciiWhitespace({cell.data(), cell.size()});
  return {name.data(), name.size()};
}

// In CSV, a row with one cell may be a title, so it is the header only if no wider one follows.
std::optional<Header> find_header(const FieldMapping& mapping, FileFormat format, std::string_view text) {
  const char line_end = format == FileFormat::kPostgresText ? '\n' : find_line_end(text);
  std::optional<Header> best;
  std::string_view rest = text;
  for (uint64_t line_index = 0; line_index < kMaxHeaderLine && !rest.empty(); ++line_index) {
    std::optional<Header> header = parse_header(mapping, format, rest.substr(0, kMaxHeaderBytes), line_end);
    if (header && (!best || header->cells.size() > 1)) {
      header->end_offset += text.size() - rest.size();
      header->first_line_index = line_index;
      best = std::move(header);
      if (best->cells.size() > 1 || format != FileFormat::kCsv) break;
    }
    take_line(rest, line_end);
  }
  return best;
}

}  // namespace fstore::transfer
