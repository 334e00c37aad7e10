#include "cache/disk/default_capacity.h"

#include <algorithm>
#include <bit>

#include "cache/disk/disk_cache.h"
#include "cache/disk/file_device.h"

namespace fstore {

uint64_t compute_default_capacity(const std::filesystem::path& directory) {
  constexpr uint64_t kStepsPerDoubling = 32;
  std::error_code error;
  uint64_t data_bytes = std::filesystem::file_size(directory / FileDevice::kDataFileName, error);
  if (error) data_bytes = 0;
  std::filesystem::path ancestor = std::filesystem::absolute(directory, error);
  while (!std::filesystem::exists(ancestor, error) && ancestor.has_relative_path()) ancestor = ancestor.parent_path();
  // If this fails, so does opening the files, which reports it.
  const std::filesystem::space_info space = std::filesystem::space(ancestor, error);
  if (error) return std::max<uint64_t>(DiskCacheOptions().capacity_bytes, PackFile::compute_capacity(data_bytes));
  const uint64_t share_bytes = (space.available + data_bytes) / 100 * kDefaultCapacityPercent;
  const uint64_t step_bytes = std::max<uint64_t>(std::bit_floor(share_bytes) / kStepsPerDoubling, 1);
  return std::max({share_bytes / step_bytes * step_bytes, PackFile::compute_capacity(data_bytes),
                   DiskCacheOptions::kMinCapacityBytes});
}

}  // namespace fstore
