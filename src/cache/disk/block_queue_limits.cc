#include "cache/disk/block_queue_limits.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <optional>

namespace fstore {
namespace {

// A buffer needs at most one segment for each memory page that it touches.
constexpr size_t kSegmentBytes = 4 * kKiB;

// Returns 0 if the file is absent.
size_t read_number(const std::filesystem::path& path) {
  size_t number = 0;
  std::ifstream(path) >> number;
  return number;
}

// NOLINTNEXTLINE(misc-no-recursion): the depth is that of the stack of devices.
void lower_limits(std::filesystem::path directory, std::optional<BlockQueueLimits>& limits) {
  std::error_code error;
  if (std::filesystem::exists(directory / "partition", error)) directory /= "..";
  for (const auto& entry : std::filesystem::directory_iterator(directory / "slaves", error)) {
    lower_limits(entry.path(), limits);
  }
  if (!std::filesystem::exists(directory / "mq", error)) return;  // It passes requests on without queueing them.
  const size_t request_count = read_number(directory / "queue/nr_requests");
  if (request_count == 0) return;
  const size_t segment_count = std::min(read_number(directory / "queue/max_sectors_kb") * kKiB / kSegmentBytes + 1,
                                        read_number(directory / "queue/max_segments"));
  const size_t request_bytes = (std::max<size_t>(segment_count, 2) - 1) * kSegmentBytes;
  if (!limits) limits = {request_count, request_bytes};
  limits = {std::min(limits->request_count, request_count), std::min(limits->max_request_bytes, request_bytes)};
}

}  // namespace

BlockQueueLimits read_block_queue_limits(const std::filesystem::path& device_directory) {
  std::optional<BlockQueueLimits> limits;
  lower_limits(device_directory, limits);
  return limits.value_or(BlockQueueLimits());
}

BlockQueueLimits read_block_queue_limits(int descriptor) {
  struct stat status{};
  if (fstat(descriptor, &status) != 0) return {};
  return read_block_queue_limits(fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev)));
}

}  // namespace fstore
