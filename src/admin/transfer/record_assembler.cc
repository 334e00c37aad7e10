#include "admin/transfer/record_assembler.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "admin/transfer/text.h"
#include "storage/format/types.h"

namespace fstore::transfer {
namespace {

// In 1973. A lower value is a duration or a time in seconds, and its row would silently expire at once.
constexpr uint64_t kMinDeadlineMs = 100'000'000'000;

}  // namespace

std::optional<size_t> FieldMapping::find_key_column(std::string_view name) const {
  for (size_t index = 0; index < key_columns.size(); ++index) {
    if (equals_ignoring_case(name, key_columns[index])) return index;
  }
  return std::nullopt;
}

Result<std::optional<Field>> FieldMapping::classify_field(std::string_view name) const {
  if (find_key_column(name)) return kKeyField;
  if (!table && equals_ignoring_case(name, kFieldNames[kTableField])) return kTableField;
  if (has_named_columns()) return std::nullopt;
  for (const Field field : {kKeyField, kValueField, kEncodingField}) {
    if (equals_ignoring_case(name, kFieldNames.at(field))) return field;
  }
  if (equals_ignoring_case(name, kFieldNames[kTableField])) {
    return make_error(ErrorCode::kInvalidArgument, "the input names its tables in the field \"table\"; omit --table");
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the field {} is not table, key, value or encoding; pass --key-column NAME to store all other "
                    "fields as a JSON value",
                    quote_for_message(name));
}

Status RecordAssembler::set_field(Field field, std::string_view name, std::string_view text) {
  bool is_repeated = false;
  if (field == kKeyField && !key_parts_.empty()) {
    is_repeated = std::exchange(key_parts_[*mapping_.find_key_column(name)], text).has_value();
  } else {
    is_repeated = std::exchange(has_field_.at(field), true);
    fields_.at(field) = text;
  }
  if (is_repeated) return make_error(ErrorCode::kInvalidArgument, "the field {} is repeated", quote_for_message(name));
  return {};
}

// Different parts never give the same key, because only the last may contain the separator.
Status RecordAssembler::join_key_parts() {
  const std::string& separator = mapping_.key_separator;
  std::string& key = fields_[kKeyField];
  key.clear();
  bool are_all_blank = true;
  for (size_t index = 0; index < key_parts_.size(); ++index) {
    const std::optional<std::string> part = std::exchange(key_parts_[index], std::nullopt);
    const std::string& name = mapping_.key_columns[index];
    if (!part) return make_error(ErrorCode::kInvalidArgument, "the key field {} is missing", quote_for_message(name));
    const size_t offset = key.size();
    key += *part;
    are_all_blank = are_all_blank && is_blank(*part);
    if (index + 1 < key_parts_.size() && key.append(separator).find(separator, offset) != offset + part->size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the key field {} holds {}, which contains the separator {}; pass another --key-separator",
                        quote_for_message(name), quote_for_message(*part), quote_for_message(separator));
    }
  }
  if (are_all_blank) return make_error(ErrorCode::kInvalidArgument, "all key fields are blank");
  has_field_[kKeyField] = true;
  return {};
}

std::string& RecordAssembler::begin_member(std::string_view name) {
  std::string& value = fields_[kValueField];
  if (std::exchange(has_field_[kValueField], true)) {
    value.push_back(',');
  } else {
    value = "{";
  }
  append_json_string(value, name);
  return value.append(1, ':');
}

Result<Record> RecordAssembler::finish_record() {
  if (!key_parts_.empty()) FSTORE_RETURN_IF_ERROR(join_key_parts());
  if (mapping_.has_named_columns()) {
    if (!std::exchange(has_field_[kValueField], true)) fields_[kValueField] = "{";
    fields_[kValueField].push_back('}');
  }
  uint64_t deadline_ms = kNoDeadlineMs;
  const Result<bool> has_row = decode_fields(deadline_ms);
  FSTORE_RETURN_IF_ERROR(has_row);
  const Record record{mapping_.table ? *mapping_.table : fields_[kTableField], fields_[kKeyField], fields_[kValueField],
                      *has_row, deadline_ms};
  FSTORE_RETURN_IF_ERROR(check_record(record));
  has_field_ = {};
  return record;
}

