#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/transfer/record.h"
#include "runtime/base/result.h"

namespace fstore::transfer {

// How the named fields of an input (CSV columns or JSON members) become a record.
struct FieldMapping {
  std::optional<std::string> table;  // Of all rows. Otherwise each names its own.
  std::vector<std::string> key_columns;
  bool generates_keys = false;  // parse_chunk() appends each record's line number to its key.
  std::string key_separator = ":";
  bool keeps_header_case = false;

  // If so, the value is a JSON object of the fields that are no key columns. Otherwise the fields are kFieldNames.
  [[nodiscard]] bool has_named_columns() const { return !key_columns.empty() || generates_keys; }
  [[nodiscard]] bool has_key_field() const { return !key_columns.empty() || !generates_keys; }
  [[nodiscard]] std::string_view get_field_name(Field field) const {
    return field == kKeyField && !key_columns.empty() ? key_columns.front() : kFieldNames.at(field);
  }
  // Both ignore letter case.
  [[nodiscard]] std::optional<size_t> find_key_column(std::string_view name) const;
  // Returns nothing for a member of the JSON value.
  [[nodiscard]] Result<std::optional<Field>> classify_field(std::string_view name) const;
};

// Collects the fields of one record at a time, decodes them and checks the limits.
class RecordAssembler {
 public:
  RecordAssembler(const FieldMapping& mapping, FileFormat format)
      : mapping_(mapping),
        format_(format),
        key_parts_(mapping.key_columns.size() > 1 ? mapping.key_columns.size() : 0) {}

  Status set_field(Field field, std::string_view name, std::string_view text);
  // Returns the buffer to which the caller appends the member's JSON text.
  std::string& begin_member(std::string_view name);
  // The result is valid until the next call of any method.
  Result<Record> finish_record();

 private:
  Status join_key_parts();
  // Returns whether the record has a row, and sets `deadline_ms` if the encoding has a deadline.
  Result<bool> decode_fields(uint64_t& deadline_ms);
  [[nodiscard]] Status check_record(const Record& record) const;

  const FieldMapping& mapping_;
  FileFormat format_;
  std::vector<std::optional<std::string>> key_parts_;  // Of a composite key.
  std::array<std::string, kFieldCount> fields_;
  std::array<bool, kFieldCount> has_field_{};
  std::string decoded_;
};

}  // namespace fstore::transfer
