#include "quorum/member/disk_scanner.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace fstore::quorum {
namespace {

constexpr size_t kScanBytes = 8 * kMiB;
constexpr int kBlockReadAttemptCount = 3;
// More failures are those of the device or of its connection, whose data may still be intact.
constexpr size_t kMaxUnreadableBlockCount = 256;

// Reads a disk in ascending order, in large requests.
class SequentialReader {
 public:
  explicit SequentialReader(LogDisk& disk) : disk_(disk) {}

  // `extent` lies within the file. The result is valid until the next call.
  Task<Result<std::string_view>> read_extent(Extent extent) {
    if (extent.get_end() > buffer_offset_ + buffer_.size()) {
      const uint64_t byte_count =
          std::clamp<uint64_t>(kScanBytes, extent.byte_count, disk_.get_initial_bytes() - extent.offset);
      Result<std::string> bytes = co_await disk_.read_blocks({extent.offset, byte_count});
      if (has_error_code(bytes, ErrorCode::kUnavailable))
        bytes = co_await read_single_blocks({extent.offset, byte_count});
      FSTORE_CO_RETURN_IF_ERROR(bytes);
      buffer_ = std::move(*bytes);
      buffer_offset_ = extent.offset;
    }
    co_return std::string_view(buffer_).substr(extent.offset - buffer_offset_, extent.byte_count);
  }

 private:
  // An unreadable block gets bytes that are neither zeros nor a frame, so that it is erased like any damaged one.
  Task<Result<std::string>> read_single_blocks(Extent extent) {
    std::string bytes;
    for (uint64_t offset = extent.offset; offset < extent.get_end(); offset += kBlockBytes) {
      Result<std::string> block = co_await disk_.read_blocks({offset, kBlockBytes});
      for (int count = 1; !block && count < kBlockReadAttemptCount; ++count) {
        block = co_await disk_.read_blocks({offset, kBlockBytes});
      }
      if (!block) {
        if (++unreadable_count_ > kMaxUnreadableBlockCount) co_return block;
        spdlog::warn("the block at offset {} is unreadable: {}", offset, block.error().message);
        block = std::string(kBlockBytes, '\xff');
      }
      bytes += *block;
    }
    co_return bytes;
  }

  LogDisk& disk_;
  size_t unreadable_count_ = 0;
  std::string buffer_;
  uint64_t buffer_offset_ = 0;
};

void add_block(std::vector<Extent>& extents, uint64_t offset) {
  if (extents.empty() || extents.back().get_end() != offset) extents.push_back({offset, 0});
  extents.back().byte_count += kBlockBytes;
}

}  // namespace

Task<Result<DiskContents>> scan_disk(LogDisk& disk) {
  DiskContents contents;
  const uint64_t file_bytes = disk.get_initial_bytes();
  if (file_bytes == 0) co_return contents;
  SequentialReader reader(disk);
  Result<std::string_view> bytes = co_await reader.read_extent({0, kBlockBytes});
  FSTORE_CO_RETURN_IF_ERROR(bytes);
  const Result<DiskHeader> header = decode_object<DiskHeader>(remove_padding(*bytes));
  if (has_error_code(header, ErrorCode::kUnsupported)) co_return tl::unexpected(header.error());
  if (header) contents.disk_id = header->disk_id;

  const std::string zeroed_block(kBlockBytes, '\0');
  for (uint64_t offset = kBlockBytes; offset < file_bytes;) {
    bytes = co_await reader.read_extent({offset, kBlockBytes});
    FSTORE_CO_RETURN_IF_ERROR(bytes);
    const bool is_zeroed = *bytes == zeroed_block;
    const Extent extent{offset, get_padded_bytes(*bytes)};
    if (extent.byte_count > 0 && extent.byte_count <= 2 * kMaxBatchBytes && extent.get_end() <= file_bytes) {
      bytes = co_await reader.read_extent(extent);
      FSTORE_CO_RETURN_IF_ERROR(bytes);
      if (const Result<Frame> frame = decode_object<Frame>(remove_padding(*bytes))) {
        contents.generations[frame->generation].push_back({frame->first_index, frame->get_end_index(), extent});
        offset = extent.get_end();
        continue;
      }
    }
    add_block(is_zeroed ? contents.zeroed_extents : contents.invalid_extents, offset);
    offset += kBlockBytes;
  }
  for (auto& [id, frames] : contents.generations) {
    std::ranges::sort(frames, {},
                      [](const StoredFrame& frame) { return std::pair(frame.end_index, frame.first_index); });
  }
  co_return contents;
}

}  // namespace fstore::quorum
