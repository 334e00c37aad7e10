#pragma once

#include "cache/disk/disk_device.h"

namespace fstore {

// A read of a DiskDevice with its own buffer.
struct AwaitedDiskRead final : DiskRead {
  AwaitedDiskRead(uint64_t file_offset, size_t byte_count)
      : storage(allocate_aligned_buffer(DiskDevice::kMaxAlignment, byte_count)) {
    offset = file_offset;
    buffer = {storage.get(), byte_count};
  }
  void finish_read(int64_t byte_count_or_error) override {
    result = byte_count_or_error;
    finished.notify_all();
  }

  AlignedBuffer storage;
  int64_t result = 0;
  Signal finished;
};

}  // namespace fstore
