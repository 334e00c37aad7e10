// What import and export files consist of. docs/import-export.md defines the formats.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "storage/format/types.h"

namespace fstore::transfer {

// The last two are the output of PostgreSQL's COPY, and are only imported.
enum class FileFormat : uint8_t { kCsv, kJsonLines, kPostgresCsv, kPostgresText };

// A row or, if `has_row` is false, only the statement that the table exists.
struct Record {
  std::string_view table;
  std::string_view key;
  std::string_view value;
  bool has_row = true;
  uint64_t deadline_ms = kNoDeadlineMs;
};

enum Field : uint8_t { kTableField, kKeyField, kValueField, kEncodingField, kFieldCount };
inline constexpr std::array<std::string_view, kFieldCount> kFieldNames = {"table", "key", "value", "encoding"};

// The field `encoding` is a list of words: kNoRowWord, kDeadlinePrefix followed by a Unix time in milliseconds, or a
// field's name followed by one of the suffixes.
inline constexpr std::string_view kDeadlinePrefix = "expires:";
inline constexpr std::string_view kNoRowWord = "no-row";
inline constexpr std::string_view kBase64Suffix = ":base64";
// The field has an extra leading apostrophe, which keeps a spreadsheet from evaluating it.
inline constexpr std::string_view kApostropheSuffix = ":apostrophe";

// Takes the place of the first bytes of an export to a redirected standard output until that is complete. No prefix of
// it is UTF-8.
inline constexpr std::string_view kIncompleteExportMarker = "\xFFincomplete export\n";

}  // namespace fstore::transfer
