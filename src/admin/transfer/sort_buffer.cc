#include "admin/transfer/sort_buffer.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <tuple>
#include <utility>

namespace fstore::transfer {
namespace {

constexpr size_t kPrefetchDistance = 8;

}  // namespace

Status SortBuffer::add_row(uint32_t table_index, const Row& row, Origin origin) {
  const size_t row_bytes = sizeof(RowHeader) + row.key.size() + row.value.size() + get_deadline_bytes(row.deadline_ms);
  // Both parts are reserved once and keep the memory that they touched, so each has its own limit.
  const size_t max_entry_count = capacity_bytes_ / 4 / sizeof(Entry);
  const size_t max_row_bytes = capacity_bytes_ / 4 * 3;
  if (entries_.size() == max_entry_count || rows_.size() + row_bytes > max_row_bytes) {
    FSTORE_RETURN_IF_ERROR(write_run());
  }
  if (entries_.empty()) {
    entries_.reserve(max_entry_count);
    rows_.reserve(max_row_bytes);
  }
  std::array<unsigned char, sizeof(Entry::key_prefix)> prefix{};
  std::copy_n(row.key.begin(), std::min(row.key.size(), prefix.size()), prefix.begin());
  entries_.push_back({{boost::endian::load_big_u64(prefix.data()), boost::endian::load_big_u64(&prefix[8])},
                      table_index,
                      static_cast<uint32_t>(rows_.size())});
  append_row(rows_, table_index, row, origin);
  return {};
}

Result<std::vector<SortedRun>> SortBuffer::flush_runs() {
  FSTORE_RETURN_IF_ERROR(write_run());
  return std::exchange(runs_, {});
}

Status SortBuffer::write_run() {
  if (entries_.empty()) return {};
  const auto is_before = [&](const Entry& left, const Entry& right) {
    if (left.table_index != right.table_index) return left.table_index < right.table_index;
    if (left.key_prefix[0] != right.key_prefix[0]) return left.key_prefix[0] < right.key_prefix[0];
    if (left.key_prefix[1] != right.key_prefix[1]) return left.key_prefix[1] < right.key_prefix[1];
    return order_(RowView(&rows_[left.offset]), RowView(&rows_[right.offset]));
  };
  if (!std::ranges::is_sorted(entries_, is_before)) std::ranges::sort(entries_, is_before);
  RunWriter writer(file_, rows_.size());
  for (size_t index = 0; index < entries_.size(); ++index) {
    if (index + kPrefetchDistance < entries_.size())
      __builtin_prefetch(&rows_[entries_[index + kPrefetchDistance].offset]);
    FSTORE_RETURN_IF_ERROR(writer.append_row(RowView(&rows_[entries_[index].offset])));
  }
  entries_.clear();
  rows_.clear();
  return writer.finish_run().map([&](SortedRun run) { runs_.push_back(std::move(run)); });
}

}  // namespace fstore::transfer
