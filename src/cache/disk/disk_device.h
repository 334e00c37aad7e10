// The storage under the disk cache: files in production, memory in the simulator.
#pragma once

#include <cstdlib>
#include <memory>
#include <span>
#include <string>

#include "runtime/base/bytes.h"
#include "runtime/base/future.h"

namespace fstore {

struct FreeDeleter {
  void operator()(char* bytes) const { std::free(bytes); }
};
using AlignedBuffer = std::unique_ptr<char, FreeDeleter>;

// `byte_count` is a multiple of `alignment`.
inline AlignedBuffer allocate_aligned_buffer(size_t alignment, size_t byte_count) {
  AlignedBuffer buffer(static_cast<char*>(std::aligned_alloc(alignment, byte_count)));
  FSTORE_CHECK(buffer != nullptr);
  return buffer;
}

// While clients read, a fill that is not late has one request of this size in the device at a time. A read then waits
// for at most 1 ms on a cloud volume of 125 MiB/s, and the fill gets all the throughput that the reads leave.
inline constexpr uint64_t kYieldingRequestBytes = 128 * kKiB;

// One read of the data file. It cannot be cancelled: it outlives its completion, or the device's use by this process.
class DiskRead {
 public:
  virtual ~DiskRead() = default;
  // Called on the executor that started the read. `result` is the byte count, or a negated errno value.
  virtual void finish_read(int64_t result) = 0;

  // The offset, and the buffer's address and size, are multiples of the read alignment.
  uint64_t offset = 0;
  std::span<char> buffer;
};

// A data file and an index file. No method blocks, and on a hung device no operation completes. Writes run in order,
// but are not synchronized: after a power loss any subset of them may have happened.
class DiskDevice {
 public:
  struct Contents {
    std::string index;
    uint64_t data_bytes = 0;
    size_t read_alignment = 0;  // A power of two, at most kMaxAlignment.
  };
  static constexpr size_t kMaxAlignment = 4 * kKiB;

  virtual ~DiskDevice() = default;

  // Shortens files that exceed the limits. It may be repeated after a failure; the other methods need a success.
  virtual Future<Result<Contents>> open_files(uint64_t max_data_bytes, uint64_t max_index_bytes) = 0;
  // Returns true if it has replaced a file that was deleted while open. The contents are then lost, but the data file
  // keeps its size. The caller polls it.
  virtual Future<Result<bool>> recreate_deleted_files() { return make_ready_future(Result<bool>(false)); }
  // Extends the data file with allocated space.
  virtual Future<Status> grow_data(uint64_t old_byte_count, uint64_t new_byte_count) = 0;
  // Allocates space for the first `byte_count` bytes of the index file, without changing its size.
  virtual Future<Status> reserve_index(uint64_t /*byte_count*/) { return make_ready_future(Status()); }
  // `bytes` is part of `owner`. `offset` is a multiple of kMaxAlignment, and the write is padded to one.
  virtual Future<Status> write_data(uint64_t offset, std::string_view bytes, SharedBytes owner) = 0;
  virtual Future<Status> write_index(uint64_t offset, std::string bytes) = 0;
  // Makes the earlier writes of the data file durable.
  virtual Future<Status> sync_data() = 0;
  // Both are called on any executor, which may have this many reads pending.
  [[nodiscard]] virtual size_t get_max_read_depth() const = 0;
  virtual void start_read(DiskRead& read) = 0;
};

}  // namespace fstore
