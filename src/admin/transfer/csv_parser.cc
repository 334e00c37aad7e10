#include <absl/strings/ascii.h>

#include <algorithm>
#include <atomic>
#include <set>

#include "admin/transfer/csv_reader.h"
#include "admin/transfer/postgres_text_reader.h"
#include "admin/transfer/record_parser.h"
#include "admin/transfer/text.h"
#include "runtime/base/bytes.h"

namespace fstore::transfer {
namespace {

constexpr std::string_view kSeparators = ",;\t|";
constexpr uint64_t kMaxHeaderLine = 50;
constexpr size_t kMaxHeaderBytes = 512 * kKiB;

using Cells = std::span<const std::string>;

struct Header {
  CsvDialect dialect;
  std::vector<std::string> cells;
  size_t end_offset = 0;
  uint64_t first_line_index = 0;
  uint64_t line_count = 0;
};

struct Column {
  std::string name;            // Empty for a column that must be blank.
  std::optional<Field> field;  // Absent for a member of the JSON value.
};

std::string trim_spaces(const std::string& text) { return std::string(absl::StripAsciiWhitespace(text)); }

// Returns the first row of `text` under the separator that gives it a key column and the most columns.
std::optional<Header> parse_header(const FieldMapping& mapping, std::string_view text, char line_end) {
  const auto is_key_column = [&](const std::string& cell) {
    return mapping.classify_field(trim_spaces(cell)) == kKeyField;
  };
  std::optional<Header> best;
  for (const char separator : kSeparators) {
    CsvReader reader({separator, line_end, true}, text);
    const Result<Cells> cells = reader.read_row();
    if (!cells || std::ranges::none_of(*cells, is_key_column) || (best && best->cells.size() >= cells->size()))
      continue;
    const std::string_view row = text.substr(0, text.size() - reader.get_remaining_text().size());
    // Spaces are data, unless the header shows that they pad the separators.
    size_t padded_count = 0;
    for (size_t index = 1; index + 1 < row.size(); ++index) {
      padded_count += row[index] == separator && row[index + 1] == ' ' ? 1 : 0;
    }
    const bool trims_spaces = padded_count > 0 && padded_count + 1 >= cells->size();
    best = {
        {separator, line_end, trims_spaces}, {cells->begin(), cells->end()}, row.size(), 0, reader.get_line_count()};
  }
  return best;
}

// A row with one cell may be a title, so it is the header only if no wider one follows.
std::optional<Header> find_header(const FieldMapping& mapping, std::string_view text) {
  const size_t first_break = text.find_first_of("\r\n");
  const bool has_only_cr = first_break != std::string_view::npos && text[first_break] == '\r' &&
                           text.find_first_not_of('\r', first_break) != text.find('\n', first_break);
  const char line_end = has_only_cr ? '\r' : '\n';
  std::optional<Header> best;
  std::string_view rest = text;
  for (uint64_t line_index = 0; line_index < kMaxHeaderLine && !rest.empty(); ++line_index) {
    std::optional<Header> header = parse_header(mapping, rest.substr(0, kMaxHeaderBytes), line_end);
    if (header && (!best || header->cells.size() > 1)) {
      header->end_offset += text.size() - rest.size();
      header->first_line_index = line_index;
      best = std::move(header);
      if (best->cells.size() > 1) break;
    }
    take_line(rest, line_end);
  }
  return best;
}

Result<std::vector<Column>> map_columns(const FieldMapping& mapping, Cells cells) {
  std::vector<Column> columns;
  std::set<std::string> names;
  for (const std::string& cell : cells) {
    Column& column = columns.emplace_back(trim_spaces(cell));
    if (column.name.empty()) continue;
    if (!mapping.keeps_header_case) absl::AsciiStrToLower(&column.name);
    if (!names.insert(column.name).second) {
      return make_error(ErrorCode::kInvalidArgument, "the header repeats the column {}",
                        quote_for_message(column.name));
    }
    const Result<std::optional<Field>> field = mapping.classify_field(column.name);
    FSTORE_RETURN_IF_ERROR(field);
    column.field = *field;
  }
  for (const std::string& name : mapping.key_columns) {
    if (std::ranges::any_of(columns, [&](const Column& column) { return equals_ignoring_case(column.name, name); }))
      continue;
    return make_error(ErrorCode::kInvalidArgument, "the header lacks the key column {}", quote_for_message(name));
  }
  while (columns.back().name.empty()) columns.pop_back();
  return columns;
}

class CsvParser final : public RecordParser {
 public:
  CsvParser(const FieldMapping& mapping, std::optional<FileFormat> format, Header header, std::vector<Column> columns)
      : mapping_(mapping),
        format_(format),
        header_(std::move(header)),
        columns_(std::move(columns)),
        empty_forms_(columns_.size()) {
    if (has_nulls()) header_.dialect.trims_spaces = false;
  }

  [[nodiscard]] char get_line_end() const override { return header_.dialect.line_end; }

  // A line ends a record if an even number of quotes precede it.
  [[nodiscard]] size_t find_last_record_end(std::string_view text) const override {
    if (format_ == FileFormat::kPostgresText) return text.rfind('\n') + 1;
    for (size_t quote_count = count_byte(text, '"'); !text.empty(); text.remove_suffix(1)) {
      if (text.back() == get_line_end() && quote_count % 2 == 0) break;
      if (text.back() == '"') --quote_count;
    }
    return text.size();
  }

