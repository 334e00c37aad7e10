#include "admin/transfer/sorted_run.h"

#include <algorithm>
#include <cstring>
#include <random>

#include "storage/format/types.h"

namespace fstore::transfer {
namespace {

constexpr size_t kSamplesPerRun = 512;
constexpr size_t kMinSampleIntervalBytes = 4 * kKiB;
constexpr size_t kSamplesPerRange = 64;
constexpr size_t kMaxBufferBytes = 256 * kKiB;  // Stays in the CPU cache.
constexpr size_t kMaxKeyEnd = sizeof(RowHeader) + kMaxKeyBytes;

RowKey get_key(const std::string& row) { return RowView(row.data()).get_key(); }

uint32_t compute_checksum(std::string_view bytes) { return static_cast<uint32_t>(compute_hash(bytes)); }

tl::unexpected<Error> make_damage_error(const File& file, uint64_t offset) {
  return make_error(ErrorCode::kCorrupt, "{} is damaged at offset {}; start over with an empty directory",
                    file.get_name(), offset);
}

// `bytes` starts with a row, of which it may lack the value.
bool has_valid_key(std::string_view bytes) {
  if (bytes.size() < sizeof(RowHeader)) return false;
  const auto header = load_fixed<RowHeader>(bytes.data());
  const size_t key_end = sizeof header + header.key_size;
  return key_end <= bytes.size() &&
         compute_checksum(bytes.substr(0, key_end).substr(sizeof header.key_checksum)) == header.key_checksum;
}

// The buffer holds the current row or, if that is too large, its header and key.
class RunCursor {
 public:
  RunCursor(const File& file, const SortedRun& run, size_t buffer_bytes)
      : file_(&file), end_offset_(run.end_offset), buffer_bytes_(buffer_bytes) {}

  [[nodiscard]] bool is_at_end() const { return offset_ >= end_offset_; }
  [[nodiscard]] RowView get_row() const { return RowView(&buffer_[offset_ - buffer_offset_]); }

  Status move_to(uint64_t offset) {
    offset_ = offset;
    if (is_at_end()) return {};
    if (!has_bytes(sizeof(RowHeader)) || !has_bytes(get_row().get_header().get_row_size())) {
      buffer_offset_ = offset_;
      buffer_.resize(std::min<uint64_t>(buffer_bytes_, end_offset_ - offset_));
      FSTORE_RETURN_IF_ERROR(file_->read_at(offset_, buffer_));
    }
    if (has_valid_key(std::string_view(buffer_).substr(offset_ - buffer_offset_))) return {};
    return make_damage_error(*file_, offset_);
  }

  Status advance() { return move_to(offset_ + get_row().get_header().get_row_size()); }

  Result<RowView> load_row(std::string& large_row) const {
    RowView row = get_row();
    const RowHeader header = row.get_header();
    if (!has_bytes(header.get_row_size())) {
      large_row.assign(&buffer_[offset_ - buffer_offset_], row.get_key().key.end());
      const size_t key_end = large_row.size();
      large_row.resize(header.get_row_size());
      FSTORE_RETURN_IF_ERROR(file_->read_at(offset_ + key_end, std::span(large_row).subspan(key_end)));
      row = RowView(large_row.data());
    }
    if (compute_checksum(row.get_value()) == header.value_checksum) return row;
    return make_damage_error(*file_, offset_);
  }

 private:
  [[nodiscard]] bool has_bytes(size_t count) const { return offset_ + count <= buffer_offset_ + buffer_.size(); }

