// The temporary data of the external sort: runs of rows in one file.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <compare>
#include <optional>
#include <vector>

#include "admin/transfer/file.h"
#include "admin/transfer/input_reader.h"
#include "runtime/base/bytes.h"
#include "storage/format/page.h"

namespace fstore::transfer {

// Tables are numbered in the order of their first appearance.
struct RowKey {
  uint32_t table_index = 0;
  std::string_view key;

  auto operator<=>(const RowKey&) const = default;
};

// The key and the value follow it.
struct RowHeader {
  uint32_t key_checksum = 0;  // Of the rest of the header, and the key.
  uint32_t value_checksum = 0;
  Origin origin;
  uint64_t table_index : 22 = 0;
  uint64_t key_size : 14 = 0;
  uint64_t is_deleted : 1 = 0;
  uint64_t has_deadline : 1 = 0;  // It follows the value, and counts as a part of that.
  uint64_t value_size : 26 = 0;

  [[nodiscard]] size_t get_row_size() const { return sizeof(RowHeader) + key_size + value_size; }
};

// Appends a header, the key and the value.
void append_row(std::string& output, uint32_t table_index, const Row& row, Origin origin);

// A header with its key and value.
class RowView {
 public:
  explicit RowView(const char* bytes) : bytes_(bytes) {}

  [[nodiscard]] RowHeader get_header() const { return load_fixed<RowHeader>(bytes_); }
  [[nodiscard]] RowKey get_key() const {
    return {static_cast<uint32_t>(get_header().table_index), {bytes_ + sizeof(RowHeader), get_header().key_size}};
  }
  [[nodiscard]] std::string_view get_value() const { return {get_key().key.end(), get_header().value_size}; }
  [[nodiscard]] Row get_row() const {
    Row row{get_key().key, get_value(), get_header().is_deleted != 0};
    if (get_header().has_deadline != 0) {
      row.value.remove_suffix(sizeof(uint64_t));
      row.deadline_ms = load_fixed<uint64_t>(row.value.end());
    }
    return row;
  }
  [[nodiscard]] std::string_view get_bytes() const { return {bytes_, get_header().get_row_size()}; }

 private:
  const char* bytes_;
};

// The order of rows: by table and key, and among equal keys the one to keep first.
struct RowOrder {
  bool prefers_last = false;

  bool operator()(RowView left, RowView right) const {
    if (const auto order = left.get_key() <=> right.get_key(); order != 0) return order < 0;
    if (prefers_last) std::swap(left, right);
    return left.get_header().origin.get_order() < right.get_header().origin.get_order();
  }
};

struct SortedRun {
  std::vector<uint64_t> sample_offsets;  // Of up to 513 evenly spaced rows, starting with the first.
  uint64_t end_offset = 0;

  [[nodiscard]] uint64_t get_byte_count() const { return end_offset - sample_offsets.front(); }
  static void visit_fields(auto& self, auto& archive) { archive(self.sample_offsets, self.end_offset); }
};

// Thread-safe.
struct RunFile {
  File file;
  std::atomic<uint64_t> size = 0;

  // Replaces `row` with the header and the key of the row at `offset`.
  Status read_key(uint64_t offset, std::string& row) const;
};

class RunWriter {
 public:
  // The rows have `byte_count` bytes in all, which is not 0.
  RunWriter(RunFile& file, uint64_t byte_count);

  Status append_row(RowView row);
  Result<SortedRun> finish_run();

 private:
  Status flush_buffer();

  RunFile& file_;
  uint64_t offset_;  // Of the buffer.
  uint64_t sample_interval_;
  SortedRun run_;
  std::string buffer_;
};

// Each bound is a row's header and key, as from RunFile::read_key().
struct RowRange {
  std::optional<std::string> lower;  // Inclusive.
  std::optional<std::string> upper;  // Exclusive.
};

inline constexpr size_t kMinRunBufferBytes = 16 * kKiB;

// Passes the rows of `runs` within `range` to `handle_row`, in order. It uses `buffer_bytes` of memory, but at least
// kMinRunBufferBytes for each run, plus one row.
Status merge_runs(const RunFile& file, std::span<const SortedRun> runs, const RowRange& range, RowOrder order,
                  size_t buffer_bytes, absl::FunctionRef<Status(RowView)> handle_row);

// Divides `runs` into at most `range_count` ranges of similar size. The result depends only on the arguments.
Result<std::vector<RowRange>> partition_runs(const RunFile& file, std::span<const SortedRun> runs, size_t range_count);

uint64_t count_run_bytes(std::span<const SortedRun> runs);

}  // namespace fstore::transfer