  Status parse_records(std::string_view text, uint64_t& line, RecordHandler handle_record) const override {
    return format_ == FileFormat::kPostgresText
               ? parse_rows(PostgresTextReader(header_.dialect.separator, text), line, handle_record)
               : parse_rows(CsvReader(header_.dialect, text), line, handle_record);
  }

 private:
  [[nodiscard]] bool has_nulls() const { return format_ && format_ != FileFormat::kCsv; }
  [[nodiscard]] bool may_be_postgres_text() const { return !format_ && header_.dialect.separator == '\t'; }

  Status parse_rows(auto reader, uint64_t& line, RecordHandler handle_record) const {
    RecordAssembler assembler(mapping_, format_.value_or(FileFormat::kCsv));
    for (const uint64_t first_line = line; !reader.get_remaining_text().empty();) {
      line = first_line + reader.get_line_count();
      const Result<Cells> cells = reader.read_row();
      if (!cells && may_be_postgres_text()) {
        return make_error(cells.error().code, "{}, or pass --format postgres-text", cells.error().message);
      }
      FSTORE_RETURN_IF_ERROR(cells);
      if (has_nulls() ? cells->empty() : std::ranges::all_of(*cells, is_blank)) continue;
      FSTORE_RETURN_IF_ERROR(add_cells(reader, *cells, assembler));
      FSTORE_RETURN_IF_ERROR(assembler.finish_record().and_then(handle_record));
    }
    return {};
  }

  // Refuses a cell that would mean something else in a file from PostgreSQL.
  Status check_ambiguity(size_t index, std::string_view cell, bool is_null) const {
    if (may_be_postgres_text() && has_postgres_escape(cell)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the column {} has a backslash sequence; pass --format postgres-text to decode it as the "
                        "output of COPY, or --format csv to keep it",
                        quote_for_message(columns_[index].name));
    }
    const uint8_t form = is_null ? 1 : 2;
    if (!cell.empty() || empty_forms_[index] == form || (empty_forms_[index].fetch_or(form) | form) == form) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "the column {} has empty cells with and without quotes; pass --format postgres-csv if the latter "
                      "are NULL, or --format csv if both are empty strings",
                      quote_for_message(columns_[index].name));
  }

  Status add_cells(const auto& reader, Cells cells, RecordAssembler& assembler) const {
    if (cells.size() < columns_.size()) {
      return make_error(ErrorCode::kInvalidArgument, "the row has {} of the header's {} columns, separated by {}",
                        cells.size(), columns_.size(), quote_for_message({&header_.dialect.separator, 1}));
    }
    if (!has_nulls() && std::ranges::equal(cells, header_.cells)) {
      return make_error(ErrorCode::kInvalidArgument, "the row repeats the header; pass each file as its own argument");
    }
    for (size_t index = 0; index < cells.size(); ++index) {
      if (index >= columns_.size() || columns_[index].name.empty()) {
        if (is_blank(cells[index])) continue;
        return make_error(ErrorCode::kInvalidArgument,
                          "column {} holds {}, but has no name in the header; a cell that contains {} needs quotes",
                          index + 1, quote_for_message(cells[index]),
                          quote_for_message({&header_.dialect.separator, 1}));
      }
      if (!format_) FSTORE_RETURN_IF_ERROR(check_ambiguity(index, cells[index], reader.is_null(index)));
      if (const auto& [name, field] = columns_[index]; has_nulls() && reader.is_null(index)) {
        if (field) return make_error(ErrorCode::kInvalidArgument, "the column {} is NULL", quote_for_message(name));
        assembler.begin_member(name) += "null";
      } else if (field) {
        FSTORE_RETURN_IF_ERROR(assembler.set_field(*field, name, cells[index]));
      } else {
        append_json_string(assembler.begin_member(name), cells[index]);
      }
    }
    return {};
  }

  const FieldMapping& mapping_;
  std::optional<FileFormat> format_;
  Header header_;
  std::vector<Column> columns_;
  mutable std::vector<std::atomic<uint8_t>> empty_forms_;  // By column: a bit for each form of empty cell that it had.
};

}  // namespace

Result<std::unique_ptr<RecordParser>> create_csv_parser(const FieldMapping& mapping, std::optional<FileFormat> format,
                                                        std::string_view& text, uint64_t& line) {
  std::optional<Header> header = find_header(mapping, text);
  if (!header) {
    return make_error(ErrorCode::kInvalidArgument,
                      "none of the first {} lines is a header with the column {}; add one, or pass --key-column NAME. "
                      "The input starts with {}",
                      kMaxHeaderLine, quote_for_message(mapping.get_field_name(kKeyField)), quote_for_message(text));
  }
  line += header->first_line_index;
  Result<std::vector<Column>> columns = map_columns(mapping, header->cells);
  FSTORE_RETURN_IF_ERROR(columns);
  FSTORE_RETURN_IF_ERROR(check_utf8(text.substr(0, header->end_offset)));
  line += header->line_count;
  text.remove_prefix(header->end_offset);
  return std::make_unique<CsvParser>(mapping, format, std::move(*header), std::move(*columns));
}

}  // namespace fstore::transfer
