#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "admin/transfer/record_assembler.h"

namespace fstore::transfer {

inline constexpr size_t kMaxColumnCount = 16384;

using RecordHandler = absl::FunctionRef<Status(const Record&)>;

// The syntax of one input file. Threads can parse different parts of the file at once.
class RecordParser {
 public:
  virtual ~RecordParser() = default;

  // The character that lines are counted by.
  [[nodiscard]] virtual char get_line_end() const { return '\n'; }
  // Returns the length of the complete records at the start of `text`.
  [[nodiscard]] virtual size_t find_last_record_end(std::string_view text) const = 0;
  // Parses whole records of valid UTF-8. `line` starts as the number of the first line of `text`. During a call of
  // `handle_record`, and after an error, it is the first line of the record.
  virtual Status parse_records(std::string_view text, uint64_t& line, RecordHandler handle_record) const = 0;
};

// `mapping` must outlive the parsers.
std::unique_ptr<RecordParser> create_json_lines_parser(const FieldMapping& mapping);
// Finds the header and the separator in `text`, the start of a file, and removes the header and what precedes it.
// `line` advances with it or, after an error, to the line at fault. Without a `format`, the file is CSV unless it may
// be from PostgreSQL, which is an error.
Result<std::unique_ptr<RecordParser>> create_csv_parser(const FieldMapping& mapping, std::optional<FileFormat> format,
                                                        std::string_view& text, uint64_t& line);

// Removes the first line from `text`, and returns it with its `line_end`.
inline std::string_view take_line(std::string_view& text, char line_end) {
  const std::string_view line = text.substr(0, std::min(text.find(line_end), text.size() - 1) + 1);
  text.remove_prefix(line.size());
  return line;
}

}  // namespace fstore::transfer