Result<bool> RecordAssembler::decode_fields(uint64_t& deadline_ms) {
  for (size_t field = 0; field < kFieldCount; ++field) {
    if (!has_field_.at(field)) fields_.at(field).clear();
  }
  bool has_row = true;
  std::array<bool, kEncodingField> is_base64{};
  for (const absl::string_view item : absl::StrSplit(fields_[kEncodingField], ' ', absl::SkipEmpty())) {
    const std::string_view word(item.data(), item.size());
    const std::string_view name = word.substr(0, word.find(':'));
    const auto field = static_cast<size_t>(std::ranges::find(kFieldNames, name) - kFieldNames.begin());
    const std::string_view suffix = field < kEncodingField ? word.substr(name.size()) : "";
    if (word == kNoRowWord) {
      has_row = false;
    } else if (word.starts_with(kDeadlinePrefix)) {
      if (!absl::SimpleAtoi(item.substr(kDeadlinePrefix.size()), &deadline_ms) || deadline_ms < kMinDeadlineMs ||
          deadline_ms > kMaxDeadlineMs) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the encoding {} needs a Unix time in milliseconds, from {} to {}", quote_for_message(word),
                          kMinDeadlineMs, kMaxDeadlineMs);
      }
    } else if (suffix == kBase64Suffix) {
      is_base64.at(field) = true;
    } else if (suffix != kApostropheSuffix) {
      return make_error(ErrorCode::kInvalidArgument, "the encoding {} is unknown", quote_for_message(word));
    } else if (fields_.at(field).starts_with('\'')) {  // A spreadsheet may have removed it.
      fields_.at(field).erase(0, 1);
    }
  }
  // A CSV export, which has the field `encoding`, marks only the empty key. One in JSON Lines marks none.
  const auto is_left_blank = [&](Field field) {
    const bool is_checked =
        format_ == FileFormat::kCsv || (format_ == FileFormat::kJsonLines && mapping_.has_named_columns());
    const std::string& text = fields_.at(field);
    return is_checked && has_field_.at(field) && !is_base64.at(field) &&
           (has_field_[kEncodingField] ? text.empty() : is_blank(text));
  };
  if (is_left_blank(kTableField)) return make_error(ErrorCode::kInvalidArgument, "the table name is blank");
  if (has_row && is_left_blank(kKeyField)) {
    return make_error(ErrorCode::kInvalidArgument, "the key column {} is blank",
                      quote_for_message(mapping_.get_field_name(kKeyField)));
  }
  for (size_t field = 0; field < is_base64.size(); ++field) {
    if (!is_base64.at(field)) continue;
    if (!absl::Base64Unescape(fields_.at(field), &decoded_)) {
      return make_error(ErrorCode::kInvalidArgument, "the {} is not base64", kFieldNames.at(field));
    }
    fields_.at(field).swap(decoded_);
  }
  return has_row;
}

Status RecordAssembler::check_record(const Record& record) const {
  if (!mapping_.table && !has_field_[kTableField]) {
    return make_error(ErrorCode::kInvalidArgument, "the field \"table\" is missing; pass --table NAME");
  }
  if (record.has_row && mapping_.has_key_field() && !has_field_[kKeyField]) {
    return make_error(ErrorCode::kInvalidArgument, "the key field {} is missing",
                      quote_for_message(mapping_.get_field_name(kKeyField)));
  }
  if (record.has_row && !has_field_[kValueField]) {
    return make_error(ErrorCode::kInvalidArgument, "the field \"value\" is missing");
  }
  if (!record.has_row && record.key.size() + record.value.size() > 0) {
    return make_error(ErrorCode::kInvalidArgument, "the encoding is {}, but there is a key or a value", kNoRowWord);
  }
  if (record.table.empty()) return make_error(ErrorCode::kInvalidArgument, "the table name is blank");
  for (const auto& [subject, size, limit] :
       {std::tuple("table name", record.table.size(), kMaxTableNameBytes),
        std::tuple("key", record.key.size(), kMaxKeyBytes), std::tuple("value", record.value.size(), kMaxValueBytes)}) {
    if (size > limit) {
      return make_error(ErrorCode::kInvalidArgument, "the {} has {} bytes; the limit is {}", subject, size, limit);
    }
  }
  return {};
}

}  // namespace fstore::transfer