  const File* file_;
  uint64_t end_offset_;
  size_t buffer_bytes_;
  uint64_t offset_ = 0;
  uint64_t buffer_offset_ = 0;
  std::string buffer_;
};

Status seek_cursor(const RunFile& file, const SortedRun& run, const std::optional<std::string>& lower,
                   RunCursor& cursor) {
  if (!lower) return cursor.move_to(run.sample_offsets.front());
  Status status;
  std::string row;
  const auto next_sample =
      std::partition_point(run.sample_offsets.begin() + 1, run.sample_offsets.end(), [&](auto offset) {
        if (status) status = file.read_key(offset, row);
        return status && get_key(row) < get_key(*lower);
      });
  if (status) status = cursor.move_to(*std::prev(next_sample));
  while (status && !cursor.is_at_end() && cursor.get_row().get_key() < get_key(*lower)) status = cursor.advance();
  return status;
}

}  // namespace

void append_row(std::string& output, uint32_t table_index, const Row& row, Origin origin) {
  const size_t offset = output.size();
  RowHeader header{.origin = origin,
                   .table_index = table_index,
                   .key_size = row.key.size(),
                   .is_deleted = row.is_deleted ? 1U : 0U,
                   .has_deadline = row.has_deadline() ? 1U : 0U,
                   .value_size = row.value.size() + get_deadline_bytes(row.deadline_ms)};
  append_fixed(output, header);
  output.append(row.key).append(row.value);
  if (row.has_deadline()) append_fixed<uint64_t>(output, row.deadline_ms);
  const std::string_view bytes = std::string_view(output).substr(offset);
  const size_t value_offset = sizeof header + row.key.size();
  header.value_checksum = compute_checksum(bytes.substr(value_offset));
  std::memcpy(&output[offset], &header, sizeof header);
  header.key_checksum = compute_checksum(bytes.substr(0, value_offset).substr(sizeof header.key_checksum));
  std::memcpy(&output[offset], &header, sizeof header);
}

Status RunFile::read_key(uint64_t offset, std::string& row) const {
  row.resize(sizeof(RowHeader));
  FSTORE_RETURN_IF_ERROR(file.read_at(offset, row));
  row.resize(sizeof(RowHeader) + RowView(row.data()).get_header().key_size);
  FSTORE_RETURN_IF_ERROR(file.read_at(offset, row));
  return has_valid_key(row) ? Status() : make_damage_error(file, offset);
}

RunWriter::RunWriter(RunFile& file, uint64_t byte_count)
    : file_(file),
      offset_(file.size.fetch_add(byte_count)),
      sample_interval_(std::max(byte_count / kSamplesPerRun, kMinSampleIntervalBytes)),
      run_{{offset_}, offset_ + byte_count} {}

Status RunWriter::append_row(RowView row) {
  if (buffer_.size() + row.get_bytes().size() > kMaxBufferBytes) FSTORE_RETURN_IF_ERROR(flush_buffer());
  const uint64_t offset = offset_ + buffer_.size();
  if (offset - run_.sample_offsets.back() >= sample_interval_) run_.sample_offsets.push_back(offset);
  buffer_.append(row.get_bytes());
  return {};
}

Result<SortedRun> RunWriter::finish_run() {
  FSTORE_RETURN_IF_ERROR(flush_buffer());
  FSTORE_CHECK(offset_ == run_.end_offset);
  return std::move(run_);
}

Status RunWriter::flush_buffer() {
  FSTORE_RETURN_IF_ERROR(file_.file.write_at(offset_, buffer_));
  offset_ += buffer_.size();
  buffer_.clear();
  return {};
}

Status merge_runs(const RunFile& file, std::span<const SortedRun> runs, const RowRange& range, RowOrder order,
                  size_t buffer_bytes, absl::FunctionRef<Status(RowView)> handle_row) {
  static_assert(kMinRunBufferBytes >= kMaxKeyEnd);
  if (runs.empty()) return {};
  const auto is_in_range = [&](const RunCursor& cursor) {
    return !cursor.is_at_end() && (!range.upper || cursor.get_row().get_key() < get_key(*range.upper));
  };
  std::vector<RunCursor> cursors;
  for (const SortedRun& run : runs) {
    RunCursor cursor(file.file, run, std::clamp(buffer_bytes / runs.size(), kMinRunBufferBytes, kMaxBufferBytes));
    FSTORE_RETURN_IF_ERROR(seek_cursor(file, run, range.lower, cursor));
    if (is_in_range(cursor)) cursors.push_back(std::move(cursor));
  }
  const auto is_later = [&](const RunCursor* left, const RunCursor* right) {
    return order(right->get_row(), left->get_row());
  };
  std::vector<RunCursor*> heap;
  std::ranges::transform(cursors, std::back_inserter(heap), [](RunCursor& cursor) { return &cursor; });
  std::ranges::make_heap(heap, is_later);
  for (std::string large_row; !heap.empty();) {
    std::ranges::pop_heap(heap, is_later);
    RunCursor& cursor = *heap.back();
    bool has_row = true;
    // Sorted input stays in this loop.
    while (has_row && !is_later(&cursor, heap.front())) {
      FSTORE_RETURN_IF_ERROR(cursor.load_row(large_row).and_then(handle_row));
      FSTORE_RETURN_IF_ERROR(cursor.advance());
      has_row = is_in_range(cursor);
    }
    if (has_row) {
      std::ranges::push_heap(heap, is_later);
    } else {
      heap.pop_back();
    }
  }
  return {};
}

Result<std::vector<RowRange>> partition_runs(const RunFile& file, std::span<const SortedRun> runs, size_t range_count) {
  std::vector<RowRange> ranges(1);
  if (range_count <= 1 || runs.empty()) return ranges;
  const uint64_t total_bytes = count_run_bytes(runs);
  std::mt19937_64 random(total_bytes);  // Evenly spaced positions could hit the same quantile of every run.
  std::vector<uint64_t> positions(range_count * kSamplesPerRange);
  std::ranges::generate(positions, [&] { return random() % total_bytes; });
  std::ranges::sort(positions);
  std::vector<std::string> samples;
  uint64_t run_position = 0;
  for (const uint64_t position : positions) {
    for (; position >= run_position + runs.front().get_byte_count(); runs = runs.subspan(1)) {
      run_position += runs.front().get_byte_count();
    }
    const std::vector<uint64_t>& offsets = runs.front().sample_offsets;
    const auto next_offset = std::ranges::upper_bound(offsets, offsets.front() + position - run_position);
    FSTORE_RETURN_IF_ERROR(file.read_key(*std::prev(next_offset), samples.emplace_back()));
  }
  std::ranges::sort(samples, {}, get_key);
  for (size_t index = kSamplesPerRange; index < samples.size(); index += kSamplesPerRange) {
    ranges.back().upper = samples[index];
    ranges.push_back({samples[index]});
  }
  return ranges;
}

uint64_t count_run_bytes(std::span<const SortedRun> runs) {
  uint64_t byte_count = 0;
  for (const SortedRun& run : runs) byte_count += run.get_byte_count();
  return byte_count;
}

}  // namespace fstore::transfer
