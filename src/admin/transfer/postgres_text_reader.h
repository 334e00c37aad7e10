#pragma once

#include <span>
#include <string>
#include <vector>

#include "runtime/base/result.h"

namespace fstore::transfer {

// Splits the text format of PostgreSQL's COPY into rows of cells. Its methods are those of CsvReader, but an empty line
// has one cell.
class PostgresTextReader {
 public:
  PostgresTextReader(char separator, std::string_view text) : separator_(separator), text_(text) {}

  [[nodiscard]] std::string_view get_remaining_text() const { return text_; }
  [[nodiscard]] uint64_t get_line_count() const { return line_count_; }
  Result<std::span<const std::string>> read_row();
  [[nodiscard]] bool is_null(size_t index) const { return are_null_[index]; }

 private:
  char separator_;
  std::string_view text_;
  uint64_t line_count_ = 0;
  std::vector<std::string> cells_;
  std::vector<bool> are_null_;
};

// True if `cell` is \N, or has one of the escape sequences that COPY writes.
bool has_postgres_escape(std::string_view cell);

}  // namespace fstore::transfer
