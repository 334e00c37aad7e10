#pragma once

#include <csv.h>

#include <span>
#include <string>
#include <vector>

#include "runtime/base/result.h"

namespace fstore::transfer {

struct CsvDialect {
  char separator = ',';
  char line_end = '\n';       // Also for CRLF.
  bool trims_spaces = false;  // Outside quotes.
};

// Splits text into rows of cells, with the quoting of RFC 4180.
class CsvReader {
 public:
  CsvReader(const CsvDialect& dialect, std::string_view text);
  ~CsvReader() { csv_free(&parser_); }
  CsvReader(const CsvReader&) = delete;
  CsvReader& operator=(const CsvReader&) = delete;

  [[nodiscard]] std::string_view get_remaining_text() const { return text_; }
  // The number of lines read so far.
  [[nodiscard]] uint64_t get_line_count() const { return line_count_; }
  // The cells are valid until the next call. An empty line has none.
  Result<std::span<const std::string>> read_row();
  // True for an empty cell without quotes.
  [[nodiscard]] bool is_null(size_t index) const { return are_null_[index]; }

 private:
  static void add_cell(void* bytes, size_t length, void* reader);
  static void end_row(int line_end, void* reader);

  csv_parser parser_{};
  char line_end_;
  std::string_view text_;
  uint64_t line_count_ = 0;
  std::vector<std::string> cells_;  // Keeps the buffers of earlier rows.
  std::vector<bool> are_null_;
  size_t cell_count_ = 0;
  bool has_row_ended_ = false;
  bool has_cell_after_end_ = false;
};

}  // namespace fstore::transfer
