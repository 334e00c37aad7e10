#include "quorum/member/frame_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace fstore::quorum {
namespace {

// The file grows while less than this is free.
constexpr uint64_t kSpareBytes = 16 * kMiB;
// A frame's sync may have to flush one such write too.
constexpr uint64_t kZeroingBytes = 512 * kKiB;
constexpr Duration kGrowthRetryDelay = 1s;

}  // namespace

Task<Result<DiskContents>> FrameFile::open_file(uint64_t new_disk_id) {
  Result<DiskContents> contents = co_await scan_disk(disk_);
  FSTORE_CO_RETURN_IF_ERROR(contents);
  if (!contents->disk_id) {
    contents->disk_id = new_disk_id;
    FSTORE_CO_RETURN_IF_ERROR(co_await disk_.write_blocks(0, pad_to_blocks(encode_object(DiskHeader{new_disk_id}))));
  }
  file_bytes_ = std::max<uint64_t>(disk_.get_initial_bytes(), kBlockBytes);
  uint64_t invalid_bytes = 0;
  for (const Extent extent : contents->invalid_extents) {
    FSTORE_CO_RETURN_IF_ERROR(co_await disk_.zero_blocks(extent));
    add_free_extent(extent);
    invalid_bytes += extent.byte_count;
  }
  if (invalid_bytes > 0) spdlog::warn("erased {} bytes of interrupted writes or damaged frames", invalid_bytes);
  for (const Extent extent : contents->zeroed_extents) add_free_extent(extent);
  tasks_.spawn(grow_file());
  co_return contents;
}

// Frames are erased in about the order of their allocation, so there are few free extents, and the first that fits
// keeps both the writes sequential and the file short.
std::optional<Extent> FrameFile::allocate_extent(uint64_t byte_count) {
  const auto found = std::ranges::find_if(free_extents_, [&](const auto& entry) { return entry.second >= byte_count; });
  const bool fits = found != free_extents_.end();
  if (!fits) requested_bytes_ = requested_bytes_ == 0 ? byte_count : std::min(requested_bytes_, byte_count);
  if (can_grow() && (requested_bytes_ > 0 || free_bytes_ < kSpareBytes + byte_count)) space_needed_.notify_all();
  if (!fits) return std::nullopt;
  auto entry = free_extents_.extract(found);
  const Extent extent{entry.key(), byte_count};
  entry.key() += byte_count;
  entry.mapped() -= byte_count;
  if (entry.mapped() > 0) free_extents_.insert(std::move(entry));
  free_bytes_ -= byte_count;
  return extent;
}

Task<> FrameFile::write_extent(Extent extent, std::string blocks) {
  const TimePoint start_time = get_current_time();
  co_await overwrite_blocks([&] { return disk_.write_blocks(extent.offset, blocks); });
  sync_durations_.add_duration(get_current_time() - start_time);
}

Task<> FrameFile::erase_extents(std::vector<Extent> extents) {
  std::ranges::sort(extents, {}, &Extent::offset);
  for (size_t index = 0; index < extents.size();) {
    Extent run = extents[index++];
    while (index < extents.size() && extents[index].offset == run.get_end())
      run.byte_count += extents[index++].byte_count;
    for (uint64_t offset = run.offset; offset < run.get_end(); offset += kZeroingBytes) {
      const Extent part{offset, std::min(kZeroingBytes, run.get_end() - offset)};
      co_await overwrite_blocks([&] { return disk_.zero_blocks(part); });
      add_free_extent(part);
    }
  }
}

bool FrameFile::has_free_extent(uint64_t byte_count) const {
  return std::ranges::any_of(free_extents_, [&](const auto& entry) { return entry.second >= byte_count; });
}

void FrameFile::add_free_extent(Extent extent) {
  free_bytes_ += extent.byte_count;
  if (const auto next = free_extents_.extract(extent.get_end())) extent.byte_count += next.mapped();
  const auto next = free_extents_.lower_bound(extent.offset);
  if (next != free_extents_.begin() && std::prev(next)->first + std::prev(next)->second == extent.offset) {
    std::prev(next)->second += extent.byte_count;
  } else {
    free_extents_.emplace_hint(next, extent.offset, extent.byte_count);
  }
  if (!has_free_extent(requested_bytes_)) return;
  requested_bytes_ = 0;
  space_changed_.notify_all();
}

Task<> FrameFile::grow_file() {
  while (true) {
    if (!can_grow() || (free_bytes_ >= kSpareBytes && requested_bytes_ == 0)) {
      co_await space_needed_.wait();
      continue;
    }
    const Extent extent{file_bytes_,
                        std::min(kZeroingBytes, (capacity_bytes_ - file_bytes_) / kBlockBytes * kBlockBytes)};
    const Status status = co_await disk_.zero_blocks(extent);
    const bool was_full = std::exchange(is_file_system_full_, has_error_code(status, ErrorCode::kStoreFull));
    if (is_file_system_full_) {
      if (!was_full) spdlog::warn("the log cannot grow beyond {} bytes: {}", file_bytes_, status.error().message);
      co_await sleep_for(kGrowthRetryDelay);
      continue;
    }
    co_await stop_on_failure(status);
    file_bytes_ = extent.get_end();
    add_free_extent(extent);
  }
}

// A file system that copies on write needs space even for that. Each attempt writes and syncs all the blocks.
Task<> FrameFile::overwrite_blocks(absl::FunctionRef<Future<Status>()> start_write) {
  Status status = co_await start_write();
  if (has_error_code(status, ErrorCode::kStoreFull)) {
    if (blocked_write_count_++ == 0) spdlog::warn("the log waits for space: {}", status.error().message);
    while (has_error_code(status, ErrorCode::kStoreFull)) {
      co_await sleep_for(kGrowthRetryDelay);
      status = co_await start_write();
    }
    --blocked_write_count_;
  }
  if (!status) co_await stop_on_failure(status);
}

Task<> FrameFile::stop_on_failure(Status status) {
  if (status) co_return;
  if (!get_failure().is_ready()) failure_.set_value(status.error());
  co_await sleep_until(kNoDeadline);
}

}  // namespace fstore::quorum
