#include "admin/transfer/csv_reader.h"

#include "admin/transfer/record_parser.h"
#include "runtime/base/bytes.h"

namespace fstore::transfer {
namespace {

constexpr size_t kBufferIncrementBytes = 256 * kKiB;

}  // namespace

CsvReader::CsvReader(const CsvDialect& dialect, std::string_view text) : line_end_(dialect.line_end), text_(text) {
  FSTORE_CHECK(csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL | CSV_EMPTY_IS_NULL) == 0);
  csv_set_delim(&parser_, static_cast<unsigned char>(dialect.separator));
  csv_set_blk_size(&parser_, kBufferIncrementBytes);
  if (!dialect.trims_spaces) csv_set_space_func(&parser_, [](unsigned char /*byte*/) { return 0; });
}

void CsvReader::add_cell(void* bytes, size_t length, void* reader) {
  CsvReader& self = *static_cast<CsvReader*>(reader);
  self.has_cell_after_end_ |= self.has_row_ended_;
  if (self.cell_count_ > kMaxColumnCount) return;
  if (self.cell_count_ == self.cells_.size()) self.cells_.emplace_back();
  self.are_null_.push_back(bytes == nullptr);
  self.cells_[self.cell_count_++] = std::string_view(static_cast<const char*>(bytes), length);
}

void CsvReader::end_row(int /*line_end*/, void* reader) { static_cast<CsvReader*>(reader)->has_row_ended_ = true; }

Result<std::span<const std::string>> CsvReader::read_row() {
  cell_count_ = 0;
  are_null_.clear();
  has_row_ended_ = false;
  while (!has_row_ended_ && !text_.empty()) {
    const std::string_view line = take_line(text_, line_end_);
    ++line_count_;
    if (csv_parse(&parser_, line.data(), line.size(), add_cell, end_row, this) != line.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "column {} has a misplaced quote; put the whole cell in quotes and double those inside it",
                        cell_count_ + 1);
    }
  }
  // After a stray line end, the last line can also hold the start of another row.
  if (text_.empty() && csv_fini(&parser_, add_cell, end_row, this) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "the input ends inside the quotes of column {}", cell_count_ + 1);
  }
  if (has_cell_after_end_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the lines end partly in CR and partly in LF, or a cell lacks quotes");
  }
  if (cell_count_ > kMaxColumnCount) {
    return make_error(ErrorCode::kInvalidArgument, "the row exceeds the limit of {} columns", kMaxColumnCount);
  }
  return std::span<const std::string>(cells_).first(cell_count_);
}

}  // namespace fstore::transfer
