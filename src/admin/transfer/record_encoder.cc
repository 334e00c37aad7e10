#include "admin/transfer/record_encoder.h"

#include <absl/strings/escaping.h>
#include <csv.h>

#include "admin/transfer/text.h"

namespace fstore::transfer {
namespace {

bool is_spreadsheet_formula(std::string_view text) {
  if (text.empty() || std::string_view("=+-@\t\r").find(text.front()) == std::string_view::npos) return false;
  const bool is_negative_number = text.front() == '-' && text.find_first_not_of("0123456789.", 1) == std::string::npos;
  return !is_negative_number;
}

void append_csv_field(std::string& output, std::string_view text) {
  if (text.find('"') == std::string_view::npos) {
    output.append(1, '"').append(text).append(1, '"');
    return;
  }
  const size_t offset = output.size();
  output.resize(offset + (2 * text.size()) + 2);
  output.resize(offset + csv_write(&output[offset], output.size() - offset, text.data(), text.size()));
}

}  // namespace

std::string_view RecordEncoder::get_header() const {
  return format_ == FileFormat::kCsv ? "table,key,value,encoding\n" : "";
}

void RecordEncoder::append_record(std::string& output, const Record& record) {
  const bool is_csv = format_ == FileFormat::kCsv;
  encoding_ = record.has_row ? "" : kNoRowWord;
  append_field(output, kTableField, record.table);
  if (record.has_row || is_csv) {
    // An import refuses a blank key in a CSV file, unless it is marked.
    if (is_csv && record.has_row && record.key.empty()) add_encoding_word(kKeyField, kBase64Suffix);
    append_field(output, kKeyField, record.key);
    append_field(output, kValueField, record.value);
  }
  if (record.deadline_ms != kNoDeadlineMs) {
    encoding_.append(encoding_.empty() ? "" : " ").append(kDeadlinePrefix).append(std::to_string(record.deadline_ms));
  }
  if (is_csv || !encoding_.empty()) append_text(output, kEncodingField, encoding_);
  output.append(is_csv ? "\n" : "}\n");
}

void RecordEncoder::append_field(std::string& output, Field field, std::string_view bytes) {
  // An import skips a CSV row whose cells are all blank.
  const bool is_blank_name = format_ == FileFormat::kCsv && field == kTableField && is_blank(bytes);
  if (is_blank_name || !is_plain_text(bytes)) {
    absl::Base64Escape({bytes.data(), bytes.size()}, &text_);
    bytes = text_;
    add_encoding_word(field, kBase64Suffix);
  }
  if (format_ == FileFormat::kCsv && is_spreadsheet_formula(bytes)) {
    bytes = text_ = "'" + std::string(bytes);
    add_encoding_word(field, kApostropheSuffix);
  }
  append_text(output, field, bytes);
}

void RecordEncoder::append_text(std::string& output, Field field, std::string_view text) const {
  if (format_ == FileFormat::kCsv) {
    if (field != kTableField) output.push_back(',');
    append_csv_field(output, text);
  } else {
    output.append(field == kTableField ? "{\"" : ",\"").append(kFieldNames.at(field)).append("\":");
    append_json_string(output, text);
  }
}

void RecordEncoder::add_encoding_word(Field field, std::string_view suffix) {
  encoding_.append(encoding_.empty() ? "" : " ").append(kFieldNames.at(field)).append(suffix);
}

}  // namespace fstore::transfer
