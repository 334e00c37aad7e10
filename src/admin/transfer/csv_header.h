#pragma once

#include "admin/transfer/csv_reader.h"
#include "admin/transfer/record_assembler.h"

namespace fstore::transfer {

inline constexpr uint64_t kMaxHeaderLine = 50;

struct Header {
  CsvDialect dialect;
  std::vector<std::string> cells;  // Trimmed.
  size_t end_offset = 0;
  uint64_t first_line_index = 0;
  uint64_t line_count = 0;
};

// Removes white space, and the byte order mark of a file that was appended to another.
std::string_view trim_column_name(std::string_view cell);

// Searches the first kMaxHeaderLine lines of `text`, the start of a file.
std::optional<Header> find_header(const FieldMapping& mapping, FileFormat format, std::string_view text);

}  // namespace fstore::transfer
