#pragma once

#include <filesystem>

#include "runtime/base/bytes.h"

namespace fstore {

// Of the kernel's request queue for a block device. A thread that submits to a full queue sleeps until the device
// completes a request, even with RWF_NOWAIT. The defaults are assumed for a file system that names no block device.
struct BlockQueueLimits {
  size_t request_count = 128;
  size_t max_request_bytes = 124 * kKiB;  // A multiple of 4 KiB. A longer transfer may take several requests.

  bool operator==(const BlockQueueLimits&) const = default;
};

// `device_directory` is a device's or partition's directory in sysfs. For a stacked device, such as RAID or LVM, it
// returns the lowest limits of the devices below it.
BlockQueueLimits read_block_queue_limits(const std::filesystem::path& device_directory);
// The same for the device that holds an open file.
BlockQueueLimits read_block_queue_limits(int descriptor);

}  // namespace fstore
