#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <set>

#include "admin/transfer/csv_header.h"
#include "admin/transfer/postgres_text_reader.h"
#include "admin/transfer/record_parser.h"
#include "admin/transfer/text.h"
#include "runtime/base/bytes.h"

namespace fstore::transfer {
namespace {

using Cells = std::span<const std::string>;

struct Column {
  std::string name;            // Empty for a column that must be blank.
  std::optional<Field> field;  // Absent for a member of the JSON value.
};

// Returns the names that `cells` would have as a header, without their order and letter case.
std::multiset<std::string> normalize_names(Cells cells) {
  std::multiset<std::string> names;
  for (const std::string& cell : cells) names.insert(fold_case(trim_column_name(cell)));
  names.erase("");
  return names;
}

Result<std::vector<Column>> map_columns(const FieldMapping& mapping, Cells cells) {
  std::vector<Column> columns;
  std::set<std::string> names;
  for (const std::string& cell : cells) {
    Column& column = columns.emplace_back(cell);
    if (column.name.empty()) continue;
    if (!mapping.keeps_header_case) absl::AsciiStrToLower(&column.name);
    if (!names.insert(column.name).second) {
      return make_error(ErrorCode::kInvalidArgument, "the header repeats the column {}",
                        quote_for_message(column.name));
    }
    // Without a key column, nothing else shows that a file lacks its header.
    if (double number = 0;
        !mapping.has_key_field() && absl::ascii_isdigit(column.name.back()) && absl::SimpleAtod(column.name, &number)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the column name {} is a number, so the row may be data; add a header, or pass --key-column NAME",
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
      : mapping_(mapping), format_(format), header_(std::move(header)), columns_(std::move(columns)) {}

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
  [[nodiscard]] bool has_one_column() const { return header_.cells.size() == 1; }
  [[nodiscard]] bool may_be_postgres_text() const {
    return !format_ && (header_.dialect.separator == '\t' || has_one_column());
  }

  Status parse_rows(auto reader, uint64_t& line, RecordHandler handle_record) const {
    RecordAssembler assembler(mapping_, format_.value_or(FileFormat::kCsv));
    for (const uint64_t first_line = line; !reader.get_remaining_text().empty();) {
      line = first_line + reader.get_line_count();
      const Result<Cells> cells = reader.read_row();
      if (!cells && may_be_postgres_text()) {
        return make_error(cells.error().code, "{}, or pass --format postgres-text", cells.error().message);
      }
      FSTORE_RETURN_IF_ERROR(cells);
      if (format_ == FileFormat::kPostgresCsv && has_one_column() && cells->empty()) return make_null_error(0);
      if (is_skipped_row(*cells)) continue;
      FSTORE_RETURN_IF_ERROR(add_cells(reader, *cells, assembler));
      const Result<Record> record = assembler.finish_record();
      FSTORE_RETURN_IF_ERROR(record);
      if (!format_) FSTORE_RETURN_IF_ERROR(check_for_nulls(reader));
      FSTORE_RETURN_IF_ERROR(handle_record(*record));
    }
    return {};
  }

  // COPY writes NULL as an empty cell without quotes, and a spreadsheet writes an empty string like that. Nothing in a
  // file tells reliably which of them has written it.
  [[nodiscard]] Status check_for_nulls(const auto& reader) const {
    for (size_t index = 0; index < columns_.size(); ++index) {
      const auto& [name, field] = columns_[index];
      if (!reader.is_null(index) || name.empty() || field == kTableField || field == kEncodingField) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "the column {} has an empty cell without quotes; pass --format csv if such cells are empty "
                        "strings, as in a spreadsheet, or --format postgres-csv if they are NULL",
                        quote_for_message(name));
    }
    return {};
  }

  // With one column, COPY writes a row as an empty line.
  [[nodiscard]] bool is_skipped_row(Cells cells) const {
    if (!has_nulls()) return std::ranges::all_of(cells, is_blank);
    return cells.empty() || (!has_one_column() && cells.size() == 1 && cells.front().empty());
  }

  [[nodiscard]] bool repeats_header(Cells cells) const {
    if (has_nulls() && has_one_column()) return false;
    // A list of words may have the column's name in another letter case.
    if (header_.cells.size() == 1) return trim_column_name(cells.front()) == trim_column_name(header_.cells.front());
    const auto is_key_name = [&](const std::string& cell) {
      // The case of a letter changes its length in UTF-8 at most by this factor.
      const std::string_view name = trim_column_name(cell);
      return name.size() <= 3 * key_name_.size() && equals_ignoring_case(name, key_name_);
    };
    return std::ranges::any_of(cells, is_key_name) && normalize_names(cells) == normalized_names_;
  }

  [[nodiscard]] tl::unexpected<Error> make_null_error(size_t index) const {
    return make_error(ErrorCode::kInvalidArgument, "the column {} is NULL", quote_for_message(columns_[index].name));
  }

  // Refuses a cell that would mean something else in a file from PostgreSQL.
  [[nodiscard]] Status check_for_escapes(size_t index, std::string_view cell) const {
    if (may_be_postgres_text() && has_postgres_escape(cell)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the column {} has a backslash sequence; pass --format postgres-text to decode it as the "
                        "output of COPY, or --format csv to keep it",
                        quote_for_message(columns_[index].name));
    }
    return {};
  }

  Status add_cells(const auto& reader, Cells cells, RecordAssembler& assembler) const {
    if (cells.size() < columns_.size()) {
      return make_error(ErrorCode::kInvalidArgument, "the row has {} of the header's {} columns, separated by {}",
                        cells.size(), columns_.size(), quote_for_message({&header_.dialect.separator, 1}));
    }
    if (repeats_header(cells)) {
      return make_error(ErrorCode::kInvalidArgument, "the row repeats the header; pass each file as its own argument");
    }
    for (size_t index = 0; index < cells.size(); ++index) {
      if (index >= columns_.size() || columns_[index].name.empty()) {
        // COPY pads no row, and the separator of a file with one column is only assumed.
        const bool allows_padding = index < header_.cells.size() || (!has_nulls() && !has_one_column());
        if (allows_padding && is_blank(cells[index])) continue;
        return make_error(ErrorCode::kInvalidArgument,
                          "column {} holds {}, but has no name in the header; a cell that contains {} needs quotes",
                          index + 1, quote_for_message(cells[index]),
                          quote_for_message({&header_.dialect.separator, 1}));
      }
      FSTORE_RETURN_IF_ERROR(check_for_escapes(index, cells[index]));
      if (const auto& [name, field] = columns_[index]; has_nulls() && reader.is_null(index)) {
        if (field) return make_null_error(index);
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
  std::multiset<std::string> normalized_names_ = normalize_names(header_.cells);
  std::string_view key_name_ = mapping_.has_key_field() ? mapping_.get_field_name(kKeyField) : header_.cells.back();
  std::vector<Column> columns_;
};

}  // namespace

Result<std::unique_ptr<RecordParser>> create_csv_parser(const FieldMapping& mapping, std::optional<FileFormat> format,
                                                        std::string_view& text, uint64_t& line) {
  std::optional<Header> header = find_header(mapping, format.value_or(FileFormat::kCsv), text);
  if (!header && !mapping.has_key_field()) {
    return make_error(ErrorCode::kInvalidArgument, "none of the first {} lines is a header. The input starts with {}",
                      kMaxHeaderLine, quote_for_message(text));
  }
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
